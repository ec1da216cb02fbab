# Working on the repair from the loss on

At Larkspur's size the databases were repaired 448 s after the loss on one machine, and 350 s on a faster one. Writing and verifying took 252 and 196 s of that, and applying 30 and 23, with 70% of 32 cores idle.
[The earlier work](repair-side-by-side.md) had forked what was easy to fork. This moves work out of the time after the hold, and takes nova's rules off the thread that has neutron's.

**At half of Larkspur the work after the hold fell from 89 to 42 s,** with the exports left out, and applying no longer follows it.

| 2,000 hypervisors, seed 9201, in turns, on 32 virtual AMD EPYC cores | Before (ce45e5ba) | After (7e7849e0) |
| --- | --- | --- |
| Before the hold: the files are read; the scratch server is loaded, s | | 13, 15, 15; 22, 23, 24 |
| After it: the script is written, s | 56, 53, 66 | 21, 22, 22 |
| It is verified, s | 89, 83, 103 | 42, 42, 49 |
| Of that: applying it; reading the result; comparing, s | | 9, 9, 10; 5, 5, 7; 6, 5, 8 |
| CPU in all, s | 466, 462, 504 | 425, 437, 474 |
| Memory of all processes and the scratch server, GiB | 7.4, 7.6, 7.5 | 9.2, 9.1, 8.9 |

That is `benchmarks.repair --verify --ahead`, from a saved export. The old figures also have about 2 s in which the process ends. The third turn shared its host with other work.

Unless another figure says otherwise, it is from one run at a quarter of Larkspur (seed 9101), on 4 cores of a machine with a load of 30 to 90. There the same code varies by a fifth, so CPU seconds are given where they can be.

## What grew faster than the cloud

No rule is quadratic. We timed each step at a quarter and at half of the size, and **all of them grew 2.2 to 2.4 times**, in CPU seconds:

| | A quarter | Half |
| --- | --- | --- |
| Reading the dump's VMs; correcting them | 0.9; 3.0 | 2.2; 6.6 |
| The dump's addresses; the ports | 0.7; 4.7 | 2.0; 10.5 |
| All rules on the main thread | 11.7 | 26.6 |

Two doublings then give five times the work. The rules follow ids from one dictionary to the next, and their profile is flat, with `dict.get` on top. So we take it for the cost of missing the caches in a larger heap, but did not count the misses.
**A wrong guess:** the store's huge pages would then help. With them the rules took 8.3 CPU s against 8.5, and more time in the kernel. A fork splits each huge page that either side writes to.

## What changed

| Change | What it takes off the time after the hold, at a quarter |
| --- | --- |
| `export --wait` reads the dump and OVN's copy, builds their largest indexes and loads the scratch server, while the hosts are read. `recover` starts it at the loss | 4.6 s of waiting for the files, 1.2 s of indexes, and any wait for the scratch server's 23 s |
| The VMs are first only placed, in 0.5 s. Their records and the safe values are then corrected in a fork, beside neutron's rules | 4.2 s |
| The rules run in a fork, so nothing of theirs is freed object by object, and `verify` finds OVN's copy untouched | 1.9 s of freeing, and a second reading of 4 CPU s beside the scratch server's work |
| The VMs are compared with their domains in four shares, and the addresses have a check of their own | The longest check fell from 5.1 to 3.2 CPU s |
| The script is applied aside while it is verified | All of the applying. The last step is now the locks, the stamp and the rename |
| The ports that OVN has as dumped are passed over, and the ranges are withheld beside nova's copies of the ports | About 0.9 CPU s, which is not clear of the noise |
| A dump is parsed by up to 12 processes, not 6 | Not measurable on 4 cores |

After each change to the rules, all the repair's files were the same byte for byte as before it. `verify` has lost no check.

### Placing the VMs twice

A port's fate depends on whether nova will have its VM, and on which host. It does not depend on the VM's flavor or disks, which take most of the time.
So the main thread runs the same loop with those left out, and throws away all that it wrote. The fork runs it whole. No rule is stated twice, and the fork's changes take their old place in the script.
One rule of the security groups asks whether a placed VM is in doubt. It waits for the fork, which has ended by then.

The other way round, with neutron in the fork, would have copied the largest objects. Sections that each fork renders by itself would have saved joining them, but changed the script, and the joining is done while the last forks run.

### Applying before the verdict

