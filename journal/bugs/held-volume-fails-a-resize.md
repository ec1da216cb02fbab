# After the repair, a resize switches off a VM that has a transferred volume

**Found by** an independent tester (a model), whose part was the connectors and the OpenStack repair.

**How it shows.** After the dump, a volume is transferred to another project, which attaches it. The repair [puts it in `maintenance`](repair-undoes-transfer.md), and leaves the VM unlocked.
Its owner asks for a resize, and nova accepts. It stops the guest, and only then asks cinder for a new attachment: "status must be available or downloading to reserve, but the current
status is maintenance". The VM is left off, in `ERROR`. A hard reboot starts it again. By reading, a cold migration does the same.

**Promise.** docs/openstack.md: a VM is locked if it is not restored exactly. The page says that this one is not locked, but neither it nor the report warns against a resize.

**Cause.** `Volumes.repair` holds a volume for `_why_unfit` with no doubt about the VMs that have it. A `Doubt.LEFTOVER` would lock them.

**Fix.** Whatever puts a volume in `maintenance`, each VM that has it is locked, though not in `ERROR`, and the report names the volume. The repair that frees the volume lifts the lock.
The same gap was there for a volume whose storage is silent, and for one on a skipped hypervisor.

**Cost.** Those VMs' owners cannot reboot or change them meanwhile. On a skipped hypervisor that lasts until it has an agent.
Leaving such a volume `in-use` would spare them, but its owner could then detach it and give it to a second VM while an unseen one has it.

**Test.** tests/real/cloud/test_second_thoughts.py, `taker-later`. It passes for a transfer before the dump.
tests/openstack/test_later_actions.py has all three causes, on a sample dump.
