# Gateways, pools and racks that a table gives were dropped in silence

**Found by** an independent tester (a model), part: the operator's tools.

Each of these files is accepted with no note, and an address that it rules out is then given to a new VM.

| The file | The promise | Cause |
| --- | --- | --- |
| subnets.csv has `GatewayIP`, `allocation-pools` or `allocation pools` in its header | A header may have "any order, case, spacing or punctuation" (docs/backups.md) | `_names` in `backup/header.py` respells only the table's own columns. Others get underscores for spaces only if one of those was restyled. By the code, `held_for` and `backend_id` are lost likewise |
| `gateway_ip` is `10.1.0.1,10.1.0.2` | A gateway is never given out, and a malformed backup is refused | `ranges.gateways` skips a word that is no address, so both are lost. Only `subnet add` checks the words |
| A roster has two rows for a dark host, with r1 and then r2 | Of rows that contradict each other the safer counts, and a roster is a hosts.csv (docs/backups.md) | `_take` in `decisions/roster.py` keeps the last, so the host does not hold up r1. A backup goes through `safer_host` |

**Fix.** Further columns that have a meaning are respelled like a table's own. The store splits gateways, pools and `cidrs` at commas and
semicolons too, from any source. A backup is refused for a gateway that has a digit but is no address. A roster with two places for a
host is refused: an empty rack, which is the safer in a backup, would say nothing in a roster.

**Tests.** `tests/outsider/test_backup_hides_its_limits.py`, which now takes the store's exit code 3 for the refusal, and
`tests/backup/test_nothing_dropped.py`.

**Cost.** Such a backup or roster must be corrected first.

## Columns of other names

**Found by** an independent tester (a model). Columns called `gateway` and `allocation_pool` were kept as attributes, and limited nothing.

**Fix.** `backup/limits.py` adds their addresses to `gateway_ip` and `allocation_pools`, and refuses a pool that it cannot read. Renaming the
column was not chosen: an export would lose the attribute, and a table may have both. Nor does the store read the other names, since a stored log would then
grant other addresses when replayed. So an agent's own rows must use the documented names.

**Test.** `test_gateways_and_pools_count_under_other_names` and the next, in `tests/backup/test_nothing_dropped.py`.

**Cost.** Such a backup has another id than before, so a store that has it needs `--replace-backup` to learn the gateways. A name that says nothing,
such as `dhcp_range`, still limits nothing.

## Two more spellings

**How it showed.** Columns called `gw_ip_address` and `ipv4_pool` still limited nothing. The change that mended it does not record who found them.

**Cause.** The patterns took `ip` or `address` after `gw`, but not both, and no IP version before `pool`.

**Fix.** They take those. The cost is as above.

**Test.** A case of `test_gateways_and_pools_count_under_other_names`. With the earlier patterns it fails, with no gateway and no pool.
