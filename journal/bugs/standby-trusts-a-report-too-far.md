# A standby drops what only its backup knows, if a report touches the same key

**Found by** an independent tester (a model), on real processes, in five shapes.

**Promise.** A poorer nightly backup does not replace the only record. No address or volume goes to a second owner.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A dump lost a running VM's only address, which a deleted VM once had. A new VM got it | Any deletion under that key excused the loss, however old | One from before the last backup counts only for the same port, and not if its card hides addresses |
| A dump lost a volume that its node lists with no project. Another project got it | A reported key was never checked | `former_owners.projects_after` keeps a volume's own project |
| A dump lost a volume's `backend_id`, with the same result | The first fix kept the owner only under the volume's own id | It is kept under the backend's too |
| A dump lost a subnet that its registrar reports. Addresses that were kept back, or outside the pool, were given out | The same | The row is carried over if it has a gateway, pools or kept addresses |
| A dump lost a VM that was made while its host's agent was down. After a true `attest`, its address was given out | Only a reported VM counted as a silent host's | So does one that only backups have named |

**A regression.** A second tester (a model) left a host silent for a week, with 12 short-lived VMs a day. Their rows added up, and from the fifth night honest backups were refused as too small. They are now marked `unlisted`, and not counted.

**Three fixes were incomplete,** as that tester showed too. A subnet was not carried over if its registrar kept back any address at all. An earlier user of a volume outranked its last project.
A silent host's VM was carried over without its attachments.

**Two more regressions,** found by a third tester (a model). Putting the last project first let it outrank a later user for good. Now both count, so neither project gets the volume until a backup names one.
Subnets that were carried over added up too, and are now marked as well.

**Replay.** These checks run again when a log is replayed, so a stricter build can refuse a backup that an unreleased one took. The logs of 0.5.0 are not checked. A release that changes them must convert the log.

**An option that lost.** Carrying over the volume's row would keep its owner too, but `drift` would no longer call a leaked volume `orphaned`.

**Cost.** A subnet that was really deleted stays until its registrar drops it. A VM that was really deleted on a silent host stays until that host answers, or is retired.
A dump that lags two nights behind the removal of a VM's last address may need `--trust-backup`.

**A host that was never heard** first did not count as silent here, so that a standby with few agents would not keep every deleted VM. Then a true `attest` freed a running VM's address.
It counts now. Its deleted VMs stay, marked `unlisted`, until it answers or is retired. Logs of 0.6.0 replay under the old rule.

**Tests.** Those near the end of tests/standby/test_backups_that_pass.py. The tester's scripts are right with their controls.
