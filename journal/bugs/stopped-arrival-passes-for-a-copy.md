# A stopped VM that arrives before its host's first report passes for a copy

**Fixed.** Found by the simulator, `losses` seed 53997912235 at 43f718f2.

**How it shows.** A stopped VM migrates to a host that has never reported. That host's first report has it, while the source still shows it migrating out. It leaves the source, and is deleted.
It reads `moving` until `abandon`.

**Cause.** `Travels._is_copy` takes a stopped row that stood beside the other from a first report for a forgotten copy. The arrival's migration id shows otherwise, but only ends the hold, and is not kept.

**What ended it.** The row that left now keeps which source told of its own arrival (`Ending.landed`). Only a host's last departure is marked so, since an earlier one's arrival says nothing of it.

**Tests.** `tests/ledger/test_stopped_arrival.py`.
