# Under OVN, a newer IPv6 subnet that no port uses stops `verify`

**Found by** [the oracle](../openstack-oracle.md), seed 3029. Open.

**How it shows.** `verify` refuses, with "DHCP of subnet ID: OVN has it, and neutron does not". The operator adds the subnet with `--mend`, or gives it up with `--accept`.

**Cause.** OVN's `DHCP_Options` name no network, and neutron gives the metadata port no IPv6 address until the subnet's first edit. So the same rows stand for that subnet on any network.

**Test.** An expected failure in tests/openstack/test_northbound.py.
