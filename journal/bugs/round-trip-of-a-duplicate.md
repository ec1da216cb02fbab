# A duplicate's round trip passes for the other copy's departure

**Found by** the simulator, `standby` seed 827404402602 at 0a492a1a. Open.

**How it shows.** Two hosts each have a copy of a VM in their first reports. Before the next ones, one copy is deleted. The other migrates to that host and back,
and is deleted too. The VM reads `moving` until `abandon`.

**Cause.** A report gives each thing's last cause of leaving. So the store has the same rows as if the first copy had migrated to a third host, where it would still live.

**What might end it.** Tell of each stay apart, even where its rows equal the last. Not tried.

**Tests.** The last in `tests/ledger/test_same_reports.py` is expected to fail.
