# An export calls a subnet `complete` while one of its addresses is `unknown`

**Found by** an independent tester's (a model's) recorded load, seed 9403, once in 106 exports. Fixed.

**How it showed.** A VM was deleted in a rack with a subnet of its own. Another rack then went dark, and the subnet's registrar was paused for 6 s. A second after it woke, an export had the subnet `complete`,
and the VM's address `unknown` and `unconfirmed`. A `complete` scope promises that nothing in it is unknown. The address was not given out.

**Cause.** A VM that nobody saw deleted waits for its volumes' nodes to answer a call that comes after its *hold* has ended. The search for such VMs, on which scopes rest, went by when the VM *left*.
So it missed one whose node had answered during the hold, and not since. It searches afresh when a host falls silent, or the store restarts. A node in another rack is not in the subnet's reach, so nothing else kept the scope open.

**How it was found.** The load's record was not kept, so we cannot be sure that this was its cause. Random reports in one process, with both readings compared, showed it in 52 of 4,440 runs once they had holds.
With the fix, none of 4,266 did. Some 590 runs with no holds showed nothing, and nor did some 370 runs of the simulator.

**Wrong guesses.** That the address waited for hypervisors in the dark rack, and that the export's rows for open provisions were to blame.

**Fix.** `traces.unheard_ends` gives both searches the later of the two moments.

**Cost.** A fresh search looks at every ended row of a VM, and not only the latest.

**Test.** tests/ledger/test_hold_ends_beside_a_silent_witness.py. All three cases failed without the fix.

**The other two runs.** Seed 9402, of restores, had only listed faults. Seed 9401 ended early: the load asked for an override within 1.2 s of pausing a majority, was refused three times, and left them paused.
