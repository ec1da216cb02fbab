# A VM is started beside a storage node that has never answered

**Found by** an independent tester (a model), with the script `ledger/start_beside_dark_storage`. Fixed.

**How it showed.** The node served the volume to a machine with no agent, and the start made a second writer.

**Cause.** `starts.windows` took the nodes from current reports alone.

**Fix.** If no node reports the volume, the backup's node and every host that could have it must answer.

**Cost.** While a storage node is dark, no VM starts whose volume no other node reports.

**Tests.** tests/ledger/test_hazards.py.

**Rerun.** The script showed the bug before the change. It and its control pass after it.
