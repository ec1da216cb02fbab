# A SQL export's tables pass for a backup, and lose gateways, pools and held volumes

**Found by** an independent tester (a model), part: the operator's tools and the clients.

**How it shows.** Export to PostgreSQL or SQLite, and later save the tables as CSV, as with `\copy rollcall.subnets TO subnets.csv CSV HEADER`.
`doctor --backup` reads `ok`, and `rebuild` takes them with no note. The new store then gives a VM the subnet's gateway, an address outside
its pools, and a volume that is `held_for` a shelved VM. The first store refused all three. It was seen with PostgreSQL 15 and with SQLite.

**The promise.** A gateway is never given out, and a backup is refused if part of it would not be read. The manual offers only the CSV export as
a backup, but does not warn of the others, and the spreadsheet format is refused for a smaller loss.

**Cause.** The SQL formats pack every further column into one JSON column, `attributes`. `strip_verdicts` in `backup/leftovers.py` knows such a
table for an export by its `state`, `reason` and `source`, but keeps that column as one opaque attribute. By the code, `backend_id`, `cidrs` and
`aliases` are lost likewise.

**Test.** `tests/outsider/test_sql_export_as_a_backup.py`. Unpacking the column, or refusing it, would both pass.

**Fix.** `unpack_json` in `backup/exported.py` gives such a table the columns of a CSV export. A cell that is no JSON object is refused.
`tests/backup/test_exported.py` compares every table with the CSV export's.

**Cost.** None for other backups. `NULL` and `\N` outside the JSON are read as in any saved file, so only the CSV export is exact.
