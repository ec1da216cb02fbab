# After an upgrade from 0.5.0, a replica lacks a confirmed decision

**Found by** an independent tester (a model). Fixed.

**How it showed.** A store of 0.5.0 had handed its cloud back, and stood by. Replica 0 had taken a snapshot since, and the others had not.
All were upgraded. Revocations were being sent as the first agent came back. One that was confirmed is in the audit log and in `data/revoked`
at replicas 1 and 2, and in neither at replica 0. With no change of release, all three agree.

**The promise.** What the store has acknowledged stays. Reads are linearizable at every replica.

**Cause.** Each replica loads its own snapshot of 0.5.0, where new fields are empty, and replays the rest by today's rules, which fill them.
So `epoch.last_generation` is 0 only where the snapshot has the hand-back. There `ledger/gaps.py` takes the agent's generation for a lost
history's, and `note_loss` raises the barrier. That voids the ruling on its way, at that replica alone.

Replays of 144 simulated logs show more fields that depend on the snapshot's position: `handback.acted`, `Ending.landed`, `Source.pending`,
`standby.interrupted` and `gaps.inquiry`. By the code, `landed` decides between `moving` and `absent`, and `interrupted` what `StandbyResumed` does.

**A wrong guess.** We took 0.5.0's files for today's, since the formats only add fields, and tested only that the answers were the same from each snapshot.

**Fix.** The log of 0.5.0 goes through the same upgrade as [earlier ones](upgraded-replicas-disagree.md): each replica replays its own, and all start from the leader's result.
So no field, present or future, can depend on where a snapshot was. A log may still have 0.5.0's own upgrade, whose result is then replayed further.

**Cost.** The upgrade sends one snapshot through the log. Not measured.

**Tests.** tests/outsider/test_upgraded_standby_splits.py, which failed before, and tests/formats/test_upgrade.py.
