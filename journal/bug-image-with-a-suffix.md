# A stopped VM's volume is given out if its id goes on after a UUID

**Found by** an independent tester (a model), part: the agent, clients and connectors.

**How it shows.** A stopped VM has the RBD image `volume-UUID-restored`, such as a copy, with no serial. The volume
`UUID-restored` is given to a second VM, and both then have it open. The VM reads as attached to `UUID`, which it does
not use. This breaks promise 5.

**Cause.** `disks.volumes_in` matches `volume-UUID` with anything after it, and `Disk.stored_as` prefers that to the
whole name. Storage takes the whole rest of the name as the id.

**Test.** tests/real/machines/test_image_with_a_suffix.py. With `ROLLCALL_CONTROL=1` it leaves out the trigger, and
passes.

**Fix.** An RBD image's id is the whole rest of its name, as on storage. For other disks and for a QEMU command line,
words joined to the UUID by `-` or `_` belong to the id, but for udev's `-lun-N`. A disk that is not RBD and has a UUID
as its serial is cinder's, whose drivers add words of their own, so it is read as before. Holding both ids was rejected:
the second would be written into the repair as the volume's image. It costs nothing.
