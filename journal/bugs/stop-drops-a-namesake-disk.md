# A stop drops a hot-plugged disk that has another's name

**Found by** an independent tester (a model), by reading. Fixed.

**How it showed.** On libvirt, a guest with the hot-plugged `slow/data` started again without it. A card on no bridge started again on the wire that only its saved definition had.

**Cause.** `_image` in `hypervisor/hot_plugged.py` ignores a disk's pool, and its server if it has a name. So `slow/data` passes for the saved `fast/data`, and is not kept.

**Fix.** Two devices lead to one place only if their whole sources are alike, but for the parts known to say nothing of that. The rule covers disks, folders and cards, with a card's VLANs and filter.
A namesake that only the saved definition has may be the same image on a new server, so that stop is refused.

**Cost.** A stop is also refused if only the saved definition has new Ceph monitors.

**Tests.** tests/machines/test_hot_plugged.py and tests/real/machines/test_stop_drops_a_namesake.py.
