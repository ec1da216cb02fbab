# The report did not say that a held volume, and its newer snapshot, may be another project's

**Found by** [the oracle](../openstack-oracle.md), seed 3000. Fixed.

**How it showed.** A volume was transferred and got a snapshot. The repair held both and gave them to the former owner, who would have had them once an operator reset their state.

**Cause.** Only the heading for detached volumes spoke of owners.

**Fix.** The report names each such guess. **Cost.** A line for each. **Test.** tests/openstack/test_values_that_act.py.
