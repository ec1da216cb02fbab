# An export calls a subnet `complete` while one of its addresses is `unknown`

**Found by** an independent tester's (a model's) recorded load, seed 9403, run after the last fixes. Open, and seen once in 106 exports.

**How it showed.** A VM was deleted in a rack with a subnet of its own. Another rack then went dark, and the subnet's registrar was paused for 6 s. A second after it woke, an export had the subnet `complete`,
and the VM's address `unknown` and `unconfirmed`. A `complete` scope promises that nothing in it is unknown. The address was not given out.

**Cause.** Not found. Probably the address waits for the dark rack, where its VM might have gone, and the subnet's scope does not. We did not check whether earlier versions do the same.

**Test.** None, and no fix has been tried.

**The other two runs.** Seed 9402, of restores, had only listed faults. Seed 9401 ended early: the load asked for an override within 1.2 s of pausing a majority, was refused three times, and left them paused.
