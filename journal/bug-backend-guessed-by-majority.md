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

Not fixed.
