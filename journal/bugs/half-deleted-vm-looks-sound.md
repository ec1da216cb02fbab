# A VM whose deletion the loss cut short comes back as a sound, stopped VM

**Open.** Found by [the oracle](../openstack-oracle.md), seed 5011, on 2026.2 under OVN, in both of its runs.

**How it showed.** The VM was `SHUTOFF`, not locked, and the report only said that its state was corrected. Its owner's start failed with `DiskNotFound`.

**Cause.** nova-compute erases a VM's folder before it undefines the domain, and the loss came between the two. The agent reports a stopped domain without looking for its folder.
No data is lost that its owner had not deleted. But the VM keeps its quota and its addresses, and nobody is told.

It has no test.
