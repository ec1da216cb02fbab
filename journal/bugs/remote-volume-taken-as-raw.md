# A volume in RBD or iSCSI is taken for raw

**Found** while fixing [the same for files](qcow2-volume-given-as-raw.md). It is open.

**How it shows.** If a site keeps qcow2 inside an RBD image or an iSCSI unit, and has not set `volumes.format`, a new VM gets it as a raw disk.
What the guest writes lands on qcow2's tables. cinder's RBD and LVM volumes are raw.

**Cause.** The hypervisor has no path to such a volume, so nothing reads its header.

**What would fix it.** The storage agent could report whether a volume has a container's header. Refusing until `format` is set would instead stop every
configuration that works today.

**Test.** `test_a_remote_volume_whose_header_nobody_has_read_is_not_given_as_raw` in `tests/machines/test_volume_format.py`.
