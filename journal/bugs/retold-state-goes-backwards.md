# A restarted agent made a deleted VM show an older state

**Found by** the simulator, `aborts` seed 0. Fixed.

**How it shows.** A VM passes through `migrating-in` between two reports, and is later deleted. Its agent restarts and tells of that deletion again. A read now shows `migrating-in`, which breaks promise 3. The verdict is right.

**Cause.** The store passed over the states before one that it had, but only within one departure. If another thing's end lies between two states, they come in separate departures.

**What ended it.** It looks across the whole report.

**Tests.** The last in `tests/ledger/test_backwards.py`.
