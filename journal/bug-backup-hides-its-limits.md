# Gateways, pools and racks that a table gives are dropped in silence

**Found by** an independent tester (a model), part: the operator's tools.

Each of these files is accepted with no note, and an address that it rules out is then given to a new VM.

| The file | The promise | Cause |
| --- | --- | --- |
| subnets.csv has `GatewayIP`, `allocation-pools` or `allocation pools` in its header | A header may have "any order, case, spacing or punctuation" (docs/backups.md) | `_names` in `backup/header.py` respells only the table's own columns. Others get underscores for spaces only if one of those was restyled. By the code, `held_for` and `backend_id` are lost likewise |
| `gateway_ip` is `10.1.0.1,10.1.0.2` | A gateway is never given out, and a malformed backup is refused | `ranges.gateways` skips a word that is no address, so both are lost. Only `subnet add` checks the words |
| A roster has two rows for a dark host, with r1 and then r2 | Of rows that contradict each other the safer counts, and a roster is a hosts.csv (docs/backups.md) | `_take` in `decisions/roster.py` keeps the last, so the host does not hold up r1. A backup goes through `safer_host` |

**Test.** `tests/outsider/test_backup_hides_its_limits.py`, expected to fail. With `ROLLCALL_CONTROL=1` the header and the list are
plain, the roster's rows are in the other order, and it passes.
