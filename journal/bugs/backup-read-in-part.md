# A part of a backup was dropped in silence, and its addresses were given out

Found by two independent testers (models), parts: clients and field.

## How it showed, and the fix

| Input | Cause | Now |
| --- | --- | --- |
| A dump without a table | A missing table read as empty, or its database as a stranger's | A database that has a schema version must have every table that is read. One with `compute_nodes` must have `instances`, and so on |
| A table that `--force` left unfinished | Only the dump's own last lines were checked | Rows that are announced by `LOCK TABLES` or `DISABLE KEYS` must be closed |
| A message before an INSERT | 0.4.0 refused most, but not "Starting…" or "Created…", which begin like SQL, nor one with no line end | No skipped text may contain a statement |
| A cell's dump missing | Nothing looked | Refused if nova_api maps VMs to it |
| Another file in the folder, or a dump beside `epoch.txt` | Dumps were sought only in a folder with no known file, and the rest got at most a note | The dump is read. Any file that would not be read is refused, but for a README, log or checksum |
| A killed conversion | It cleaned up only after an exception | A mark is on disk before the first table, and goes after the last is synced |
| A `spreadsheet` table named alone | The mark was sought only for a folder | Both marks are sought for every file |
| A row above the header | It needed two fields and the full width to count as a row | One word where the id belongs is enough |
| Padding, with a quoted line break | Padding was judged by physical lines | Quotes are masked first. A padded header decides, or else several rows |
| `Total` under `4.0` | Only digits were summed | Counts are read as elsewhere |
| An IPv6 pair with a netmask | Python refuses what neutron accepts | Read. A bad value names its table and port |

0.4.0 had already closed `dump_folder_skips_a_cell` and `stray_line_drops_insert` as written
(`test_a_dump_may_have_any_name`, `test_a_refusal_writes_nothing`), but not their neighbours: `.sql.zst`, and the messages above.
It had also closed the crashes on huge CSV files (`tests/backup/test_large.py`) and the refusals of ordinary dumps
(`test_a_warning_caught_in_the_file_changes_nothing`, `test_cells_may_share_a_name`).

## Tests

`tests/openstack/test_whole_dumps.py` and `tests/backup/test_nothing_dropped.py`.

## Wrong turn

The first rule for rows above the header refused the title `Title`. A single plain word with no delimiter is too narrow to be a
row of a wider table, so it passes again.

## Cost

Refused now, with the file or line: a folder with unrelated files, tables beside a dump, a one-word title padded with commas, and
any title over a single column but the table's name. A dump made with both `--skip-add-locks` and `--skip-disable-keys` cannot show an
unfinished table.
