# A copy that came and went before a migration passes for its arrival, and the VM reads `absent`

**Ended by [holds](../holds.md).** A twin cannot end a hold, however late it is told.
Its stories now pass, in `tests/ledger/test_moves.py` or the tests named below. The rest describes the count that holds replaced.

**Found by** an independent tester (a model), part: the ledger's recent fixes.

**How it shows.** There is one VM, and never a twin. Its source gives no cause for a migration.

1. A migration from `a` to `b` is aborted. `b` reports its `migrating-in` copy as `deleted`, and `a` runs on. The migration is tried again, and
   `a` sees the VM vanish while it is `migrating-out`. Either host is cut off meanwhile.
2. While the agent of `a` is down, the VM goes to `b`, which is cut off, and comes back. The agent starts. The VM then vanishes from `a` while it is `migrating-out`.

Once the link has healed the VM reads `absent`, although it is between two hosts. After a `release`, another VM gets its address.

**The promise.** 4, and docs/evidence.md: such a VM is in flight, and "a copy that was there before the migration does not count".

**Cause.** `flights._follows` takes `stay.came_after > flight.came` for proof that the other stay is the later one. But `flight.came` is when the
midway *stay* began, not its migration. For a VM that has been on `a` for long, every stay elsewhere since then passes. The guard before it,
`stay.came <= flight.came_after`, holds only if `b` had told of its copy before a roll call that `a` answered before the migration. So a late report from
either host defeats it. In case 1, `midway` also counts a `deleted` stay that never landed, and `_call_off` skips it, since `is_unlanded` wants no cause.

**Fix.** `_follows` asks that the other stay surely outlasted the midway one. A roll call must lie between the two ends, or between the midway end and
the other's beginning, or both must be on one host. That a stay began later proves nothing.

Comparing with the start of the migration was considered, and not built. The store does not know that moment: an abort and a retry leave the same
`migrating-out` row if they fall into one report, or into a time with no agent.

**The tests that were wrong.** `tests/ledger/test_order_of_stays.py` expected `absent` for `slow:b MIDWAY +a a! call tell:b` and
`slow:a MIDWAY +a a? call tell:a`. Each gives the very same log with the stay on `a` before the migration, and then the VM lives. No rule can answer
`absent` for one story and `moving` for the other. Six more stories had no roll call between the two ends. Four rested only on the order in which two hosts'
reports came, which a slow link changes. In the other two the copy was there during a migration, but that may have been an aborted one. All eight now
expect `moving`, and `absent` once a roll call lies between the ends.

**Cost.** `abandon`, for a VM that leaves a source that gives no causes, and is deleted at its destination before both hosts have answered a roll call.
Logs of releases have no `Opened.timed`, and mean what they did.

**What is left.** A copy that has run, whose beginning is told late, and which is deleted a roll call after the midway end, still counts as the arrival. It is
[a twin that is deleted](passes-for-a-deletion.md) during a move with no id. Its log equals that of a true arrival byte for byte, and its test is expected to fail.
A copy that never ran [no longer counts](lingering-copy-ends-midway.md).

**Test.** `tests/outsider/test_earlier_copy_ends_midway.py` and `tests/ledger/test_order_of_stays.py`.
