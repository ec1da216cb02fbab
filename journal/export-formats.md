# The export's formats

The store streams one exact archive, and the client derives every other format from it. So the store never holds a
database password or waits on somebody's PostgreSQL, and all formats show the same log position.

**Attributes are one JSON column in SQL.** As columns, users' attribute names would become identifiers: `Name` collides
with `name` in SQLite, and PostgreSQL cuts names at 63 bytes. As JSON they are only data, and the schema is fixed text.

**The script uses COPY's text format, not CSV.** There a value cannot hold a raw line end, so a name with `\.` on a line
of its own cannot end the data and go on as SQL or a psql command. The tests load such a name through psql.

**Two checks do not fit a unique index.** Whether a volume may have two attachments is in another table, so the flag is
copied. That an address is shared by all its holders or by none is an insert into a table with a CHECK, which runs
unchanged in SQLite and PostgreSQL.

**Nothing is replaced unless it is known to be ours.** A backup has the same file names as an export, and
`--out backup` is an easy slip. A folder needs the manifest and the same set of files, SQLite our application id, and a
script our first line. PostgreSQL tables are never dropped.

## Writing the archive in bounded memory

At ten times Larkspur a replica's machine used 17 GiB during an export. The writer built each table in Arrow, then all
of its CSV, because a tar member begins with its size and a CSV header names every attribute.

| Option | Verdict |
| --- | --- |
| A member for each slice, or no tar | Breaks programs that read the documented stream |
| Spool to a file | Not built. It would use the log's disk, and a full disk stops acknowledgements |
| Spool compressed frames in memory | Not built. It still grows with the table, and some readers stop after one frame |
| Go through the table twice: measure, then write | Chosen |

The first two-pass version was slower than the old writer: 13 CPU seconds against 9 to 11. Most of that was `take`,
because the census came in hash order and every cell was a cache miss, now paid twice. Sorting it by row number gave 5.
It also put a host's rows together, so the stream fell from 105 MB to 32 MB.

| On a busy 32-core machine | Before | After |
| --- | --- | --- |
| Larkspur: CPU seconds; memory added | 6.9 to 11; 1.5 GiB | 4.3 to 6; 0.4 GiB |
| Ten times: seconds; CPU seconds; memory added | 36; 119; 9.1 GiB | 17 to 18; 42 to 46; 1.1 GiB |

These are of the writer alone, forked from a restored snapshot. The last cell has the native census; with the old one
it was 30 s and 2.0 GiB. What still grows with the table is the census, 17 bytes a row and its working copies, and the
text of each slice's distinct attributes, which is kept between the passes so that Python sees it only once.

**Comparing with the old output found a wrong answer in it.** Rows were grouped by a sum of the hashes of their own
attributes and the backup's. No attributes hash to 0, and so did no row. A volume or VM that the backup lacked, and whose
agent could not see its project, could thus be given the project of the backup's last row. The same slip made
`from_backup` of a backup's own row depend on its neighbours. Now it always names the attributes, which is what it had
done throughout the Larkspur estate: there the old and new files hold the same lines.

## SQLite

An earlier profile put the time inside SQLite, and binding only text, fifty rows to a statement, gained nothing. It was
the binding after all. For 2.1 million addresses ([the code](../experiments/sqlite-loaders)):

| Inserting with | Seconds | CPU seconds |
| --- | --- | --- |
| `sqlite3`, one thread | 10.2 | 10.2 |
| `sqlite3`, eight processes | 3.7 | 27.9 |
| `sqlite3`, a batch as one JSON text, eight threads | 31.7 | 154 |
| Arrow's driver (ADBC), eight threads | 0.9 | 3.1 |

The driver is a further dependency, of about 20 MB. The whole conversion took 16.6 s before. Then:

- **7.2 s** with the driver writing the final file, and a *smaller* cache. SQLite sorts an index in runs of the cache's
  size, so with 256 MB its threads had nothing to do. With 16 MB the index of addresses took 1.4 s, not 2.5.
