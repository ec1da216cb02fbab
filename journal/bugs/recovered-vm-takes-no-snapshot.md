# No VM that the repair has added can have a snapshot taken, or be shelved

**Found by** an independent tester (a model), whose part was the connectors and the OpenStack repair.

**How it shows.** A VM that boots from an image is made after the dump, and the repair adds it. A request for a snapshot is accepted, and the image then vanishes.
A request to shelve it powers it off, fails, and leaves it `SHUTOFF`. nova-compute logs `NotImplementedError: Cannot load 'disk_format' in the base class`.
nova's backups take the same path. It holds for every such VM, running or stopped, and neither the report nor the manual says so. VMs that boot from a volume are not affected.

**Promise.** docs/openstack.md: plain VMs are restored exactly. It lists "most image properties" as lost, but not that a VM can never be saved again.

**Cause.** `instances._system_metadata` writes no `image_disk_format`, which libvirt's driver reads without asking whether it is set (`_create_snapshot_metadata`).
It only compares it with `ami`, so `raw` or `qcow2` would do. `image_container_format` and `image_min_disk` are missing too.

**Fix.** `instances.image_metadata` writes all three, also for a VM that was rebuilt. The format is `iso` if the root is a CD-ROM, and else `raw`.
A snapshot takes its format from the disk, not from this. A VM that an earlier version's repair added is not mended: give it `image_disk_format` in `instance_system_metadata`.

**Cost.** Three rows for each VM.

**Test.** tests/real/cloud/test_five_days.py, and tests/openstack/test_as_it_runs.py.
A VM that boots from an ISO is in tests/real/cloud/test_unchanged_hardware.py.
