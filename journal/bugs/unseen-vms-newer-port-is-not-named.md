# nova lists an unseen VM without a newer port, and the report does not say so

**Found by** [the oracle](../openstack-oracle.md), seed 6003, on 2026.1 under OVN, with a dark host. Fixed.

**How it showed.** After the dump, a VM on the dark host had got a second port and a floating IP. nova listed the floating IP and not the port. report.json said that all of the VM was as dumped.

**Cause.** neutron gets both from OVN. nova's copy of an unseen VM's ports follows the addresses of the ports that it has, and gains no port, since only the domain tells a card's place.
Earlier seeds had one change or the other, and then the list was either the dump's or the true one.

**Fix.** The report names the port, and report.json has the list as `withheld`. The VM is locked, and a second repair adds the card.
We did not add the card from OVN alone. The port may have been on its way in or out, and nothing uses the copy of a locked VM.

**And then.** On the same seed, the second repair found that port in neutron, and so took it for one that nova had. It wrote no row of `virtual_interfaces`, and `verify` locked the VM.
A VM that an earlier repair has locked now gets that row for each card that nova's copy lacks.

**Tests.** tests/openstack/test_network_cache.py.
