# The base of a stopped nova VM's own disk on a file server is given to a second VM

**Found by** an independent tester (a model), whose part was volumes behind disks. Fixed, in two steps. [An earlier fix](novas-data-file.md) had guessed at it.

**How it shows.** A stopped nova VM's `disk` is a qcow2 file on a file server, and rests on `volume-UUID`. A provision of that volume answers `created`.
With the `disk` on the host it is refused. nova makes no such disk by itself, so it takes a `qemu-img` by hand.

**Promise.** 5: no single-attach volume is given out twice.

**Cause.** `overlays._chain` reads no header of a nameless disk on a file server, and one with nova's name raises no doubt.

**Fix.** Such a header is now read, by a second process with a second of its own, so that nova's many disks cannot use up the time of volumes' headers.
The chain ends at nova's cache (`_base`), so an ordinary VM's rows are as before.

**Cost.** A host with a stopped nova VM on a file server starts one more process at each scan, which takes up to 1 s longer.

**What that left open.** A header that was denied, or not read within that second, raised no doubt. A doubt was weighed and not built:
an ordinary cloud with a slow or strict file server and one stopped VM would never be `complete`, and it needed no human.
Headers are now [read in the background](../unread-is-a-doubt.md#headers), so any that is unread is a doubt.

**Tests.** tests/real/machines/test_novas_disk_on_a_file_server.py, which failed before. tests/machines/test_novas_own_disk.py.
