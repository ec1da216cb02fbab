# A network that only an unseen VM used could be deleted, which freed its segment

**Found by** an independent tester (a model), as a lead. Fixed.

**How it showed.** A silent host has a newer VM on a network without DHCP. The repaired network had no port, so its owner could delete it. The next network would get that segment, the only free one.

**Cause.** Stand-in ports came only from DHCP's entries.

**Fix.** While a host is unseen, each network with a subnet that lacks DHCP gets a stand-in port with no address. Under OVN the real port is known.

**Cost.** Such a network can be deleted only after the second repair, or after that port.

**Test.** In tests/openstack/test_values_that_act.py. It reads the SQL and the report, with no OpenStack running.
