# The address of a card that is added to a VM which Rollcall created reads absent

**Found by** an independent tester (a model), part: sources.

**How it showed.** A card was attached to such a VM, on a libvirt network that reserves 10.1.0.77 for its MAC. That address read
`absent`. For any other guest it is held.

**Cause.** `watch._read` and `Describer._learn` read leases, reservations and ARP entries only if the manager is `none`, and here
it is `rollcall`.

Shown by `test_the_address_of_a_card_added_to_a_created_vm_is_not_free` in tests/real/machines/test_plain_libvirt.py, which
passes with `ROLLCALL_CONTROL=1`.

**Fix.** Leases, reservations and ARP entries are read for every VM that is not nova's.

**Cost.** A few more libvirt calls in each scan; not measured.
