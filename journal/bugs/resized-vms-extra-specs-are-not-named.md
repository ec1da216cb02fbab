# The report did not say that a resized VM had lost its extra specs

**Found by** [the oracle](../openstack-oracle.md), seed 3036. Fixed.

**Cause.** Up to 2025.1 a domain names no extra specs, so those of a flavor that is newer than the dump are lost. The report said so only of a newer VM.

**Fix.** It names a resized one too. **Cost.** None. **Test.** tests/openstack/test_values_that_act.py.
