# A cloud's first QoS policy, made after the dump, is lost

**Found by** reading the repair's columns. Open for QoS.

**How it shows.** The repair is written with no refusal, and neutron starts without the policy. The report says only that any first use is lost.

**Cause.** A feature that no agent reads counts as different only if the dump has a row of it. Else every repair would be refused.

**Fixed for ports' own DHCP options.** The `dnsmasq` source says `port_options` if it serves any, and the repair then keeps that host's agent stopped. They are not restored.
A newer trunk was already noticed, by its bridge and its subports. Under OVN neither options nor QoS are read, but every repair there needs a comparison by hand.

**What would end it.** Agents would report Open vSwitch's queues, policing rates, meters and DSCP flows. nova sets some of those for a flavor's `quota:vif_…`, so
the rule needs a lab with neutron's QoS extension to tell the two apart. Local IPs, conntrack helpers and NDP proxies have the same gap.

**Tests.** In tests/openstack/test_unread.py, `test_so_does_a_qos_policy_that_is_newer_than_the_dump` is expected to fail. The test before it, and
tests/machines/test_dhcp_options.py, have the DHCP options.
