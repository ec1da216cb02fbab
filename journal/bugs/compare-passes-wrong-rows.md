# `compare` passes three kinds of wrong row

**Found by** an independent tester (a model). Open.

**How it showed.** `compare` said "The database matches what runs" of each of these. The causes are in `queries/comparison.py`.

| The database has | Cause |
| --- | --- |
| The address of an unbuilt reservation on the port of another, running VM | `_ports_for` allows any port, also one that is known to be another VM's |
| Two rows for a VM, with different owners, where no machine shows the owner | `_unvouched` reads only the first row, and `_further_rows` only what a machine shows |
| Two rows for a subnet, one with a wider range | It compares the one row that `safer_subnet` makes of both |

**The promise.** docs/handback.md: reserved addresses, and values that no machine shows, must be as the store has them.

**Test.** tests/outsider/test_compare_passes_wrong_rows.py.
