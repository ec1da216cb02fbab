# A new VM gets no reservation if `networks` names libvirt's network by its bridge

**Found by** an independent tester (a model), part: sources.

**How it showed.** With `networks = { virbr7 = NETWORK }` a provision answered `created` with 10.1.0.50, but libvirt's DHCP
server on that bridge, whose range is .100 to .110, had no entry for it.

**Cause.** `dhcp.reserve` and `leases.of` look only at cards whose source is a libvirt network (`Nic.leased`), and not at those
on such a network's bridge.

Shown by `test_a_new_vm_gets_its_promised_address_on_a_libvirt_network_named_by_its_bridge` in
tests/real/machines/test_plain_libvirt.py, which passes with `ROLLCALL_CONTROL=1`.

**Fix.** `leases.network_on` finds libvirt's network by its bridge. A new VM is plugged into that network, and so gets its reservation, and the leases
of cards on the bridge are read too.

**Cost.** One listing of libvirt's networks in each scan for each bridged card of a VM that is not nova's; not measured.
