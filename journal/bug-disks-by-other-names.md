# A volume that a stopped VM reaches by another name was given to a second VM

**Found by** an independent tester (a model), part: connectors.

**How it shows.** A VM has run with a volume and is switched off. `provision` with that volume answers `created`, and the new VM
runs on it. The first VM's disk is one of these:

| Disk | Cause |
| --- | --- |
| A symbolic link in a local folder, to the volume's file | `disks.is_local_file` and `Disk.stored_as` judge the path as it is written. The link passes for a local file of the VM's own, so there is not even a doubt |
| A local qcow2 file whose `data_file` is the volume | `overlays._backing` reads only the backing file's name. libvirt 9 does not list a data file either |
| `<disk type='volume'>` in a directory pool, named `volume-UUID`, which is an overlay on the volume | `overlays.bases` reads only `protocol == "file"`. The top has an id, so there is no doubt |

Neither a link nor a data file shows while the VM runs, either. Only storage that sees the client, or QEMU's lock, helps then.

**Promise.** 5: no single-attach volume is given out twice.

**Fix.** `overlays.other_names` follows the links in each disk's path and reads each local qcow2 header's data file, whether the VM runs or not.
What it finds is held, or raises the doubt that it would under its own name. A pool's folder comes from libvirt. If that cannot be read, a stopped VM's qcow2
disk in it raises a doubt. Links are not followed on a file server, which could hang, nor under /dev, where the first name says most.

Nothing shows a hard link or a bind mount of a volume's file by name, and a header on a file server is still not read.

**Cost.** At each scan, a `readlink` for each part of each file's path, a header for each running qcow2 disk, and a call for each disk in a pool.

**Test.** tests/machines/test_links.py, and tests/real/machines/test_disks_by_other_names.py. With the volume's own path, a backing file, or the overlay's path, each is refused.
