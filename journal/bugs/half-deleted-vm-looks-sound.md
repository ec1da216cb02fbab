# A VM whose deletion the loss cut short comes back as a sound, stopped VM

**Found by** [the oracle](../openstack-oracle.md), seed 5011, on 2026.2 under OVN, in its first two runs. Fixed.

**How it showed.** The VM was `SHUTOFF`, not locked, and the report only said that its state was corrected. Its owner's start failed with `DiskNotFound`.

**Cause.** nova-compute erases a VM's folder before it undefines the domain, and the loss came between the two. The agent reported a stopped domain without looking for its folder.
No data is lost that its owner had not deleted. But the VM keeps its quota and its addresses, and nobody is told.

**Fix.** While nova is held, the agent lists the stopped VMs whose folder has gone, and the repair locks each and says why. It does not mark one deleted, since a file system that is not mounted looks the same.
The oracle no longer starts such a VM, if its own call was that deletion and the repair has locked it for that.

**Tests.** tests/machines/test_unseen.py and tests/openstack/test_resizes_under_way.py, and real libvirt in tests/real/machines/test_shared_folders.py. No run on real nova has reached the case since the fix.
