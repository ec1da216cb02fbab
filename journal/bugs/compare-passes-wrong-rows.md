# `compare` passes three kinds of wrong row

**Found by** an independent tester (a model). Fixed.

**How it showed.** `compare` said "The database matches what runs" of each of these. The causes are in `queries/comparison.py`.

| The database has | Cause |
| --- | --- |
| The address of an unbuilt reservation on the port of another, running VM | `_ports_for` allows any port, also one that is known to be another VM's |
| Two rows for a VM, with different owners, where no machine shows the owner | `_unvouched` reads only the first row, and `_further_rows` only what a machine shows |
| Two rows for a subnet, one with a wider range | It compares the one row that `safer_subnet` makes of both |

**The promise.** docs/handback.md: reserved addresses, and values that no machine shows, must be as the store has them.

**Fix.** A reservation's address may not be on a port that a machine shows with another VM. Every row of a thing must have the values on record.
Rows for one host or subnet that differ are a doubt, unless the store's own backup says the same.

**Cost.** A database with such rows must be mended before the hand-back.

**Test.** tests/outsider/test_compare_passes_wrong_rows.py.
