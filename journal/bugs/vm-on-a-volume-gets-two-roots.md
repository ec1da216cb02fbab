# A newer VM that boots from a volume and names an image gets a local root disk

**Found by** an independent tester (a model). Fixed.

**How it shows.** A VM is booted after the dump with both `imageRef` and a root volume. The repair maps `/dev/vda` twice: to a local image as the root, and to the volume with no boot index.
It is locked in `ERROR` for "which of its disks is the root", for which the manual has no remedy. Once it is unlocked, a hard reboot fails in libvirt.

**The promise.** docs/openstack.md: "Plain VMs with taps and RBD volumes are restored exactly".

**Cause.** In `repair/instances.py`, `root_disk` and `insert_root_device` take a domain that names an image for one with a local root. So do `is_bfv` and the allocation of disk space.

**Fix.** `instances.has_local_root` goes by the domain's disks, and the root's mapping, its bus, `is_bfv` and the allocation go by that. nova writes the image into the domain whenever `image_ref` is set, whatever the root is.

**Cost.** None. Such a VM is no longer locked, so the test that asked for the lock now asks for the right mapping.

**Tests.** tests/openstack/test_kinds_and_marks.py, and on real services tests/real/cloud/test_volumes_through_two_repairs.py.
