# A port that no firewall shows blocked the subnets of other networks

**Found by** [the oracle](../openstack-oracle.md), seed 3018. Fixed.

**How it showed.** After a dark host's return the cloud was not `complete` in 300 s, and the queue had nothing to decide.

**Cause.** A VM had moved since the dump, and was suspended. It might have run on the dark host, so the first repair left its port bound there, and neutron's agent then took the port's flows away on its true host.
That host said `needs_witness`, which blocked every subnet that no `dnsmasq` or `ovn` agent describes. The external subnet has no DHCP, so it was blocked, though the port was known to be on another network.
Any stopped VM whose port has no flows did the same. We had guessed at folders that nova left behind, which was wrong.

**Fix.** The host names those ports' networks in `unwitnessed`, and only their subnets wait. The queue has an item for them, `needs-witness`. A neutron port never changes its network, so it can have gained no address elsewhere.

The doubt stays wide wherever the match could be wrong: for a card whose port or network is not known, for an agent that names no networks, and where the port's or the subnet's network is not called by a UUID, since a backup may have its own names.

The store judges subnets in groups that are alike in all but their rows, which had kept us from this. Only two of those groups' users ask about witnesses. The search for an open subnet now hopes unless the doubt is for any network,
and then checks each subnet as before. The cloud's verdict walks the subnets that no agent lists, and only while some host has such a port.

**Rejected.** Having the first repair bind the port to the host of the stopped domain. That would cut off a copy that runs on the dark one.

**Tests.** tests/machines/test_unseen.py.
