# A reserved VM's address is exported with no port, and the next incident gives it out again

**Fixed.** One address was given to two VMs.

**Found by** an independent tester (a model), with the runbook on real libvirt.

**How it shows.**

1. A script builds a reserved VM with the answer's UUID and MAC, on a card with no address filter. The request is `created`.
2. The hand-back's export has `back-v4,10.2.0.162,,,,reserved`, with no port. The database is reloaded from it, and `compare` finds nothing.
3. In the next incident, step 8's `release --all` frees the address, and `provision` gives it to another customer. The first VM still runs,
   and a repeat of its request still names that address.

An older VM's unseen address outlasts the same steps, since its row names its port.

**Cause.** Only the reservation ties the address to the card, and the return to standby ends that.

**Fix.** An export gives such an address the port that may have it: the card with the answer's id or MAC, or else the VM's first on that network.
The next rebuild then keeps it like any other unseen address.

**Test.** `test_its_address_is_not_released_in_the_next_incident` in `tests/ledger/test_reserved_on_plain_libvirt.py`.
