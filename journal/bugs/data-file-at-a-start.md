# While a VM starts, its data file on a file server is given to a second VM

**Found by** an independent tester (a model), part: the fixes for disks.

**How it shows.** A VM's disk is a qcow2 file on a file server, whose `data_file` is a volume. That volume is held while the VM is stopped, and while it runs.
In between, if a scan comes before QEMU has opened the file, the attachment is reported as detached. A provision then answers `created`, the start
ends, and two running VMs write to the volume, unless they share locks. With QEMU as it is, a file server that stalled for 8 s at the start showed it three times of three.
In 45 quick starts it did not show.

**Promise.** 5: no single-attach volume is given out twice.

**Cause.** A domain that is starting counts as active. So `watch._read` reads no header on a file server, and relies on `overlays.open_images`, which finds
nothing yet. Nothing raises a doubt. By the code, a VMDK's extents and a resumed VM have the same gap. This is what remains of [an earlier bug](running-data-file.md).

**Fix.** The headers of a domain's disks are read while libvirt says that it is starting, and also if the scan saw no process for it at first.

**Cost.** A starting VM is treated like a stopped one: if its file server withholds a header, its host is unsure of its attachments until the start is over.

An exit had [the same gap](data-file-at-an-exit.md).

**Test.** tests/real/machines/test_data_file_at_a_start.py, where the domain's emulator waits before it becomes QEMU. Once the start is over, the request is refused.
