# Writing and verifying the repair side by side

At Larkspur's size `export --verify` took 263 s on an earlier build, and 391 s on the build before this work, while most of 32 cores were idle. The floor is about 60 s.
py-spy showed no hot spot. One thread did everything in turn, and no function had more than a tenth of it.

**At half of Larkspur it now takes 82 s instead of 143, and the floor is missed.** At full size one run, of a build with all of this work, took 252 s, so the goal of 3 minutes for the whole recovery is missed too.

| 2,000 hypervisors, seed 7104, in turns | Before (ab3dd61f) | After (eb298147) |
| --- | --- | --- |
| The script is written, s | 83.3, 75.3, 64.4 | 54.1, 38.9, 53.5 |
| It is verified, s | 163.3, 136.3, 142.5 | 81.9, 64.5, 85.6 |
| CPU, s | 527, 454, 449 | 459, 382, 468 |
| Memory of all processes and the scratch server, GiB | 6.6, 6.6, 6.6 | 7.2, 7.5, 7.6 |

Those ran as `benchmarks.repair --verify` does, from a saved export, alone on 32 virtual AMD EPYC cores whose host had other tenants. All six wrote the same files.
In one whole run on that estate, the command took 93 s with its two exports, and the databases were repaired 169 s after the loss.
**From half to full size the command thus grew 2.7 times, on different machines. That it grows no faster than the cloud is not shown.**

Unless another figure says otherwise, it is from one run or profile at a fifth of Larkspur, on 4 cores of a machine with a load of 30 to 130. There the same code varies by a fifth.

## The benchmark overstated it

The script had grown from 16 MB to 66 MB at a tenth. The benchmark's subnets had gained a DNS server that its VMs' `network_info` lacked, so the repair rightly rewrote all 12,594 copies.
No real dump is like that, and the benchmark is corrected. **That is no gain of Rollcall's, and the 391 s include it.** Every comparison below gives both sides the same inputs.

## What changed

| Change | Before, s | After, s |
| --- | --- | --- |
| `verify` applies each database at once, selects only the wanted columns, reads OVN's copy meanwhile, and forks its checks. From the script to the verdict, twice | 31.5, 33.5 | 17.0, 17.9 |
| Volumes, the cards' order and nova's copies of the ports are repaired in forks. All of the writing, in turns | 30.8, 30.7, 23.4 | 23.6, 24.3, 21.6 |
| Arrow reads the export, and its rows share their equal values. Likewise. The reading alone fell from 2.1 and 2.0 s to 1.7 and 1.4 | 23.6, 24.3, 21.6 | 26.1, 22.7, 18.9 |
| A dump's lines are counted once, with numpy. Likewise | 26.1, 22.7, 18.9 | 22.6, 21.9, 18.9 |
| A VM's disks, a flavor and a subnet's part of a copy are made once. Locks are sought only in batches that mention them. Likewise | 22.6, 21.9, 18.9 | 23.7, 17.5, 20.5 |
| `convert` makes its tables in forks. All of it, once, with the counting above | 6.7 | 4.4 |
| The scratch server loads on up to 16 connections, not 8 | Not timed by itself | |

Only the first two gains stand clear of that machine's noise. The peak of memory, with the scratch server, rose from 2.8 to 3.5 GiB with the first. On 2 cores a tenth is verified in 39 s.

With seeds 7101, 7102 and 7103, of which two have dark hosts, all ten files were the same byte for byte as before this work, with `verified.sql` and the signed verdict. So were `convert`'s tables for the one seed that was tried.

## Forks

A fork sees the inputs with no copying, and only its result is pickled. The workers that read a dump stay fresh processes, since they need nothing of their parent's.

- **Python writes to what it reads.** Counting references copies each page that a fork touches: 10 million strings took 0.11 s to walk, 0.95 s in a fork, and then 0.41 s once in the parent.
  So the number of forks is fixed, and does not follow the cores. The copies of the ports get four, because a VM's ports lie all over the heap, and each share copies nearly all of it.
- **A rule in a fork could lose what it writes.** It therefore gets a blank `Work`, of which the VMs are read-only, and all that it has written is joined or else raises an error.
  A small repair takes the same path without the fork, so every test of those rules tries it.
- **The script must not depend on who finishes first.** A fork notes its changes in a `Draft`, and the parent makes them at their old place. Gathering them into sets stays on its thread.
- **A fork keeps no open file.** One that held the input of a `mariadb` client would keep that from ending.

`verify` has lost no check. It reads OVN's copy a second time, though the writing has read it, since that costs no waiting and the rules may have touched the first.

## Not chosen

| Idea | Why not |
| --- | --- |
| Choose the suspects in columns, and run the rules only on those | It needs a second statement of when each rule does nothing, and a VM that it skips wrongly is found only if `verify` checks that column. The loops over VMs and ports are 4.6 of 19 s, and a part of that is the changes themselves |
| Let forks run the rules to find who is unchanged | An earlier port can take a later one's address, so a port that is unchanged by itself may not be in its turn |
| Make the second export a difference | It is taken and read while the script is applied, which takes about as long |
| Keep a standby's dump loaded in a scratch server | That load runs beside the writing. `restore --aside` can already be run each night for the real server |
| Describe OVN's switches with cheaper Python | Three such changes gained a tenth together. [The relay's own process](reading-ovn.md#the-relays-own-process) takes away more |

## What is left in a row

[Later work](repair-from-the-loss-on.md) has taken up most of this.

The first export, the rules for VMs and then for neutron, applying the script, the longest check, and applying it again to the real server.

- The rules are 10.7 s at a fifth. About 2 s of that builds neutron's objects, which could be done while the VMs are repaired, but not in the process that needs them.
- Applying takes 5.0 s for nova with nova_api, and 4.1 s for neutron. Of nova's, 1.6 s reorder cards, and 0.9 s compare every request with its flavor.
- The real server could take the script while it is being verified, since only the rename commits it.

## Wrong guesses

- From the profiles at a fifth we expected about 130 s at full size, and took the rest of the 252 s for waiting on the roll call and the store. At half size the real command took only 7 to 29 s more than one from a saved export. So it is the one thread's own work, and that is still the limit.
- py-spy without pausing the process kept only 28 of the command's 93 s, so that profile cannot divide the time.
- Two runs of the same code wrote the script in 39 and 54 s. Fresh pages are dear in a virtual machine, and each fork makes the parent fault on its own again. That is a suspicion, and the next thing to measure.
- Choosing the suspects was judged by the loops' share alone. Most objects are built only for those loops, so it would gain more than that share.
