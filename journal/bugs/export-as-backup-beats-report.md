# With an export as the backup, its old attributes replaced or joined an agent's

Found by an independent tester (a model), whose part was the clients.

**How it showed.** The next export had the backup's `attribute_source`, and not the agent's `source`. Rows that were now
reported without `witness` or `leftover` had them again. `from_backup` named `state` where the column was `attribute_state`.

**Cause.** `readings.filled` took every attribute that the report lacked, by its raw name. But an export renames some, and for a
mark the lack is the agent's word.

**Fix.** Names are compared, and listed, as an export spells them. Marks are never filled into an agent's row. Rows that only
the backup has keep them. Mending the backup's reader instead would have missed stores that have loaded such a backup already.

**Tests.** The first four in `tests/export/test_truthful.py`.

**Cost.** The marks are a list in `readings.py`, which a source with a new mark must join.
