# A volume in RBD or iSCSI is taken for raw

**Found** while fixing [the same for files](qcow2-volume-given-as-raw.md).

**How it shows.** If a site keeps qcow2 inside an RBD image or an iSCSI unit, and has not set `volumes.format`, a new VM gets it as a raw disk.
What the guest writes lands on qcow2's tables. cinder's RBD and LVM volumes are raw.

**Cause.** The hypervisor has no path to such a volume, so nothing reads its header.

**Fix.** Before it defines the domain, the hypervisor's agent reads 512 bytes with `qemu-io`, read-only and as raw, with the servers and the login that the VM
would use (`hypervisor/remote_volumes.py`). The rule for files then applies. The secret goes in on standard input, so no command line shows it.

| Other option | Why not |
| --- | --- |
| The storage agent reports each header | It would read tenants' data at every scan, its word can be 45 minutes old, and a script's volumes would have none |
| Start the VM paused, and use libvirt's `blockPeek` | A refusal would come after the domain had run. Not tried |
| Require `format` | It stops every configuration that works today |

**Cost.** One more connection to storage for each create. A hypervisor with no `qemu-io`, or whose libvirt secret is private, needs `format`, and the refusal says so.

**Tests.** `tests/machines/test_volume_format.py`, and in `tests/real/machines/test_storage.py` a qcow2 image in Ceph and one behind tgt's CHAP login.
The lab's Ceph has no authentication, so no cephx key has been checked by a server.
