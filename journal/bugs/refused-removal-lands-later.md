# A removal that was refused took effect later

**Found by** an independent tester (a model). Fixed.

**How it showed.** `replicas remove` said "Nothing was changed". A delayed copy of its request then removed the replica for good.

**Cause.** The client raised one replica's refusal while its copy to another was still out.

**Fix.** It waits for those copies. If one may have been sent and has no answer, the outcome is `uncertain`, with exit code 6.

A copy that got a 503 could also still be on its way between two logs. So a replica now answers `no-quorum` only if its log was awake and never served
meanwhile, and otherwise `uncertain`. The client counts any other 5xx as no answer. A replica repeats its own question four times a second, so it also
passes on a refusal only if that is of its last copy.

**What lost.** Voiding a removal once the configuration has changed would break programs that send no `after`, and would let a late
copy through after a refusal for a full disk.

**Cost.** A refusal can take 5 s longer.

**Test.** tests/client/test_late_changes_of_members.py and tests/api/test_copies_of_a_change.py. The cases with a 503 failed before.
