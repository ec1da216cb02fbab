# One odd guest or image blinded its agent

**Found by** independent testers (models), on real Ceph and on Debian 13's libvirt. Fixed.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A pool was blind for as long as one `rbd migration` was uncommitted | The move's source is in the trash, and the bindings' `trash_list` raises IndexError for that reason | The probe reads the `rbd_trash` object itself, and leaves such sources out |
| A pool was blind beside a clone whose parent the agent's user may not read | The probe caught only `ImageNotFound` | Any image that Ceph will not open counts as in use, with the reason as its `unopened`. Those take turns too |
| Every volume of a mirrored pool was taken | rbd-mirror watches each image | A watcher that also watches `rbd_mirroring` is no client of a primary image. Of another it still is, since it writes there |
| One hung guest blinded its host on libvirt 11.3 | `XMLDesc` waits for the job lock there, and not on 9.0 | While the lock is held, the XML comes from the files in which libvirt keeps it |
| Under conda-forge's Python every host was blind | That is built for an old C library, so it lacks `os.memfd_create` and `signal.pidfd_send_signal` | The first is called through ctypes. Without the second a signal goes by number, as under Linux before 5.1 |

The last XML that the agent had seen was the first idea for the hung guest. It would hide a change made just before the hang, and a new agent has none.
The file has libvirt's private data, and keeps apart what a network gave a card, so both are undone. A test compares the result with libvirt's own answer.

**Cost.** One more process for each part of a scan of a mirrored pool. Two more calls for each XML on a libvirt after 9.0.

**What remains.** A lock that is taken between the check and the call still blinds the host for up to 30 s, once. An image whose objects are on a dead OSD hangs the probe, and so blinds the pool.
Where `rados` is not installed, a mirror passes for a client.

**Tests.** tests/real/machines/test_storage.py and test_hypervisor.py, and tests/machines/test_old_python.py. The labs' libvirt is 9.0, so the wait itself was seen only on Debian 13.
