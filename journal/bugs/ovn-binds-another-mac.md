# Under OVN, a new VM's port was bound to another MAC than its card's

**Found by** reading the code, when a reservation had to tell its caller the MAC. It was not tried on OVN.

**How it shows.** OVN delivers frames by the MAC in the logical port's `addresses`, so none would reach the new VM. 0.4.0 has it too.

**Cause.** Two functions made the MAC. The create took the last digits of the port's id, and the `ovn` source a hash of it.

**Fix.** Both call `ids.mac_for`, which gives a derived port the MAC that its card always had.

**Test.** `test_a_card_has_the_mac_that_ovn_binds_to_its_port`, in tests/ledger/test_several_parts.py.
