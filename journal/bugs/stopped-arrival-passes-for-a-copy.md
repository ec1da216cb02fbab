# A stopped VM that arrives before its host's first report passes for a copy

**Found by** the simulator, `losses` seed 53997912235 at 43f718f2. Open.

**How it shows.** A stopped VM migrates to a host that has never reported. That host's first report has it, while the source still shows it migrating out. It leaves the source, and is deleted.
It reads `moving` until `abandon`.

**Cause.** `Travels._is_copy` takes a stopped row that stood beside the other from a first report for a forgotten copy. The arrival's migration id shows otherwise, but only ends the hold, and is not kept.

**What might end it.** Note on the departure's ending that its own arrival was seen. Not tried.

**Tests.** The first in `tests/ledger/test_stopped_arrival.py` is expected to fail.
