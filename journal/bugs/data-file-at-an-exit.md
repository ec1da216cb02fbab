# While a VM's QEMU exits, a volume behind its disk is given to a second VM

**Found by** a developer (a model), by reading, after [the fix for starts](data-file-at-a-start.md). Fixed.

**How it shows.** A VM's disk is a qcow2 file on a file server, whose `data_file` is a volume. QEMU gets `SIGTERM`, and the server stalls while it closes
that file. For as long as that lasts the volume has no attachment, and a provision answers `created`. Once the VM is off, both have it.
With no stall, one scan misses the volume if the VM is switched off in the middle of it. That goes for a base too.

**Promise.** 5: no single-attach volume is given out twice.

**Cause.** A scan asks for a domain's state, then its XML, then QEMU's open files, and took all three for one moment. For an active domain it read no header.
But the XML of a domain that has just stopped lists no bases, and a QEMU that exits closes its files before libvirt calls it stopped.

**Fix.** `Watch._with_images` reads the headers too if libvirt says that the domain is shutting down, if its state has changed by the time that its
files were listed, if the process has died, or if it has closed an image that only its open files showed at the last look.

The same mistake was in `_doubts_of_disks`. It left a nameless or unread disk of a starting or exiting VM to storage, which shows only those that are open. The
host is now unsure meanwhile, as it is while that VM is stopped.

**Wrong guess.** Checking that each disk of the XML is still open is not enough: QEMU closes a data file before the file that names it.

**Cost.** One more call to libvirt, and one more read of `/proc`, for each running VM in each scan.

**Test.** tests/real/machines/test_data_file_unseen.py, the first two, which failed before. The second doubt has
`test_storage_vouches_for_a_nameless_disk_only_while_qemu_has_it_open` in tests/machines/test_links.py. No test isolates a file that is closed before libvirt hears of the exit.
