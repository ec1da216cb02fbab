# A VM in flight read `moving`, while its address read `absent`

**Found by** the simulator, in 3 of 240 `restores` seeds. It needs no restore.

**How it showed.** A VM comes to a host while the store cannot hear of it, or in a history that is then lost. The agent restarts, and its machine's journal lacks
the arrival. The VM leaves by migration before the agent has a session. It reads `moving`, but its port and address read `absent`, and the address can be given out.

**The promise.** 4 and 5.

**Cause.** With the VM gone, the host's rows were again those that the store held. The agent found that digest *after* the departure, and took every earlier step
for told. It sent the passage, which names only the VM, and not the rows that had left. It made an exception for departures from before its start, but not for its own.

**Fix.** One rule for both: a baseline tells the rows of each migration away that the store has not heard of, whatever the digest says (`Inventory.resume`).
The store's `Welcome` already said how far it had heard.

**Wrong guess.** The first fix went by what the agent had seen acknowledged, and so sent a departure again whose acknowledgement alone was lost.

**Test.** `tests/sim/test_restores.py`, with a cut and with a restore.
