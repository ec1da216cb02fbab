# Reading a backup

The backup is parsed after the order to rebuild, so it is on the operator's clock. Larkspur's is 249 MB of CSV with 2.58
million rows. The aim was half a second on 32 cores. Figures are from a 32-core VM that was busy with other work, so
they are rough.

## Shape

Arrow parses; the rules for values stay in `model.tables` and run once per distinct value that could need them. For two
million addresses, a pattern recognises those that are certainly canonical already. A test enumerates every IPv6 shape
against `canonical_ip`, and a property test compares whole files with `make_row`.

Arrow's parser accepts broken quoting and reports no line numbers. So it only gets pieces whose quotes a regular
expression has shown to be regular. Each row carries its piece and record number, from which the `csv` module works out
a line on an error.

Each piece becomes one block, so a large file that is saved again in another way gets another id. Blocks were first cut by
rows, which kept the id, but needed the whole table in memory: see [ordering-before-the-backup.md](ordering-before-the-backup.md).

## The first version took 3.0 s

| Step | Wall time | What it showed |
| --- | --- | --- |
| 2 MiB pieces, 65,536-row blocks, 32 threads | 3.0 s | Each stage's wall time was 9 to 19 times its CPU time, but for parsing |
| Arrow's other allocators | 2.3 to 3.5 s | Wrong guess. System time was high, but the wait stayed |
| Typed scalars for every kernel | 2.7 s | py-spy had most samples on the import lock: to infer a Python value's type, Arrow tries `import dateutil` on every call (76 µs against 3 µs), and it is not installed. Real, but it only moved the queue |
| The same code on 1, 4, 8 and 32 threads | 3.8, 1.7, 2.0, 2.6 s | The time followed the voluntary context switches: 34,000 at 32 threads |
| 16 MiB pieces, 131,072-row blocks, 8 threads | 0.84 s | 7,900 switches |
| Fewer calls: null words and repeated headers spotted by the parser itself | 0.7 to 0.8 s | 3,800 to 7,600 switches; 8 to 32 threads differ little |
| The same with 12 threads, at a quieter moment | 0.47 to 0.59 s | Ten times the rows: 4.2 to 5.3 s, and 7.4 GiB at the peak with the mapped files |

Every call into Arrow gives up the interpreter lock, and on this VM waking a thread costs more than most kernels do. So
the cost is per call, not per row, and the reader uses large pieces and at most 12 threads. Processes would avoid the
lock, but the callers have threads, which rules out a fork, and a fresh interpreter needs 0.3 s to import Arrow. That
was not built.

## One parser

At first any irregular piece sent the whole file through the `csv` module. That was two parsers that had to agree, and
the second held the file several times over, so the files most in need of a clear message got a `MemoryError` under a
cap. Now every value comes from Arrow. Spaces after delimiters are removed by one pattern beforehand, and rows with
spare or missing trailing delimiters are evened out in Arrow's handler for invalid rows. `csv` streams over one piece,
only to find an error or the end of a record that spans a cut. The last piece is parsed first, since that is where a
cut-off file is wrong.

| File | Two parsers | One |
| --- | --- | --- |
| 188 MB, cut off in its last row | 8.0 s, 2,145 MiB | 0.8 to 1.4 s, 290 MiB |
| One field of 400 MB | 11.1 s, 4,309 MiB | 0.13 s, 110 MiB |
| The 188 MB whole | 0.73 s, 1,274 MiB | 0.86 to 1.06 s, 864 to 1,156 MiB |

These are single runs on a busy machine. A sound file pays for the one piece that is parsed alone.

That was not enough under `ulimit -v` of 2 GiB, where the sound file failed with "can't start new thread" while using
366 MiB. Arrow's allocator reserves 1 GiB of addresses, and each thread reserves more. Under such a limit the command now
uses the system's allocator and one thread for each GiB, and reads the 188 MB in 1.4 s.

## NULL

A database export writes NULL for nothing, and an id may be spelled NULL. Refusing every such file would stop a recovery
over one VM's name; always emptying it would detach ports from a VM. The costly mistakes are in references: a subnet
whose `racks` stayed `NULL` would reach no real rack. Those can be decided, by looking the id up in the table referred
to. Free text cannot, so it follows what the other columns prove about the backup, and a note says which way it went.
Only a word that is provably both an id and the empty value is refused.

## What was found by saving the samples in other ways

Of 179 variants of three tables, one kind was misread: a spreadsheet's `Total` row became a host, which would have been
waited for for ever. It is now dropped if it holds exactly the columns' sums. `4.0`, which data frames write, is now a
count. `1.28E+02` and `4.096` stay refused: the first may have lost digits, and the second is ambiguous.

