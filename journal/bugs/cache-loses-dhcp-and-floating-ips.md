# After the repair, nova lists no floating IP, and tells a guest not to use DHCP

**Found by** [the oracle](../openstack-oracle.md), seed 101, and by reading nova for the rest. Fixed.

**How it showed.** `openstack server list` lacked the floating IP of each VM that was new or had moved, and showed a moved one on its former VM.
The same VMs' copy of their subnets had no DHCP, DNS servers or routes. nova writes a guest's `network_data.json` from that, so it named a static address with no DNS server.

**Cause.** The repair wrote into `instance_info_caches` only what a domain is built from. Zed heals that copy within minutes, and releases since 2025.1 do not.

**Fix.** The repair keeps each subnet's settings as it corrects them, and writes those. A VM's copy is also written anew if its floating IPs differ from the dump's.

**Tests.** tests/openstack/test_network_cache.py. The oracle now compares whether each guest is told to use DHCP. No guest with an operating system has read it.
