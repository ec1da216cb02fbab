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

## What still read "Ready"

We went through each way in which `recover` can end early, and planted it.

| Planted | Before | Now |
| --- | --- | --- |
| An agent with another key, on a host that holds nothing | A warning | Fails, as does a wrong clock, another version or a failing disk |
| A dump whose repair was never tried | A warning | Fails |
| A daemon that nothing would start again, or that a guest would end with | Nothing, until the release stopped | The agent runs the release's own checks on its running daemons, and reports the first fault |
| A mistake in a map's `handback` section | Nothing ran it | The rehearsal runs each on the scratch server |
| A template that some hosts lack, or that cannot be used | Nothing | Named. It fails if no host is left |

The agent's look walks every process and asks systemd, so it is repeated only when its daemons change, or after ten minutes.

What one silent host would close fails nothing, and is no warning either: every subnet depends on some host, so no cloud could ever be plainly ready. The figure is counted from each subnet's registrar or reach.
A test silences each host of twelve random clouds in turn, and compares it with the real forecast.

**Not foreseen.** A hold that a migration bars at that moment, a guest that libvirt would destroy with its daemon's connection, and whether the night's machine has the key and a database server.
