# Paging back through the audit log stands still

**Found by** an independent tester (a model). Fixed.

**How it showed.** A hand-back ends all open reservations at one log index, with a record for each. If those fill a page, the `--until` that `audit`
advises gives the same page again, for ever. The test has pages of 4, and the default is 100. A higher `--limit` gets past it.

**The promise.** The command's own advice: "For earlier records, raise --limit or add --until N".

**Cause.** `audit` in `cli/overview.py` advises the index of the page's first record, which `--until` includes. A page may end within an index.

**Fix.** With `--until`, a page has every record of that index and at least one earlier.

**Cost.** Such a page can be longer than its limit.

**Tests.** tests/ledger/test_audit.py, tests/outsider/test_audit_pages_stand_still.py.
