# An export's work grows with rows times attributes' names

**Found by** an independent tester (a model): `clients/export_grows_with_label_names`. Fixed.

**How it showed.** Each of 8,000 VMs had an attribute that no other had. An export of 2 MB took 41 s, and 750 MiB more in the replica. With one name for all it took 1 s.

**Cause.** `_extras` in replica/store/archive.py makes a column of each name, with a cell for every row.

**Fix.** A table is cut into shorter slices until none has over 128 cells for each value. A slice's missing columns are written as runs of commas. The other formats skip a batch's empty columns.

Packing rare attributes into one column was not chosen. Programs read attributes by their columns, and so does OpenStack's repair, for which a rare one such as `rescued` matters.

**Cost.** The CSV still has a comma for each row and name, as its format demands.

**Test.** tests/export/test_open_faults.py.
