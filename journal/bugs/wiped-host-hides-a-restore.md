# After a restore, a VM that had left a host with a wiped disk read `absent`

**Ended by [holds](../holds.md).** An agent that has just started is unsure for `gap_s`, whether or not the store was restored.
Its stories now pass, in `tests/ledger/test_moves.py` or the tests named below. The rest describes the count that holds replaced.

**Found by** reading the code, and shown on real processes by a developer (a model).

**How it shows.** Copy the store. A VM leaves its host by migration, and the store saves that. The agent's state is wiped, and the copy is restored. That host reports,
and the operator runs `epoch advance` before any other agent is back. The VM, which has yet to arrive, reads `absent`.

**The promise.** 4: what is moving reads `unknown`.

**Cause.** A report between the cold start and the advance passed for its host's word that [no departure was lost](restore-loses-a-departure.md), unless another agent
objected. But an agent with an empty or old disk cannot object, and after the advance none can.

**Fix.** An advance for which not every agent has vouched now calls `stays.note_loss`, as one after an objection does. So it no longer matters whether the host
reported before or after such an advance. Only stays under `Opened.wary` are marked, so older logs mean what they did.

**Cost.** After a power cut and such an advance, a VM that went with no cause while its agent was down needs `abandon`, now also if its host had reported by then.
Hosts whose migrations `overlap`, as under libvirt, are exempt.

**What is left.** If no agent objects although all have reported, or none objects and nobody advances, the log is that of a power cut, and the VM reads `absent`. An agent syncs its position every 30 to 60 s,
so this takes a copy about that young and a restart of every agent, or the loss of their disks. On real processes, a restarted agent with its own disk did not object to a copy that was seconds old.
No rule of the store can tell the two apart. An agent could sync its position before it drops a departure from its disk, which would mend all but a lost disk. That was not tried.

**Tests.** `tests/outsider/test_lost_flight_with_no_witness.py` and `tests/ledger/test_lost_departures.py`, where what is left is expected to fail.
