# Replicas that were upgraded from 0.1.0 could hold different states

**Found by** reading the converter, and then shown on real processes.

**How it showed.** Under 0.1.0 a migration's destination was retired, and the VM's address released. Two replicas then wrote a snapshot, and the third
could not. After the upgrade the audit logs of the first two differed from the third's, and would have for good.

**Cause.** Each replica converted its own snapshot and tail. The snapshot had 0.1.0's meaning of those entries, and the replay
[0.2.0's](first-release-replayed.md).

**Fix.** Every replica starts from the leader's conversion. See [last-converter](../last-converter.md).

**Test.** `test_replicas_agree_although_only_some_have_that_release_in_a_snapshot` in tests/outsider/test_upgrade_from_first_release.py, and
tests/formats/test_upgrade.py.

**Cost.** The converted snapshot goes through the log once. Stores that 0.4.0 converted and left different are made alike by the same step.
