# A subnet pool gave a routed prefix to two projects

**Found by** an independent tester (a model). Fixed.

**How it showed.** A project took a subnet from a shared pool after the dump. After the hand-back another project got the same prefix.

**Cause.** neutron counts a pool's used prefixes by `subnets.subnetpool_id`, which no machine shows.

**Fix.** repair/subnet_pools.py moves each newer subnet's range into a pool that no project sees. Around a guest's address that is in no known subnet, it moves the largest range that the pool gives. Without OVN, it moves all free prefixes while a host is unseen. Each repair works these out anew.

**What lost.** Naming the pool in the subnet. A project may choose the same range by hand, and the guess would put its network in the pool's address scope, which changes routing and NAT.

**Cost.** A newer subnet is outside its pool and scope until an operator onboards it. Onboarding was tested in SQL, and not through neutron.

**Test.** tests/real/machines/test_verify_both_ways.py.

**Rerun.** The tester's script and its control are right on real services. To save time, several scripts' stories shared a cloud.
