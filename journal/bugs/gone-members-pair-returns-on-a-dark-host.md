# A deleted VM's pair was admitted again on a host that had been silent

**Found by** [the oracle](../openstack-oracle.md), seed 234. Fixed.

**How it showed.** A VM with a pair for a range was deleted after the dump. The rest of its group ran on the silent host. After the second repair their ports admitted that range.

**Cause.** A port that seems gone leaves a group if a host shuts its pair out. A host that had been isolated was not asked, since it may be behind the dump.

**Fix.** It is asked too: no VM uses a gone port's pair. **Cost.** If the owner gave that port the pair between the repairs, it leaves the group all the same. The report says so.

**Test.** The last in tests/openstack/test_host_that_was_dark.py.
