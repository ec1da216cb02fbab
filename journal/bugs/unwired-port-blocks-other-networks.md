# A port that no firewall shows kept the cloud from being complete, with an empty queue

**Found by** [the oracle](../openstack-oracle.md), seed 3018. The queue now names it. The needless doubt is open.

**How it showed.** After a dark host's return the cloud was not `complete` in 300 s, and the queue had nothing to decide.

**Cause.** A VM had moved since the dump, and was suspended. It might have run on the dark host, so the first repair left its port bound there, and neutron's agent then took the port's flows away on its true host.
That host said `needs_witness`, which blocks every subnet that no `dnsmasq` or `ovn` agent describes. The external subnet has no DHCP, so it was blocked. No item of the queue stood for that doubt.
Any stopped VM whose port has no flows does the same. We had guessed at folders that nova left behind, which was wrong.

**Fix.** The queue has an item, `needs-witness`, with the ports, the subnets and what clears it.

**Still open.** The port's network was known, and was not the external one, so the doubt was needless. It costs time, and gives no wrong answer. A second repair binds the port to its true host.

**Not done.** The agent could name those ports' networks, as it does in `unfiltered`. But the store judges subnets in groups that are alike in all but their network, so each user of those groups would have to change.
A mistake there would give out an address that is taken. Nor can the first repair bind the port to the host of the stopped domain: that would cut off a copy that runs on the dark one.

**Cost.** None.

**Tests.** tests/machines/test_unseen.py, which also has the expected failure.
