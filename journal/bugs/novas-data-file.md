# A nova VM's data file under a bare id is given to a second VM

**Found by** a developer (a model), by reading, after [an earlier fix](images-misjudged.md). Fixed.

**How it shows.** A nova VM's qcow2 disk has a `data_file` on a file server. That is a volume, with no `volume-UUID` in its path. A provision of it answers
`created`. It showed for a running VM's volume on a file server, and for nova's own local `disk`, running or stopped.

**Promise.** 5: no single-attach volume is given out twice.

**Cause.** `open_images` took every nameless file that a nova VM had open for nova's own. And whatever lay behind a disk with one of nova's names was excused.

**Fix.** Open files are judged alike for every VM. Any nameless data file that is not local goes to the host's [`bases`](template-on-a-file-server.md),
under each id that it could have. That raises no doubt, so no cloud stays open for it.

**Cost.** `bases` may list the name of a file of nova's that QEMU has open on a file server. That holds only a volume with such an id.

**Not covered.** By the code, the header of a stopped VM's own `disk` is still not read if that is on a file server. nova gives it no data file, and reading
every one would use up the time that volumes' headers need. This was not tried.

**Test.** tests/real/machines/test_data_file_unseen.py, the last. All three cases failed before. `test_what_a_guest_has_open_is_held_unless_it_is_known` had
expected a nova VM's nameless file to be passed over. It now expects that only of a file that is known.
