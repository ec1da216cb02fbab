# A rule made between two repairs acts on a member that the first one kept

**Open.** Under Open vSwitch, with a dark host.

**Found by** the [simulation of random tenants](../security-groups.md), on seeds beyond its test's. 4 of 1,500 second repairs admitted traffic that the lost
database, with all that tenants added since, would not have.

**Cause,** in the two seeds that were read. The first repair kept a port in a group that it may have left since the dump. A tenant then made a rule
that involves that group, so the rule acts on that port too. Of the other two, one has passed since a later fix, and one was not read.

**Test.** The expected failures of tests/openstack/test_random_groups.py.
