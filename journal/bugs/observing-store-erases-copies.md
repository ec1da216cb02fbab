# A store that only observes has another store's copies of reservations erased

**Found by** an independent tester (a model), by reading, and then shown in one process. Fixed.

**How it showed.** A new store first hears of a copy that names other keepers. It tells the present keeper to erase its own, though the store that made the reservation may yet need it.
A former store that stands by did the same on a host that had obeyed another since.

**Cause.** An agent takes erasures from a store that it does not obey, since a standby has notes to drop after a hand-back. Nothing kept any other store from sending them.

**Fix.** `notes._may_erase`. A store that has never had a generation has nothing erased. Nor has a former one, if the agent's hello names another store and a later generation.
The agent could not decide that, since a welcome with no generation names no store to it. A session gets no note before its first report, since one that was due earlier was judged by an earlier hello.

**A fix that fell short.** The first covered only a store that had never had a generation.

**Cost.** A needless copy stays until that store's next rebuild.

**Bound.** An agent that has lost the signature of its generation names no store.

**Tests.** The last three of tests/ledger/test_forgotten_reservations.py. Each failed without its part of the fix.
