# An upgrade from 0a492a1 forgets an uncertain start

**Found by** an independent tester (a model). Open.

**How it showed.** On 0a492a1, a plan's `start` of a stopped copy on host a ended `step-uncertain`, and a start of the copy on b was
rightly refused. The replicas then took a snapshot, as they do in time. After the upgrade, done as the manual says, the start on b was
drafted, approved and sent. Both copies may now run. A restart on the same build keeps the refusal.

**The promise.** docs/upgrading.md: the data of every earlier release opens whole, and is replayed by the rules that wrote it. The
brief's promises 2 and 5: a saved record is lost, and a VM runs twice.

**Cause.** `Run.uncertain` became `Source.pending`, but the snapshot is still version 5. Only `formats/from_4.py` moves the steps
(`_move_uncertain_steps`). A snapshot of 0a492a1 is read as current, and msgspec drops the unknown field in silence. That build's agent
kept no `pending-1.json`, so nobody tells the store again. By reading, `snapshot restore` of a file from that build does the same, and a
replica whose snapshot is older than the step replays it and keeps it, so the replicas differ.

**A fix to try.** Raise the snapshot's version and convert 5, as for 4. Decode snapshots with `forbid_unknown_fields`, and add 0a492a1
to the releases in test_upgrade.py.

**Test.** tests/outsider/test_upgrade_forgets_a_start.py
