# A misspelt `kept_back` kept nothing back

**Found by** an independent tester (a model): `clients/kept_back_misspelt_is_given_out`. Fixed.

**How it showed.** With commas, spaces round a dash, a short end or the header `Kept Back`, its addresses were given out.

**Cause.** The reader did not check that column, and the store takes a word that it cannot read for no address.

**Fix.** The reader respells what has one meaning, and refuses the rest.

**Tests.** tests/backup/test_limits_are_kept.py.

**Cost.** Such a backup must be corrected. An export may be the only backup, so there an unreadable cell closes its subnet, with a note.
