# After the repair, a VM that was resized away from a NUMA flavor cannot start again

**Found by** an independent tester (a model), whose part was the connectors and the OpenStack repair. Open.

**How it shows.** A VM has two vCPUs and a flavor with `hw:numa_nodes=1`. After the dump, its owner resizes it to a plain flavor with one vCPU. The repair corrects its sizes,
and leaves it unlocked, with no warning. A hard reboot then stops the guest and leaves it in `ERROR`, with no domain: "Number of CPUs in <numa> exceeds the <vcpu> count".
By reading, pinned cores and huge pages do the same, and a VM that has grown starts with its former memory.

**Promise.** docs/openstack.md: the repair corrects flavors, restores plain VMs exactly, and locks a VM whose record is not whole.

**Cause.** `Servers._correct` replaces the flavor in `instance_extra` and in the request, but leaves `numa_topology` in both. nova builds the domain from that.
`_check_features` looks only at what the domain has now, and not at what it has lost. By reading, `pci_requests` stays too.

**Test.** tests/real/cloud/test_second_thoughts.py, `numa-later`. It passes for a resize before the dump.
