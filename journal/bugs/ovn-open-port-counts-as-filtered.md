# An OVN port with no port security passes for filtered

**Found by** an independent tester (a model). Fixed.

**How it showed.** Its subnet read `complete`, and any address was given out.

**Cause.** Any binding counted as a filter unless neutron had marked it `unknown`.

**Fix.** Each entry of its port security must have an address. Where the schema is too old to show that, only nova's ports go by neutron's mark.

**Cost.** Such subnets need a registrar or a seal.

**Tests.** tests/machines/test_reach.py. The tester's script `ovn_open_port_counts_as_filtered` and its control pass.
