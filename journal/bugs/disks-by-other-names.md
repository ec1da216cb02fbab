# A volume that a stopped VM reaches by another name was given to a second VM

**Found by** an independent tester (a model), part: connectors.

**How it shows.** A VM has run with a volume and is switched off. `provision` with that volume answers `created`, and the new VM
runs on it. The first VM's disk is one of these:

| Disk | Cause |
| --- | --- |
| A symbolic link in a local folder, to the volume's file | `disks.is_local_file` and `Disk.stored_as` judge the path as it is written. The link passes for a local file of the VM's own, so there is not even a doubt |
| A local qcow2 file whose `data_file` is the volume | `overlays._backing` reads only the backing file's name. libvirt 9 does not list a data file either |
| A hard link to the volume's file, or a bind mount of it | Nothing in the path names the volume, so it passes for a local file |
| A volume's qcow2 file on a file server, whose backing or data file is the volume | No header was read there, since a dead server would hang the scan |
| `<disk type='volume'>` in a directory pool, named `volume-UUID`, which is an overlay on the volume | `overlays.bases` reads only `protocol == "file"`. The top has an id, so there is no doubt |

Neither a link nor a data file shows while the VM runs, either. Only storage that sees the client, or QEMU's lock, helps then.

**Promise.** 5: no single-attach volume is given out twice.

**Fix.** `overlays.other_names` follows the links in each disk's path and reads each local qcow2 header's data file, whether the VM runs or not.
What it finds is held, or raises the doubt that it would under its own name. A pool's folder comes from libvirt. If that cannot be read, a stopped VM's qcow2
disk in it raises a doubt. Links are not followed on a file server, which could hang, nor under /dev, where the first name says most.

A bind mount is traced through `/proc/self/mountinfo`. Nothing leads to a file's hard links, so a local disk that has one, and no id, raises a doubt.
On a file server, `file_servers` has `head` read the header of each disk that is not open, as the file's owner if root is denied. A header that does not come within
1.5 s, or after 2.5 s for the whole scan, raises a doubt. That mount is not asked again until the process has ended.

**Fixed later.** A base in RBD or on a file server whose name has no `volume-UUID` [passed for a template](template-on-a-file-server.md).

**Cost.** At each scan, a `readlink` for each part of each file's path, a header for each running qcow2 disk, and a call for each disk in a pool.
A process for each header of a stopped VM on a file server. While that server hangs, or while a stopped VM has a hard-linked disk with no id, its host is unsure of its attachments.

**Test.** tests/machines/test_links.py, tests/real/machines/test_file_servers.py and tests/real/machines/test_disks_by_other_names.py. With the volume's own path, a backing file, or the overlay's path, each is refused.
