# The volume under a stopped VM's overlay is given to another VM

**Found by** an independent tester (a model), part: sources.

**How it showed.** A VM's qcow2 disk rested on an RBD volume. While it ran, the volume was refused. Once it was off, `provision
--volume` attached the volume, writable, to a new VM.

**Cause.** libvirt reads an overlay's header at each start, and shows `backingStore` only in the live XML.
`domain._images_behind` reads only the XML, and takes a missing element for no backing image.

Shown by `test_the_volume_under_a_stopped_vms_overlay_is_not_given_out` in tests/real/machines/test_plain_libvirt.py, which
passes with `ROLLCALL_CONTROL=1`.

**Fix.** `overlays.bases` follows the headers of local qcow2 files that libvirt has not opened. A base that names a volume holds it, and one that may be
a volume makes the host unsure. Only disks with nova's own names are excused, where before every base under a nova VM was. `qemu-img info` was not
used: it would be a process for each stopped disk in each scan, and with `--backing-chain` it opens the volume.

**Cost.** One small read for each such file in each scan. Overlays in other formats are not followed.
