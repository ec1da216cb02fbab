# The data file of a running VM's disk on a file server is given to a second VM

**Found by** an independent tester (a model), part: recent fixes.

**How it shows.** A running VM's disk is a qcow2 file on a file server, whose `data_file` is a volume. No attachment of that volume is reported, and the cloud
reads `complete`. If storage does not see the client, the store grants the volume. QEMU's lock then stops the create only where both VMs share locks.
Where they do not, as with `nolock`, the answer is `created` and two running VMs write to it. Once the first VM is switched off, the volume is held.

**Promise.** 5: every attachment appears in a `complete` scope, and no single-attach volume is given out twice.

**Cause.** `overlays.other_names` reads only local headers. `overlays.bases` reads those on a file server, but only of disks that are not open, since libvirt
lists an open disk's bases. libvirt 9 does not list its data file. This is what remains of [an earlier bug](disks-by-other-names.md).

A guest that was started without libvirt had the same gap for every base and link, since only its command line was read.

**Fix.** `overlays.open_images` lists what each QEMU has open, from `/proc/PID/fd`. A file named `volume-UUID` that nothing else accounts for is held: as a
`data-file` if it is open for writing, or else as a `backing-store`. A nameless one on a file server goes to the host's [`bases`](template-on-a-file-server.md).
Reading each running disk's header there was the other choice. A slow server would then have made every running VM unsure.

**Cost.** A `readlink` for each descriptor of each QEMU, at each scan. A data file in RBD or on a block device shows only as a client of its storage.

**Test.** tests/real/machines/test_running_data_file.py, and `test_what_a_guest_has_open_is_held_unless_it_is_known` in tests/machines/test_links.py.
