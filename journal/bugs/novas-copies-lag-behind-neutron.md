# nova's copies of ports were rewritten only where a change was noticed

**Found by** an independent tester (a model), as the common cause of four of the oracle's finds.

**Cause.** Each part of the repair had to tell the cache's writer which VMs it had changed. A copy that lagged in the dump, or whose network's MTU, DNS servers or routes had changed, was told by none.

**Fix.** Every copy is made anew from neutron's repaired rows, and the bookkeeping is deleted.

| Which to write | Outcome |
| --- | --- |
| All | Rejected. At about 1.5 kB each, 120,000 VMs would add 180 MB to one transaction, more than Group Replication takes |
| Those whose text differs | Rejected. nova's spelling differs between releases, so that is all of them |
| Those that would act otherwise: in a domain, in metadata or in a listing | Chosen. In the samples no unchanged VM is written |

**Cost.** The repair builds each VM's copy, where it used to parse only its addresses. That was not timed at full size.

**Test.** tests/openstack/test_network_cache.py.
