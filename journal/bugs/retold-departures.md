# A script that retold old departures turned long-deleted VMs `moving`

**Ended by [holds](../holds.md).** A departure that is told again is only held again.
Its stories now pass, in `tests/ledger/test_moves.py` or the tests named below. The rest describes the count that holds replaced.

**Found by** an independent tester (a model), in a load run with seed 8122.

**How it showed.** An `exec` script lists its machine's whole history to a restarted agent, with migration ids. VMs that were deleted so long ago that
the store had forgotten them read `moving`, and each needed `abandon`.

**Cause.** A repeated id was known only by the stay that it had ended. Once that was dropped, the departure opened a new flight, whose arrival nobody told again.

**Fix.** Each departure with an id leaves a mark for good, among those of spent request ids (`terms.note_departure`). In a baseline, a marked one opens no
flight, unless the host's saved rows still have the VM: then the id may have been used again. The rule hangs on `Opened.timed`.

A mark for each host, of the last departure that it told, would be bounded. But it trusts the script's order, and a new departure that was listed before it would be dropped.
That is a wrong `absent`.

**Cost.** Six bytes for each migration with an id, for good. A departure that an earlier version saved has no mark. One with no id cannot be told from a new one.

**Open: the VM is back on that host.** Found by reading, and reproduced by a developer (a model) on the ledger with the agent's real inventory. The host's
rows have the VM, so the retold departure opens a flight. The VM reads `live`, and `moving` once it is deleted, until `abandon`. Dropping the departure whenever
the baseline still has the VM was weighed and rejected. The id may have been used again while the agent was down, and what is there may be a twin.
Its deletion would then make a living VM `absent`. Both stories have a test, and the first is expected to fail.

**Test.** `tests/ledger/test_order_of_stays.py`.
