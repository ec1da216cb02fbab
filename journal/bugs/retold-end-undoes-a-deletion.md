# An old end, told again, left a deleted VM `unknown`

**Found by** the simulator, `aborts` seed 71747885687 and `losses` seed 71747885753. Fixed.

**How it shows.** A migration is aborted, so its copy ends with no cause. The VM is deleted and reads `absent`, and history drops its rows. The copy's agent restarts and tells of that end again.
While a binding or export is left, the VM reads `unknown` until `abandon`.

**Cause.** A migration that may be older than rows which were dropped already did not count. An end with no cause did.

**What ended it.** Neither counts now. The agent still holds what has left for its `gap_s`.

**Tests.** The last in `tests/ledger/test_traces.py`.
