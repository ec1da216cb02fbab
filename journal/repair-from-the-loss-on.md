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

## Under Open vSwitch

We turned the saved inputs of a quarter of Larkspur into those of the Open vSwitch driver, with each port's firewall and its group's members, and with no routers or DHCP ports.
In one run the rules took 30 s, against 11 s under OVN. Settling the security groups took 17 s of that, in a flat profile.
The repair was then refused, since our inputs named no agent's extensions. **So `verify`, whose second repair runs those rules again on one thread, has no figure,** and neither has any larger size.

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
