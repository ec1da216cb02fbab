# A log that 0.1.0 wrote is replayed by 0.2.0's rules, which can undo a `release` and the provision after it

**Found by** an independent tester (a model), part: operator.

**How it showed.** Under 0.1.0 a migration's destination was retired, and the VM's address was released and given to a new VM. After the upgrade the release was
gone from the audit log, and the request that had been `created` was `refused`, while its VM ran. Only entries after the last snapshot are replayed.

**Cause.** 0.2.0 made a retirement stop ending a migration, and put no mark in the log. The converter has 0.2.0's rules for both.

**Fix.** Neither entries nor the log's files say which of the two versions wrote them, but a later grant does: its writer chose an address that was
free by its own rules. If 0.2.0's rules void a grant and leave its request waiting, the converter replays the log by 0.1.0's, and keeps that result
if it leaves fewer such requests and no others (`rollcall_v04/from_v03/first_release.py`). A log on which 0.2.0 or 0.3.0 has already refused the request keeps that meaning.

**Still open.** With no grant after it, the `release` is still undone: its address is withheld again, and the audit log lacks it. No fix is possible. 0.2.0 writes
the very same entries when it refuses that `release`, and to accept it there would free the address of a VM that may be running.
A comparison of the two releases' stored types found one difference, `Apply.side_by_side`, and that is left out when false.
The frames of the log have one version in both, and a refused decision writes no entry of its own. A mark of who *made* the folder would not help, since 0.2.0 opens a
folder of 0.1.0 and appends to it. So one log has two true meanings, and a converter can keep only one. It keeps the one that gives nothing out twice. Every entry is
still read, and 0.2.0 itself undoes the same `release` when it opens that folder.

Three further scripts showed rules splitting in a rolling upgrade from 0.2.0. That cannot arise now: processes of different versions refuse
each other, so the scripts stop while they wait for a mixed cluster to answer.

**Test.** tests/outsider/test_upgrade_from_first_release.py. Its case for 0.1.0 with no provision is expected to fail.

**Cost.** While it converts a log that 0.1.0 may have written, a store keeps the snapshot and entries in memory, and may replay them twice.
