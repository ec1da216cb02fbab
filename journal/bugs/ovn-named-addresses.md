# Addresses that OVN's settings name are given out

**Found by** an independent tester (a model). Fixed.

**How it showed.** Those in `port_security`, a forwarding group, a health check and `arp_proxy` all went to new VMs.

**Cause.** The source followed a list of the columns that were known to matter.

**Fix.** It reads the server's schema, and follows every table and column but those [known to be harmless](../list-what-is-harmless.md). Whatever a switch, its ports or
its routers lead to is kept back there. A table that nothing refers to counts for every switch.

**Cost.** A load balancer's backends and a NAT rule's inner address are kept back too, and so is an allowed pair that is a part of its subnet. Reading a switch takes
longer, which was not measured.

**Tests.** tests/real/machines/test_odd_layouts.py. The tester's script `ovn_named_addresses_given_out` and its control pass.
