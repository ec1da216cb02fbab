# Of two ports of one VM with one MAC, one read `absent`

**Found by** an independent tester (a model), part: machines.

**How it showed.** neutron allows one MAC on two networks. One port and its address read `absent`, and the other pair `unknown`.

**Cause.** `plug_of` took the first switch port with the VM's id and the MAC, even if a later one had the card's own device name.

**Fix.** The device's name comes first, then its `qvo` twin. The MAC decides only if no other card of the VM has it.

**Test.** `test_two_ports_of_one_vm_may_have_one_mac` in tests/machines/test_unread.py.

**Cost.** Nothing.
