# After the repair, a flavor's CPU topology outlasts a resize

**Found by** an independent tester (a model), whose part was the newest fixes of the OpenStack repair. Open.

**How it shows.** A VM's flavor has two vCPUs and `hw:cpu_max_sockets=1`. The VM is newer than the dump, or was unshelved before it and has not changed.
After the repair it is resized to a flavor with two sockets of one core and two threads. It gets two cores and one thread instead. It is not locked.

**Promise.** [The fix that writes topologies](bug-newer-vm-loses-its-topology.md): "A topology that the flavor gives is not written, since nova prefers the image's after a resize."

**Cause.** `instances.shape_of` knows `hw:cpu_sockets`, `hw:cpu_cores` and `hw:cpu_threads`, but not the limits `hw:cpu_max_…`, so it writes the topology as the image's.
`Servers._correct` also does so for an unshelved VM, whose domain names its snapshot and so passes for a rebuilt one.

**What to do.** Remove the VM's `hw_cpu_…` properties from `instance_system_metadata` and from its request spec.

**Test.** tests/real/cloud/test_unchanged_hardware.py, `unshelved` and `newer`. The twin, `steady`, passes.
