# A volume that a stopped VM reaches by another name is given to a second VM

**Found by** an independent tester (a model), part: connectors. Open.

**How it shows.** A VM has run with a volume and is switched off. `provision` with that volume answers `created`, and the new VM
runs on it. The first VM's disk is one of these:

| Disk | Cause |
| --- | --- |
| A symbolic link in a local folder, to the volume's file | `disks.is_local_file` and `Disk.stored_as` judge the path as it is written. The link passes for a local file of the VM's own, so there is not even a doubt |
| A local qcow2 file whose `data_file` is the volume | `overlays._backing` reads only the backing file's name. libvirt 9 does not list a data file either |
| `<disk type='volume'>` in a directory pool, named `volume-UUID`, which is an overlay on the volume | `overlays.bases` reads only `protocol == "file"`. The top has an id, so there is no doubt |

Neither a link nor a data file shows while the VM runs, either. Only storage that sees the client, or QEMU's lock, helps then.

**Promise.** 5: no single-attach volume is given out twice.

**Test.** tests/real/machines/test_disks_by_other_names.py. With the volume's own path, a backing file, or the overlay's path, each is refused.
