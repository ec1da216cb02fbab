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
