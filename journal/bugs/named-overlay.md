# The volume under a stopped VM's overlay is given out if the overlay has an id of its own

**Found by** an independent tester (a model), part: the last fixes.

**How it showed.** A local qcow2 disk with a UUID for its serial rested on an RBD volume. While the VM ran, that showed as a
`backing-store` attachment. Once it was off, `provision --volume` gave the volume to a new VM.

**Cause.** `overlays.bases` skips each disk that is itself a volume (`not top.volume`), by its serial or a name like `volume-UUID`.
For a running VM, `domain._images_behind` skips only the nameless bases of such a disk.

Shown by `test_the_volume_under_a_stopped_vms_named_overlay_is_not_given_out` in tests/real/machines/test_unseen_users.py, which
passes with `ROLLCALL_CONTROL=1`.

**Fix.** The header of every local qcow2 file is followed. A first fix still skipped files named `volume-UUID`, and the tester broke that too.

**Cost.** None.