The same check on the converted hosts and volumes after the change to one parser (125 variants) found no misreading.

For 0.7.0 it ran on backups, a roster, a map, each configuration, an `--accept` file and an estate. An estate's live table with the header `vm, host` or `Ram Mb` read those columns as empty, and is now refused.
An id that was rewritten as a number, such as `12.0`, passed without a word. It is still another id, since lost digits cannot be guessed, but it now gets a note.
Only the first 200 rows of each 8 MiB are screened for that, so that it costs a large backup next to nothing. One misreading stays: a `Total` row in an estate's live table is a VM on no host.

## What is accepted and refused, case by case

A missing file is an empty table, but a folder with none of them is an error. So is any file in it that would not be read, such as
`ips.xlsx` or `ips (2).csv`, except for a README, a log or a checksum. A folder holds tables or dumps, not both.
Rows may repeat or contradict each other, and then the safer counts: a volume is multi-attach, or an address may be given out,
only if every row says so. A roster is a hosts.csv under any name, but is refused if it gives a host two racks or kinds.

| If a row leaves out | It is taken from |
| --- | --- |
| A port's or attachment's `host` | Its VM's row. An attachment whose VM nothing places waits until every hypervisor has answered once |
| An address's `port` | Nothing, but the address waits for its own `host`, if that is an expected one |
| A subnet's `network` | Its ports. If they show none, it gives out no address that any other subnet names, and it and each subnet that overlaps it wait for one another's hosts |

| Part | Accepted |
| --- | --- |
| File | `.csv`, `.tsv` or `.txt`, in any letter case; a byte-order mark; LF, CRLF or CR |
| Fields | Commas, semicolons, tabs or `\|`; quotes; a space after every delimiter; trailing delimiters |
| Header | Any order, case, spacing or punctuation (`RAM (MB)`); a title or `sep=;` above it; repeats below |
| Rows | Blank rows; a data frame's unnamed first column; a last row `Total` with the sums |
| Values | `true`, `t`, `yes`, `y`, `1` and their opposites; `4`, `004`, `4.0`; any spelling of an IPv6 address; a CIDR with host bits |

These are refused: another encoding, a row with too few or too many fields, a broken quote, a line above the header that could be
a row, `4,096` or `4.096`, a mistyped gateway, a field over 65,536 characters, and the characters NUL, U+001E and U+001F. Ids are compared exactly, so `007` is not `7`.
Only spaces, and other characters that do not show, are dropped from around an id, and a note counts them. If your machines' ids really
have such spaces, add `--exact-ids`.

`\N` is an empty value. `NULL` is usually one too, but it stays text where it is a row's own id or refers to such a row.
In free text it is empty only if the backup seems to write empty values that way, and a note says how it was read. A backup
that uses `NULL` both as a reference and for empty values is refused: save it with empty fields.

**Gateways and pools** count under other names too. The addresses in a column of subnets.csv such as `gateway`, `gw` or `router` are added
to `gateway_ip`. Where a row has no `allocation_pools`, the ranges in `allocation_pool`, `pool`, `pool1` and the like take its place.
A pool is `FIRST-LAST` or one address. These are refused: any other spelling, such as `20-99`; a cell of only lone addresses in pairs, which
may mean ranges; and a pool that is split into `pool_start` and `pool_end`. A cell with only a name or `N/A` limits nothing,
except that `none` or `[]` in `allocation_pools` allows no address.

**Unfinished work is dropped,** so that what the lost controller meant to do is never replayed. That covers columns such as
`task_state`, `pending_*` and `evacuate_to`, and values such as `deleting` in a `status` column. The rows stay, and a note
counts what was dropped.

**From an export,** the `absent` rows and the columns that it adds are skipped, and ids, `NULL` and `\N` are taken as written. The
`spreadsheet` format is refused, because it alters text. A table with an export's columns, also as a roster, needs the export's manifest
beside it, and at least the rows which that counts. If you remove rows on purpose, correct the count. If the manifest is lost and you know the
tables to be whole, add `--unchecked`. No export is refused for a pool: neutron's JSON, a CIDR and
`10.0.0.20-99` are read, and a note counts the cells that cannot be, which allow few addresses or none. The tables of a SQL export may be saved as CSV, all seven and `manifest`, and their
`attributes` are then unpacked. `NULL` and `\N` are read there as in any saved file.

A backup of over 8 MiB is sent while it is read, and `status` calls it `being-read-…` meanwhile.
One that lists none of three or more connected agents is refused as foreign before anyone is fenced. Otherwise the reports must show
that its subnets and VMs are not here. When a backup is replaced, `roster confirm` has kept its hosts and `--roster` has not.
The generation is advanced if the new backup's is not below it.
