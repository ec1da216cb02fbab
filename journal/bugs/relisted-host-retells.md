# A retired host that a roster named again retold its journal, and a deleted VM read `moving`

**Found by** the simulator, `long` seed 31000157.

**How it showed.** A VM migrated off a host and was deleted, and history dropped its rows. The host was retired, a roster named it again, and its
agent came back. The VM, its port and its address read `moving` until an `abandon`, and the cloud was not `complete`.

**Cause.** A returning agent repeats its journal. Its new source inherits the last passage that the old one told, but only if the host was still
on the list of retired ones, and a roster takes it off that list.

**Fix.** It inherits from any retired source of its host that had reported.

**Test.** `test_nor_does_that_of_a_host_that_returns_from_retirement` in tests/ledger/test_moves.py. The seed now passes.

**Cost.** One look-up when a host first connects.