- **6.3 s** with a file for each batch, copied in by `INSERT ... SELECT *`.
- **4.5 s** once the CSV was cut into pieces by counting quotes, and parsed on every thread. Arrow's streaming reader
  parses on one. JSON Lines went from 5 to 7 s to 3.4 s with it, and the PostgreSQL script from 3 to 4 s to 1.6 s.

## PostgreSQL

Loading PostgreSQL 15 with default settings took 13.7 to 17.6 s before, and 10.5 to 13.9 s after: too noisy to claim a gain,
and over the target. The server's one backend is the limit, with 5.6 s for the COPY of addresses and 2.8 s for their
index. Several connections would be quicker, but would give up the single transaction. An UPDATE of 75,000 attachments
took 1.3 s; JIT was the first guess, and turning it off changed nothing. An index that it had to maintain now comes after it.

## Converting while it arrives

Every other format waited two seconds for the whole archive, wrote its 360 MB to `TMPDIR` and read them back. Now each
table is converted, loaded and indexed as it arrives. The manifest and the checksum come last, so nothing is committed
or renamed before the stream has ended. A thread takes the compressed stream as fast as it comes and keeps it in memory,
so the store still never waits on a database. `tarfile` only finds the members, since its mode for streams copies every
byte several times.

That left PostgreSQL's backend, whose CPU seconds we took statement by statement, on a busy machine:

| | Seconds |
| --- | --- |
| As it was | 8.1, of which the COPY of addresses 2.9, their index 1.8 and ANALYZE 1.1 |
| With `COPY ... FREEZE`, and more memory and workers for indexes | 6.3 |
| With a tenth of the sample for ANALYZE | About 1 less |
| Leaving `attributes` to a default in batches that have none | 15% off the COPY of addresses |
| Leaving out columns that are all null as well | Nothing more, so it is not done |

Sampling its wait events also showed it idle for 0.4 s, at the start of each table, so batches are now made ahead.

**Not built.** Binary COPY needs every address parsed by the client, and a second encoder beside the script's. Several
connections need committed staging tables, which a killed command would leave in somebody's database.

| `python -m benchmarks.bulk`, idle 32 cores, run alternately | Before, s | After, s |
| --- | --- | --- |
| CSV | 2.5, 2.1, 2.0 | 2.0, 2.2, 2.1 |
| Spreadsheet | 4.6, 4.1, 3.8 | 3.3, 3.4, 3.4 |
| JSON Lines | 5.0, 3.8, 4.2 | 4.0, 4.4, 3.9 |
| SQLite | 6.2, 5.9, 6.6 | 5.2, 5.3, 5.4 |
| PostgreSQL script | 3.4, 3.2, 3.8 | 3.0, 2.8, 2.8 |
| Into PostgreSQL 15, default settings | 14.5, 12.9, 12.4 | 9.6, 9.6, 9.8 |
| `report` | 3.9, 2.9, 3.2 | 2.9, 2.9, 2.7 |

Those were before the default for `attributes` and the batches made ahead, which took the load alone from 8.4 and 9.0 s
to 8.1 and 8.3 s on a busy machine. Yet with them the whole command took 11.0, 10.3 and 11.6 s on another idle machine,
with no run of the earlier code beside it. **So that load is not reliably under 10 s.**

## When an export is not replaced, and what its rows show

A folder is not replaced by an older state, by a store that has lost changes which the folder has, nor by another store that was
rebuilt with no backup, nor from another backup that the reports have yet to bear out (`poorer-export`). One of its VMs or subnets
in a report does that, and so does `rebuild --trust-backup`. A SQLite file
is not replaced while a `-wal` or `-journal` file lies beside it (`in-use`).

Where subnets overlap, an address is shown under the id that `get` answers with. An open provision's addresses and attachments
are `unknown`, with no source. Their scopes are then not `complete` in the export, although `get` may call them so.
A subnet's `gateway_ip` lists every gateway that any source has named for it, and `allocation_pools` what all that count allow.
