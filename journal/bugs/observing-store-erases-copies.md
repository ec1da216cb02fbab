# A new store that only observes has copies of reservations erased

**Found by** an independent tester (a model), by reading, and then shown in one process. Fixed.

**How it showed.** A new store first hears of a copy that names other keepers. It tells the present keeper to erase its own, though the store that made the reservation may yet need it.

**Cause.** An agent takes erasures from a store that it does not obey, since a standby has notes to drop after a hand-back. Nothing kept a new store from sending them.

**Fix.** A store that has never had a generation has nothing erased. The agent could not decide that, since a welcome with no generation names no store to it.

**Cost.** A needless copy stays until that store's first rebuild.

**Bound.** A standby that has had a generation still has copies erased, also on a host that has obeyed another store since.

**Test.** tests/ledger/test_forgotten_reservations.py.
