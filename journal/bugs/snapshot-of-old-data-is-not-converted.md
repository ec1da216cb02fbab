# `snapshot save --from-data` skips the conversion of a release's log

**Found by** an independent tester (a model), on real processes.

**How it showed.** 0.5.0's replicas were killed while a script had a create queued. A snapshot was made of their `data`, and restored. The request read `lapsed`, and its address was on two VMs.

**Cause.** The command replayed the log by itself, and wrote today's format. So the upgrade never ran, which keeps such a create `uncertain`. It could not read earlier releases' logs at all.

**Fix.** `going_back.snapshot_of` passes the log through `Conversion`, as a replica's start does.

**Cost.** None.

**Test.** `test_a_snapshot_of_its_data_has_what_a_replica_would` in tests/formats/test_formats.py, for each release. The tester's script is right with its control.
