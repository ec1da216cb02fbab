# The report did not name the ports of a VM that stayed as in the dump

**Found by** [the oracle](../openstack-oracle.md), seed 222. Fixed by reading; the seed was not run again.

**Cause.** Only unreported ports were listed as unconfirmed. A VM that may run elsewhere is locked and left alone, and so are its reported ports.

**Fix.** The report lists those too.

**Test.** tests/openstack/test_values_that_act.py.
