# The data file of a running VM's disk on a file server is given to a second VM

**Found by** an independent tester (a model), part: recent fixes.

**How it shows.** A running VM's disk is a qcow2 file on a file server, whose `data_file` is a volume. No attachment of that volume is reported, and the cloud
reads `complete`. If storage does not see the client, the store grants the volume. QEMU's lock then stops the create only where both VMs share locks.
Where they do not, as with `nolock`, the answer is `created` and two running VMs write to it. Once the first VM is switched off, the volume is held.

**Promise.** 5: every attachment appears in a `complete` scope, and no single-attach volume is given out twice.

**Cause.** `overlays.other_names` reads only local headers. `overlays.bases` reads those on a file server, but only of disks that are not open, since libvirt
lists an open disk's bases. libvirt 9 does not list its data file. This is what remains of [an earlier bug](bug-disks-by-other-names.md).

**Test.** tests/real/machines/test_running_data_file.py. With the VM switched off, the request is refused.
