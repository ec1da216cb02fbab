# After the repair, a flavor's CPU topology outlasts a resize

**Found by** an independent tester (a model), whose part was the newest fixes of the OpenStack repair.

**How it shows.** A VM's flavor has two vCPUs and `hw:cpu_max_sockets=1`. The VM is newer than the dump, or was unshelved before it and has not changed.
After the repair it is resized to a flavor with two sockets of one core and two threads. It gets two cores and one thread instead. It is not locked.

**Promise.** [The fix that writes topologies](newer-vm-loses-its-topology.md): "A topology that the flavor gives is not written, since nova prefers the image's after a resize."

**Cause.** `instances.shape_of` knew `hw:cpu_sockets`, `hw:cpu_cores` and `hw:cpu_threads`, but not the limits `hw:cpu_max_…`, so it wrote the topology as the image's.
`Servers._correct` also did so for an unshelved VM, whose domain names its snapshot and so passes for a rebuilt one.

**Fix.** `topology.py` works out what nova would choose from the flavor and the recorded image properties. The repair writes a topology only if the domain has another,
and never one beyond the flavor's limits, which nova would refuse to start. Its choice matched Zed's `get_best_cpu_topology` in all of 2,798 random cases that nova accepts.
Writing none for any flavor with a `hw:cpu_…` spec was not taken: it loses the topology of an image that overrules its flavor.

**Cost.** A copy of one of nova's rules. A VM whose flavor has since got limits that its topology exceeds takes the flavor's at its next hard reboot.

**Test.** tests/real/cloud/test_unchanged_hardware.py, `unshelved` and `newer`, and tests/openstack/test_hardware_that_stays.py.
