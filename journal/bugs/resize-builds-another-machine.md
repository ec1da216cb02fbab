# After the repair, a resize builds another machine for a rebuilt or newer VM

**Found by** a developer (a model), by reading nova for [the stale IDE bus](rebuilt-vm-keeps-ide.md). Fixed.

**How it shows.** A VM for q35, UEFI or virtio-scsi is made or rebuilt after the dump. A resize or cold migration then builds it with nova's defaults,
or with its former image's hardware. A guest that needs UEFI would not boot. The old SQL was seen to lack these properties; the resize was not run on it.

**Cause.** For these moves nova's conductor passes on the image of the request spec, and not the system metadata. The repair gave a newer VM's
spec no properties, and changed only the image's id in a rebuilt VM's.

**Fix.** The hardware that is written to the system metadata, or removed from it, is also written to the request spec or removed there.

**Cost.** One more statement for each changed property.

**Test.** `test_so_does_a_resize` in tests/real/cloud/test_rebuilt_machine.py, and `test_a_resize_builds_the_same_machine` in tests/openstack/test_former_image.py.
