# The base of a stopped nova VM's own disk on a file server is given to a second VM

**Found by** an independent tester (a model), whose part was volumes behind disks. Open. [An earlier fix](bug-novas-data-file.md) had guessed at it.

**How it shows.** A stopped nova VM's `disk` is a qcow2 file on a file server, and rests on `volume-UUID`. A provision of that volume answers `created`.
With the `disk` on the host it is refused. nova makes no such disk by itself, so it takes a `qemu-img` by hand.

**Promise.** 5: no single-attach volume is given out twice.

**Cause.** `overlays._chain` reads no header of a nameless disk on a file server, and one with nova's name raises no doubt.

**Test.** tests/real/machines/test_novas_disk_on_a_file_server.py. It passes with `ROLLCALL_CONTROL=1`.