Nobody finds the databases that are aside, so an unverified script may be applied to them. Their marks then hold its length and SHA-256.
They get the true names only through a `verified.sql` that begins with that very text, of which the rest is then applied. Any other restore drops them and loads the dump again, and so it does after an error or an interruption.
That is the cost: **a repair that is refused and written anew needs a second load.** One that only needs mending or a signature does not.

`--aside` also replaces a finished load of another dump now, and keeps one of the same. So a spare database server can be given each night's dump.

### Memory

The first version raised the peak of Python's processes from 1.8 to 3.1 GiB. The parent had freed the inputs, but glibc and Arrow kept their pages, and each fork copied more of them.
Giving those back, and making one fork of two, left 2.0 GiB. The scratch server takes 1.8 GiB more, as before, but now from the loss on.

## At full size

One whole night at 86d2711a, through `recover` and beside neutron's early start, had the databases repaired after 326 s, against 350 s before on the same kind of machine. **The goal of 180 s is missed.**

| Step | Before, s | After, s |
| --- | --- | --- |
| Convert; enrol | 18; 30 | 17; 35 |
| Wait for OVN's copy, whose server neutron now reads too | | 21 |
| Read every host | 70 | 46 |
| From then until provisioning closes | 7, by single commands | 27, through `recover`'s steps |
| Write; verify; end the command | 196 in all | 87; 77; 9 |
| Put the databases in place | 23 | 6 |

From half the size we expected about 47 s each for writing and for verifying. **The other 70 s are not explained.** The saved export leaves out the roll call, the two exports and the real server's applying beside the scratch server's.
That machine also had only 5 GB free by then, and the scratch server's pool is cut to a quarter of what is free at its start. Which of those it is should be measured first.

## What `recover` added to the wait

That night also showed `recover` waiting for things that it did not need yet.

| Change | What it had cost at full size |
| --- | --- |
| `recover` starts while OVN's copy is being taken. Only `export` waits for the file, and it reads and loads the dump first | 21 s, and 53 s from a standby |
| The queue is surveyed once. Whether a roster is needed now comes with the status, and the one survey is also what the operator is shown | Four or five surveys, at 5 s each |
| The daemons are held while OVN's agent still reads. Only the list of hosts waits for that agent, which may name more | The hold's 7 s |
| The verdict is read once for each look at the steps, and not five times | Part of the 6 s of putting the databases in place |

**The first change gains little by itself when there is no standby.** OVN's agent had been reading during those 21 s too, and it ends last. We saw that only after making the change, and so made the third.

**Telling a growing copy from a broken one.** A copy's two headers give its length, so one that ends early is known without reading it. `ovsdb-client` writes nothing until the server has answered, so such a file counts as growing for 5 minutes after its last change.
A failed copy therefore costs that long, unless the operator takes it again, as the screen says. Looking for the writer's process would not work under `sudo` or over NFS. The SHA-1 in the header still guards whatever is read.

**A wrong guess:** that `recover` looked at the store only every few seconds. It notices a command's end within 0.1 s. The pauses were its surveys.

**A test that missed.** The first test of the single survey used tables, where the seal is asked for. Under OpenStack that step surveyed again after the last question. A trace showed it, and the test now has both cases.

| From a standby, 500 hypervisors, in turns on 4 cores of a busy machine, s | Before (62844afa) | After (b00e833f and later) |
| --- | --- | --- |
| Wait for OVN's copy | 3.9, 3.8, 3.3 | None |
| Fence, and read every host | 2.3, 2.2, 2.4 | 3.3, 3.4, 4.4 |
| Confirm and hold | 6.7, 6.4, 9.7 | 5.7, 5.0, 8.1 |
| Write and verify | 30.6, 39.4, 35.5 | 29.6, 28.5, 35.4 |
| **Repaired** | **45.7, 53.9, 52.9** | **40.8, 38.9, 50.3** |

Those have seeds 9311 and up. The first row is the first change's gain, of which one or two seconds come back in the next row, and the third row is the survey's. The hold's gain needs a night with no standby, and was not timed by itself.
Writing and verifying has not changed, so its differences are noise.

## Where writing and verifying go

