# A shelved VM that the dump brings back takes a running VM's port away when it is deleted

**Found by** an independent tester (a model), whose part was the connectors and the OpenStack repair. Fixed.

**How it shows.** At the dump, a VM is shelved, and has a port that its owner made. Later the owner deletes it, and boots its successor on that port.
The repair gives the port to the successor. The shelved VM is back, unlocked and in no part of the report, so its owner deletes it again. nova then
unbinds the running successor's port, which is left with no device and no host.

**Promise.** Nothing live is detached without an operator's signature.

**Cause.** `Ports._unplug` and `repair_caches` correct nova's records only for `work.servers`, the VMs that an agent reports. The former owner's
`instance_info_caches` still lists the port with `preserve_on_delete`, and nova's `deallocate_for_instance` unbinds each such port without asking whose it is.
No host refreshes an offloaded VM's cache. For a volume, `Attachments._keep` locks the former owner.

By reading, a VM that "seems gone" has the same stale cache until its host has refreshed it, but it is locked.

**Fix.** The repair takes each port that has left a VM out of that VM's cache and `virtual_interfaces`, also if no agent reports the VM, and lists it under
"Corrected". If the port must stay as in the dump, as when reports of it disagree, the former owner is locked instead (`Ports._guard`).

**Cost.** One more pass over the dump's caches, only if such a VM exists. A database that an earlier version has repaired keeps the stale cache.

**Test.** tests/openstack/test_former_owners.py, and tests/real/cloud/test_between_repairs.py, the case of this name. It passes if the successor has only the address, on a new port.
