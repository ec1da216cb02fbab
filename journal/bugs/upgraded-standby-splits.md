# After an upgrade from 0.5.0, a replica lacks a confirmed decision

**Found by** an independent tester (a model). Open.

**How it showed.** A store of 0.5.0 had handed its cloud back, and stood by. Replica 0 had taken a snapshot since, and the others had not.
All were upgraded. Revocations were being sent as the first agent came back. One that was confirmed is in the audit log and in `data/revoked`
at replicas 1 and 2, and in neither at replica 0. With no change of release, all three agree.

**The promise.** What the store has acknowledged stays. Reads are linearizable at every replica.

**Cause.** Each replica loads its own snapshot of 0.5.0, where new fields are empty, and replays the rest by today's rules, which fill them.
So `epoch.last_generation` is 0 only where the snapshot has the hand-back. There `ledger/gaps.py` takes the agent's generation for a lost
history's, and `note_loss` raises the barrier. That voids the ruling on its way, at that replica alone.

Replays of 144 simulated logs show more fields that depend on the snapshot's position: `handback.acted`, `Ending.landed`, `Source.pending`,
`standby.interrupted` and `gaps.inquiry`. By the code, `landed` decides between `moving` and `absent`, and `interrupted` what `StandbyResumed` does.

**A fix to try.** Start every replica from the leader's state, as after [earlier releases](upgraded-replicas-disagree.md).
Give a snapshot of 0.5.0 that has given up a generation a `last_generation`.

**Test.** tests/outsider/test_upgraded_standby_splits.py
