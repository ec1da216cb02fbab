# A stop drops a hot-plugged disk that has another's name

**Found by** an independent tester (a model), by reading. Open, and not yet shown on libvirt.

**Cause.** `_image` in `hypervisor/hot_plugged.py` ignores a disk's pool, and its server if it has a name. So `slow/data` passes for the saved `fast/data`, and is not kept.

**A fix to try.** Compare the pool, protocol and hosts too.
