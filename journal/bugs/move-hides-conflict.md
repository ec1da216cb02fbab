# A migration hid a double assignment

**Found by** an independent tester (a model), part: ledger.

**How it showed.** Two VMs had one address and one volume. While one of them was between hosts, both read `live`, in complete scopes.
And when a VM was `migrating-out` on one host alone, a second host's rows for its port, address and attachment read `live` too.

**Cause.** A conflict was looked for only among current rows, so the holder in flight dropped out. In the second case the part inherited
its VM's "half a migration" in place of its own conflict, and that reason is dropped once every host has answered.

**Fix.** A traveller that had the address or volume until it left, and has not settled, is a second holder: the thing reads `moving`.
Half a migration no longer explains two rows, which read `conflict` until the VM's other side shows.

"Had it until it left" means that the row ended no earlier than the last roll call before the departure. Counting every row that went along would
have made an address `moving` whenever some former owner migrates, since a source with no causes never says `detached`.

**Test.** `tests/ledger/test_parts_in_flight.py`: the second holder, what a VM gave up, and the lone side.

**Cost.** A destination that plugs a port before it defines the VM shows a passing conflict, where it showed `live`.
