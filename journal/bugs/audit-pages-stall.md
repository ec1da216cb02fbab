# `audit --until` cannot get through an entry with many records

**Found by** reading. Fixed.

**How it showed.** One log entry had more records than `--limit`. The advised `--until` gave the same page again, and one less skipped the rest of that entry's records.

**Cause.** A page ends within an entry, but `--until` names only the entry.

**Fix.** With `--until`, a page has every record of that entry and at least one earlier.

**Test.** tests/ledger/test_audit.py. It was not run on real processes.

**Cost.** Such a page can be longer than its limit.
