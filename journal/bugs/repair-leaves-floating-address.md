# After the repair, a router and a running VM have the same public address

**Found by** an independent tester (a model), part: connectors.

**How it shows.** The dump has a floating IP. Its owner releases it, and a new VM on the shared external network gets that address.
The cloud reads `complete`. The report says only that the address "passes from port A to port B". After step 9, neutron has it both as
the VM's fixed address and as the former owner's floating IP. The L3 agent puts it on that tenant's router, which answers for it and
forwards its traffic to the former owner's VM.

**Promise.** 5 and 1: no address is assigned twice, and nothing running is cut off.

**Cause.** `Addresses.give` moves the allocation away from the floating IP's own port, but the row in `floatingips` has its own copy of the address.
`_stop_forwarding` looks only for floating IPs that point *to* the port, never for one whose `floating_port_id` it is.

**Fix.** A floating IP whose own port loses the address is removed, with a line in the report. Its port stays, with no address. Dissociating it
would leave its former owner free to associate it again. If the guest's claim is too weak to move the address, as with nova's metadata alone,
the floating IP stays, and the repair is refused until the operator says that the L3 agents are kept stopped (`--isolated @unrestored`).

A silent host's guest makes no claim at all. So the same refusal covers a floating IP that the dump puts on a router and that no router has now, while
a hypervisor is unseen or DHCP gives the address to a guest. One that the dump has on no router is left, since the agent does not act on it.

**Tests.** tests/real/cloud/test_floating_address.py, which runs neutron's L3 agent, `test_sql.py` for both outcomes, and tests/openstack/test_routers.py for the silent host.

**Cost.** None beyond that refusal.
