# Under OVN, a newer subnet that no port uses is lost

**Found by** [the oracle](../openstack-oracle.md), seed 3029, on Zed. Open, but named.

**How it shows.** After the dump a tenant adds an IPv6 subnet, in which no port has an address at the loss. The repair does not restore it. No traffic rests on it, and no subnet pool gives out its range.

**Cause.** Zed's `DHCP_Options` name no network, so only a port's address ties a subnet to one. neutron gives the metadata port no IPv6 address until the subnet's first edit.

**Rejected.** [Guessing the network](unused-newer-subnet-stops-verify.md) could put the subnet in another project.

**What to do.** "Not recovered" names the subnet and its range. Have its owner create it again.

**Test.** tests/openstack/test_northbound.py, with an expected failure. It needs evidence that the northbound database lacks.
