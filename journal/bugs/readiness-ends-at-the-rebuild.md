# Readiness said "Ready." of a cloud that had no way back

**Found by** an independent tester (a model), on five libvirt hosts. Fixed.

**How it showed.** After "Ready.", the first new VM had no disk, every volume read `unknown`, and `compare` refused the database on each hypervisor.

**Cause.** Each check was about the rebuild. None looked at what follows it.

**Fix.** Three more checks, in replica/queries/way_back.py. `hand-back` runs the real `compare` on the rehearsed store with its own backup, so it has no rule that could part from it.
Agents now report which kinds of disk they can give. The first line names each check that warns.

**What fails, and what only warns.** A live cloud always differs from last night's backup, so failing on each finding would fail every night. Changes to VMs are the reload's work.
A disagreement on a host or a subnet, or an agent that cannot see everything, stays whatever is reloaded, and fails. A host with no network refuses a provision and harms nobody, so it warns.
One that would build a diskless VM fails, unless the site says that it only reserves. Nothing shows what an `act` script would build.

**Cost.** One `compare` for each `readiness`, in its forked child. The sample that the metrics use is as before.

**Tests.** tests/standby/test_readiness.py.
