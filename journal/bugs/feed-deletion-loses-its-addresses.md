# A deletion that is proven late loses its addresses in the feed

**Found by** an independent tester (a model).

**How it showed.** A deletion's proof waited for a dark host. History was trimmed past the VM's departure, but not past the
cursor. That cursor gave the change with its addresses, and later with none.

**Cause.** `Past.vm` reads the addresses from rows that ended with the departure, and trimming does not keep those.

**Fix.** Just before a port's or an address's rows are trimmed, the gap of their VM takes a copy of its addresses.

Two other ways were not built. Keeping the rows would let one dark host undo the bound on history. Copying at each departure would add Python for every VM to the step that retires a site.

**Cost.** Each replica looks up the VMs of the 600 rows in a slice. A gap that outlasts its rows holds its addresses.

**Test.** tests/ledger/test_what_a_deletion_tells.py.
