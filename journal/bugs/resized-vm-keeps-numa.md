# After the repair, a VM that was resized away from a NUMA flavor cannot start again

**Found by** an independent tester (a model), whose part was the connectors and the OpenStack repair.

**How it shows.** A VM has two vCPUs and a flavor with `hw:numa_nodes=1`. After the dump, its owner resizes it to a plain flavor with one vCPU. The repair corrects its sizes,
and leaves it unlocked, with no warning. A hard reboot then stops the guest and leaves it in `ERROR`, with no domain: "Number of CPUs in <numa> exceeds the <vcpu> count".
By reading, pinned cores and huge pages do the same, and a VM that has grown starts with its former memory.

**Promise.** docs/openstack.md: the repair corrects flavors, restores plain VMs exactly, and locks a VM whose record is not whole.

**Cause.** `Servers._correct` replaces the flavor in `instance_extra` and in the request, but leaves `numa_topology` in both. nova builds the domain from that.
`_check_features` looks only at what the domain has now, and not at what it has lost. By reading, `pci_requests` stays too.

**Fix.** The repair reads `instance_extra` (`resizes.py`). If the record has a NUMA topology and the domain has none, both copies are cleared. Pinned cores and huge pages are part of it.
A resized VM is locked if its record keeps anything else of its former flavor: PCI devices, persistent memory, or a topology that an agent of 0.3.0 cannot disprove.
Freeing the devices was not tried, since the lab has none.

Two resizes were not seen at all, and now are: from a deleted flavor to one of the same sizes, and from a NUMA flavor to a plain one of the same name and sizes.

**Cost.** The repair reads one more table, with a row for each VM, and refuses a dump that lacks it. The time was not measured.

**Test.** tests/real/cloud/test_second_thoughts.py, `numa-later`. It passes for a resize before the dump.
tests/openstack/test_later_actions.py has the other cases, on a sample dump.
