# An export's work grows with rows times attributes' names

**Found by** an independent tester (a model): `clients/export_grows_with_label_names`. Open. No fix has been tried.

**How it showed.** Each of 8,000 VMs had an attribute that no other had. An export of 2 MB took 41 s, and 750 MiB more in the replica. With one name for all it took 1 s.

**Cause.** `_extras` in replica/store/archive.py makes a column of each name, with a cell for every row.

**A fix to try.** Send rare attributes in one column.

**Test.** tests/export/test_open_faults.py, expected to fail.
