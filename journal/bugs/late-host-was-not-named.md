# A host that returned after the repair was neither held nor named

**Found by** an independent tester (a model), on a schema of its own. Fixed.

**How it showed.** A dark host answered while the operator restored the dump. The recovery ended with nothing to decide. The database lacked a VM of that host, and its daemon, which had never been held, would have destroyed it.

**Cause.** The hand-back left hosts that were silent or held, and this one was neither. `recover` also took no earlier step once the repair existed.

**Fix.** The store notes who answers when provisioning closes. Any other host whose return is later than the comparison is left for later, named, and kept from the scheduler, even if it returns during the release.
`recover` holds such a host's daemons at any time before the release. With a map it writes the repair again if that has not been applied, unless this run wrote it, since the operator may be applying it just then.

**Not done.** OpenStack's repair is not written again for it, which would delay everybody by minutes. That host waits for a second repair.
A host that returned once the release had begun was named, but [not held](returning-host-is-not-held.md), until there were warrants.

**Two wrong maps** of the same tester passed every check: one released a whole pool, and one gave a new pool its network's address. Reading back now fails on a free address that nothing released, or that no port can have.

**Tests.** tests/handback/test_host_left_for_later.py, tests/maps/test_recover.py and tests/maps/test_kept_back.py.
