# The repair takes a backend's pool from the majority of its volumes, so it passes moved volumes and locks VMs whose volumes never moved

**Found by** an independent tester (a model), part: the fixes to the OpenStack repair and to reading backups.

**How it showed.** On the real programs, two of a backend's three volumes had moved to another backend's pool, as when a backend
is drained. Both stayed `in-use` or `available` on the old backend, and nova's `connection_info` named an image that is no more,
with no lock or note: a hard reboot cannot open it. The third, which had not moved, was put in `maintenance` and its VM locked in
`ERROR`. With one moved, all was right.

On an unchanged cloud with two backends in one pool, of which one had a volume in use and one in `error` with no image, the sound
volume was held and its VM locked in `ERROR`. Without the failed volume nothing was.

**Cause.** `Backends` keeps a shared pool as a backend's home just if over half of its rows are found there, whichever way that
came about. The dump's `connection_info` names the pool of each attached volume, and is not read.

In tests/openstack/test_second_look.py: test_moved_volumes_are_held_though_most_of_their_backend_has_moved,
test_a_volume_that_has_not_moved_is_not_held_though_two_backends_share_its_pool.

**Fix.** A backend's pool is the one that cinder's connections name. Where none does, and its volumes lie in pools of several
names, it has no known pool and all of them are held. A volume in `error` or `creating` with no image no longer counts against
a shared pool. On the real programs just the two moved volumes are now held, and on the unchanged cloud nothing is.

**A trap.** The repair itself writes a connection for a volume that was attached since the dump, with the pool in which it was
found. A second repair would take that for the backend's pool, and lift the hold. Such rows are known by their UUID of version 5,
and do not count: test_a_connection_that_a_repair_wrote_does_not_name_a_backends_pool.

**Cost.** If one volume has left a backend that had no attached RBD volume, its other volumes are held too, until that one's `host`
is corrected. `connection_info` is now read, and may hold a login; only the pool's name is taken from it.

**What no evidence shows.** If no connection names a backend's pool and all of its volumes have moved to one other pool, that looks
just like an unchanged cloud with two backends in one pool, and nothing is held.
