# A log that 0.1.0 wrote is replayed by 0.2.0's rules, which can undo a `release` and the provision after it

**Found by** an independent tester (a model), part: operator.

**How it showed.** Under 0.1.0 a migration's destination was retired, and the VM's address was released and given to a new VM. After the upgrade the release was
gone from the audit log, and the request that had been `created` was `refused`, while its VM ran. Only entries after the last snapshot are replayed.

**Cause.** 0.2.0 made a retirement stop ending a migration, and put no mark in the log. The converter has 0.2.0's rules for both.

**Fix.** None yet. Neither entries nor the log's files say which of the two versions wrote them, and one log may hold both. What could tell them apart is
later evidence: an agent's report of the create shows that the release was accepted. Replaying under both rules, and keeping the one that
explains every outcome, has not been tried.

Three further scripts showed rules splitting in a rolling upgrade from 0.2.0. That cannot arise now: processes of different versions refuse
each other, so the scripts stop while they wait for a mixed cluster to answer.

**Test.** tests/outsider/test_upgrade_from_first_release.py. Its case for 0.1.0 is expected to fail.

**Cost.** None.
