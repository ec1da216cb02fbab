# After the repair, a VM's SCSI volumes change places at its next start

**Found by** an independent tester (a model), whose part was the connectors and the OpenStack repair.

**How it shows.** A VM has `hw_scsi_model=virtio-scsi`, as Ceph's manual advises. After the dump it gets two volumes. It may itself be older or newer.
The repair adds both, and neither locks it nor warns. After a stop and start, or a hard reboot, each volume has the other's SCSI unit, for half of such VMs.
A guest that mounts by `/dev/sdb` or by path then uses the wrong disk. Volumes on the virtio bus keep their places.

**Promise.** Nothing live is changed without an operator's signature. docs/openstack.md: RBD volumes are restored exactly, with their device names.

**Cause.** nova numbers the units in the order of the rows in `block_device_mapping`, whatever their device names are. `Attachments.repair` inserts them in the
order of the volumes' UUIDs. They should go by the domain's units, which the agent does not report, or at least by device name.

**Fix.** Agents report each SCSI disk's `unit`, and the VM's rows exchange their ids to follow those (`order.order_volumes`). Device names would not do:
a new volume gets the first free name, but the last unit. With an older agent the dump's volumes come first, and then the others by name.
A gap in the units closes at the next start, as it does without a repair.

**Cost.** As for [the cards](repair-swaps-cards.md).

**Test.** tests/real/cloud/test_five_days.py, and tests/openstack/test_as_it_runs.py.
