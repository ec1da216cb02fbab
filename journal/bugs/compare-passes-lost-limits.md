# `compare` passed a database that would give out held addresses

**Found by** a reading of the code, and by a test that changes each cell of an export in turn. Fixed.

**How it showed.** "The database matches what runs", although it had lost a subnet's `kept_back`, had other racks for a subnet, called a reserved address shared, or had no port for a live port's unseen address.

**Cause.** No machine shows these values, and they were not compared with the store's record.

**Fix.** Each is now a finding. Of `kept_back`, only the backup's counts: a registrar's was never in the database.

**Cost.** A change to one of them that is meant needs `--accept`.

**Tests.** tests/handback/test_compare_any_change.py and test_compare.py.