We sampled the stack of every process through one night at a quarter of Larkspur (seed 9301). Its 4 cores were full, so these are the CPU seconds of the steps that lie in a row.
The last column multiplies them by five, as [two doublings](#what-grew-faster-than-the-cloud) do. It is an estimate.

| Step | A quarter | Full size | In the saved export's 42 to 49 s |
| --- | --- | --- | --- |
| The roll call, and the store's export | About 2 | 10 | No |
| Reading that export | 1.8 | 9 | Yes |
| The rules, and joining their script | 9.9 | 50 | Yes |
| Applying it to the scratch server: the longest connection's seconds | 4.7 | 23 | Yes |
| Reading the result back: the longest table's seconds | About 2 | 10 | Yes |
| The longest check | 2.4 | 12 | Yes |
| Freeing the rows, and deleting the scratch server's files | About 2 | 10 | No |
| In all | 25 | 124 | |

**So about 20 of the 70 s are the export and the end of the command, and 10 more are the growth.** The other 40 to 50 s did not show at this size. The full-size machine had only 5 GiB free, and we still suspect that, but did not measure it.

**Nothing here was made faster.** The rules' profile is flat: the ports take half, over 73,000 calls that each do little, and withholding and joining take 15% each. No kind of statement takes a quarter of its connection's time.
Moving the two scans of the addresses into a fork might gain 5 s at full size, but would copy their pages on a machine that is short of memory. The goal of 180 s needs neutron's rules divided, which is [not chosen](#not-chosen).

## Under Open vSwitch

    python -m benchmarks.recovery --driver ovs --hypervisors 1000 --seed 9402

This plays the night until the repaired databases are in place. The dump has neutron's agents, each rack has a network node with its DHCP servers and routers, and each port has its group's rules and members.
The agent's own code reads dnsmasq's files and makes the rows. The flows are not dumped and parsed, which each host does on its own processor. A test holds the made-up rules against the parser's.
The hand-back is not played, since the simulated machines have no agents of neutron's that could report.

| One run of 75edfd02 at a quarter of Larkspur, on 4 cores of a busy machine | Seconds | CPU s: commands; store |
| --- | --- | --- |
| Convert, start the store and enrol | 29 | 22; 22 |
| Fence, and read every host | 9 | 13; 14 |
| Confirm and hold, with a second survey that has since been removed | 29 | 34; 30 |
| Write and verify | 133, of which writing was about 40 | 198; 64 |
| Put in place | 2 | 1; 1 |
| **Repaired** | **202** | **267; 131** |

All processes together had at most 13.4 GiB, sampled every 10 s. Under OVN the same size took 148 s, and 181 and 83 CPU s, with another small night on the same cores. **Full size has not been run here.**

The databases agreed with the estate, and each running port passed just what its project's rules do. **But the cloud is not whole.** Newer routers and floating IPs are [not restored](bugs/newer-routers.md), so 318 differences keep the network nodes held until an operator mends them.
Ten dark hosts also close every subnet, since none has a registrar.

These make it slower than OVN. The figures are from sampled stacks, at a quarter unless they say otherwise:

- The store judges many addresses one by one, for 7 CPU s in each survey of the queue and each export. We suppose that they are the stopped VMs', whose network no host shows.
- The rules take 24 CPU s, against 10.
- Withholding the estate's /16 ranges writes up to two million rows at any size, so applying the script takes 25 s, against 5.
- `verify` then runs neutron's rules again, on one thread. That took over 11 CPU s at an eighth.

## Not chosen

| Idea | Why not |
| --- | --- |
| Divide neutron's rules by network | A port can take another's address, new resources are numbered in one row, and routers and groups span networks. The result would have been another script, with no old one to check it by |
| Apply each of neutron's tables on a connection of its own | Only tables that nothing refers to can be put off, and only up to the next deletion that cascades. One deleted router would undo the gain, which was a third of the applying at best |
| Reorder many VMs' cards in one statement | That is 2.6 of nova's 6.5 s, but neutron's connection takes 6.0 s beside it |
| Verify on the real server's copy, and have no scratch server | An operator's mending would run there untried, and the second repair under Open vSwitch changes the rows |
| Keep a standby's scratch server loaded | It needs a daemon that holds the dump's passwords for good. Its load takes about as long as writing the script |
| Inflate the dump on another thread | Python's gzip takes the interpreter's lock for each 8 KiB. Inflating is half of the reading process's work |

## What is left in a row

The roll call and the first export, reading that, neutron's rules, nova's copies of the ports, applying neutron's statements, reading its rows back, and working out its wiring from them. At a quarter those after the export take 1.5, 6.5, 2, 4 to 6, about 2 and 3 s.
