# A qcow2 volume is given to a new VM as a raw disk

**Found by** an independent tester (a model), part: plain libvirt.

**How it shows.** With `protocol = "file"`, `provision --volume` answered `created` on real libvirt. The volume was a qcow2 file, and the domain
had it with `type='raw'`. Such a guest sees the container and not its data, and what it writes lands on qcow2's own tables.

**The promise.** docs/machines.md says that a new VM boots from its volume. It does not say that volumes must be raw, and no setting gives a format.

**Cause.** `template._add_disk` always wrote `raw`.

**Fix.** `volumes.format` is the operator's word. Without it, the agent reads the first 512 bytes of a file or block device (`hypervisor/formats.py`).
No guest can remove its image's header, so a volume with none is raw. One with a container's header, or one that cannot be read in 20 s, is of unknown
format: the create fails before anything is defined, and names the setting. A missing file is left for libvirt to refuse.

| Other option | Why not |
| --- | --- |
| Believe the header, or ask `qemu-img info` | A raw volume's guest can write a qcow2 header that names any file of the host as its base, and the next VM would read that file |
| Go by the file's name | cinder's files have no suffix, and a suffix is only a habit |
| Require `format` | It stops every working configuration with raw volumes, for which the missing header is proof enough |

**Cost.** One read for each create. A raw volume that begins like an image, such as a whole-disk LUKS, needs `format = "raw"`. A site with both formats
must leave `format` unset, and gets no new VM on its qcow2 volumes. Placement does not know of formats, so the request ends with `create-failed`.
[RBD and iSCSI](remote-volume-taken-as-raw.md) came later.

**Tests.** `tests/machines/test_volume_format.py`, and on real libvirt `test_a_qcow2_volume_is_given_only_on_the_operators_word`.
