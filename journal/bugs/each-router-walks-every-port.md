# Reading OVN's copy takes routers times ports

**Found by** a profile of [the whole recovery](../whole-recovery.md) at Larkspur's size.

**How it shows.** With 680 routers and 305,000 ports, one line took 28 s of the repair, and `verify` runs it again. It grows with the square of the cloud.

**Cause.** For each router, `peers.keys() - ports.keys()`. A difference of two dictionaries' keys walks the right one, however small the left.

**Fix.** It looks up each of the router's own ports.

**Test.** tests/openstack/test_many_routers.py counts the walks.
