# `snapshot save --from-data` skips the conversion of a release's log

**Found by** an independent tester (a model), on real processes.

**How it showed.** A snapshot was made of a 0.5.0 standby's `data`, and restored. A host that the hand-back had left was no longer named or offered.

**Cause.** The command replayed the log by itself, and wrote today's format. So the upgrade never ran, which fills that in. It could not read earlier releases' logs at all.

**Fix.** `going_back.snapshot_of` passes the log through `Conversion`, as a replica's start does.

**Cost.** None.

**Test.** `test_a_snapshot_of_its_data_has_what_a_replica_would` in tests/formats/test_formats.py, for each release. Without the fix it failed for 0.1.0 to 0.4.0. Only the tester's script shows 0.5.0's case, and it is right now.
