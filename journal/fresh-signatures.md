# How does a host that may have forgotten the new store refuse the old one?

**Problem.** A store is replaced, but stays on the network. An independent tester (a model) took a host back to its earlier files. It created
a VM for the old store, on an address that the new one had given out. A host that was enrolled afterwards did the same.

**Rule.** A host acts only on a signature that is later than the last moment at which it could have forgotten something.

| Case | How the agent knows | The signature must be later than |
| --- | --- | --- |
| Its disk went back to an image, or was installed again | That takes a boot, and its memory names the boot in which it last saw a fresh signature | The boot |
| Its files were restored with no boot | A copy of the generation in /run, under the path of its credentials | That generation's. If one key signed both, the older number is declined |
| /run was emptied with no boot, as by a container's restart | Its memory names the date of that folder too | The new folder |
| It is new | `credentials/enrolled-1` has the time at which it joined, by the earlier of its own clock and the replica's. For `enroll agents`, when the folder was written | That time |
| Its container is from any old image | The copy is kept only in a tmpfs, so no image has it | The start of process 1, if that has the same tmpfs. Otherwise the agent's first start there |
| Another installation on this machine has obeyed a later store | Installations of one host name leave each other their generations in /run. An agent looks when a command comes, and again as its action begins | That generation's |

Until then it saves the generation, reports, and counts as fenced, so reads and other hosts' subnets go on. It reports itself unfit, as with a full disk,
and refuses commands. One `rollcall epoch renew` serves the whole fleet, and a hand-back runs it when needed. A restart keeps the boot, and a rebuild signs after
the hosts' boots and the making of their bundle, so neither needs a person.

**Clocks.** The boot is dated by the host's clock, once for each boot. After a reboot, a signature from the future shows that this clock is behind.
Up to five minutes, the boot is dated five minutes later. Beyond that, the signature counts for nothing.
A signature that the store gets or replaces while the agent waits is fresh whatever the clocks say. A clock that is behind by less than the signature's age
still dates the boot too early by that much.

## Options

Those that lost were judged by reading.

| Option | Outcome |
| --- | --- |
| A signature later than the agent's start | Every restart would need a person |
| Sign over each host's boot id | It needs no clock. But a rack that was dark at the rebuild would need a person |
| Date a new agent by its token | Was the rule at first, so that a host which runs the bundle late needs no signature. But a bundle lasts for hours, and its store may be replaced meanwhile |
| Treat it like an agent with no memory and an old signature | That one saves no generation and tells no outcome, so a reboot would leave creates in doubt |
| Keep the copy in /run under the host's name alone | Two trials that run at once on one machine would stop each other. So a namesake counts only if it is stopped, or reads the same sources |

**Cost.** During an incident, a host that reboots or is added takes no commands until someone signs. If it is a registrar or a storage node, the provisions that need it
are refused meanwhile. After a power cut of the whole cloud, that is every host. A hand-back that is under way can neither release nor hold such a host until then.

An agent whose container loses /run at a restart needs a signature too: it cannot tell that from a restore. So does one that first starts after the
signature, unless it has the /run of the host's process 1, and so does a host that runs its bundle after it. Trials that share a network namespace and
host names stop each other's restarted agents, unless `ROLLCALL_MACHINE` tells them apart. The tests set it.

## Later finds

- `epoch renew` passed over a host that had obeyed before its reboot, and whose first report was still on its way. It now ends such sessions too (tests/ledger/test_renewal.py).
- `epoch renew` on a store with no generation exited 3 if nothing needed signing, though the manual asks for it. It now exits 0 (tests/outsider/test_withdrawn_trust.py).
- The copy in /run outlasts its folder. One of an earlier trial has another key and an earlier date, so it stops nothing. A drill's agents keep none.
  Tests may share keys and paths, so tests/conftest.py removes each test's copies before and after it.

## What is impossible

Take a host that has been up and enrolled since before the old store's last signature, and is cut off with that store. In one world nothing else happens. In the other,
a new store is made behind the cut. The host has the same files, kernel, clock and messages in both, so it acts alike in both. Promise 6 makes it act in the first.

Expiry does not help. If a person must renew, the first world needs a person for as long as the incident lasts. If a program renews, it may be cut off with the old store.
The new store treats such a host as silent, so it gives out nothing that the host could hold, unless the operator seals or attests.

A machine that is resumed from a snapshot of its memory is in the same position. So is one whose folder was written before the old signature, and whose agent
first starts after the new one: it looks just like a host of the dark rack.

Installations under different users cannot write in each other's folders. So each user also leaves its latest generation in `/run/rollcall-obeyed-1-UID`, where the others read it.
Opening the existing folder instead would have let any user hold its lock, and stop an agent from starting. Anyone can write in /dev/shm, and another site's generation counts by its unchecked date.
So a copy is believed only if root owns it, or this site's key has signed it. An agent under root does not hear of another site's generation from an unprivileged one.

Not impossible, but not done: installations in different network namespaces, or side by side with differently written sources, do not hear of each other.
An independent tester (a model) only read this change. [One lead](bugs/waiting-order-outlasts-a-namesake.md) is fixed. The other is untried:
one agent's failed write in /run makes the next restart of every agent of that user count as a boot.

A second reader (a model) found this sound, given promise 6. But an expiry that a person renews would bound the harm, so to do without one is a choice of availability.

## The tester's script

It keeps two installations side by side, each with its own folder, site and machine file, and starts the first again with no boot. That was first taken
for a mere restart, which was wrong: the machine had the evidence, under another path. It now passes, as does its control.

**Tests.** tests/agent/test_freshness.py, and tests/outsider/test_replaced_store.py on real processes. The drill's agents now remember their boot, or this rule would refuse
the zombie before the guards under test could.
