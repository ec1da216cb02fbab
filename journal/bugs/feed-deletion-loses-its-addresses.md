# A deletion that is proven late loses its addresses in the feed

**Found by** an independent tester (a model).

**How it showed.** A deletion's proof waited for a dark host. History was trimmed past the VM's departure, but not past the
cursor. That cursor gave the change with its addresses, and later with none.

**Cause.** `Past.vm` reads the addresses from rows that ended with the departure, and trimming does not keep those.

**Open.** No fix has been tried. Either the rows stay while the feed can tell of the deletion, or the gap keeps the addresses.

**Test.** tests/ledger/test_what_a_deletion_tells.py has the expected failure, and its control.
