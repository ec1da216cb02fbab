# After the repair, a router and a running VM have the same public address

**Found by** an independent tester (a model), part: connectors. Open.

**How it shows.** The dump has a floating IP. Its owner releases it, and a new VM on the shared external network gets that address.
The cloud reads `complete`. The report says only that the address "passes from port A to port B". After step 9, neutron has it both as
the VM's fixed address and as the former owner's floating IP. The L3 agent puts it on that tenant's router, which answers for it and
forwards its traffic to the former owner's VM.

**Promise.** 5 and 1: no address is assigned twice, and nothing running is cut off.

**Cause.** `Addresses.give` moves the allocation away from the floating IP's own port, but the row in `floatingips` has its own copy of the address.
`_stop_forwarding` looks only for floating IPs that point *to* the port, never for one whose `floating_port_id` it is.

**Test.** tests/real/cloud/test_floating_address.py, which runs neutron's L3 agent.
