# A reversible stop doubles a device that the saved definition has under another name

**Found by** an independent tester (a model). Fixed.

**How it showed.** A running guest's saved definition was edited for its next boot: its disk `vdb` became `vdc`. After `plan stop`, the definition had the image twice.
`plan start` then failed on QEMU's image lock, and the guest stayed off. With an edited MAC, it started with two cards that have one address. 60201a99 starts it with one of each.
By reading, storage with no such lock, as RBD, gives the guest one volume as two disks.

**The promise.** Promise 1: nobody approved a further disk or card. docs/queue.md: `plan start` is the way back from a stop.

**Cause.** `hot_plugged.save` knows a disk only by its target, and a card only by its MAC. It adds whatever the saved definition lacks under that name.

**Fix.** No disk is added whose image is saved already. The stop is refused if a card to be added shares its bridge, tap, port id or address with one that only the saved definition has.

**Test.** tests/real/machines/test_stop_doubles_an_edited_device.py, with its control.
