# A reversible stop still loses a hot-plugged volume, and renumbers a card

**Found by** an independent tester (a model). Fixed.

**How it showed.** In two ways, each after a change with `virsh --live`.

1. A `plan detach` ended uncertain, and the guest released the disk later. A volume was then plugged in under the same target.
   After `plan stop`, a new VM got that volume, and the guest started without it.
2. A card's filter was given another address. After `plan stop` and `plan start` it had the old one. By reading, a card that was moved to another network goes back too.

**The promise.** Promise 1: nobody approved a detach or a renumbering. docs/queue.md: a stop "removes nothing".

**Cause.** Both are in `hot_plugged.save`. The note of `calls._note_leaving` names only the target, and stays for as long as the guest runs.
And a card whose MAC is saved is not compared with its saved form, as a disk is.

**Fix.** The note has the number that libvirt gives an image or a tap at each plugging, so it names no later device. The stop is refused if a card's source, VLAN or addresses differ from the saved ones.

**Cost.** That also refuses a stop while a card's edit waits for the next boot. By reading, a card that is plugged in again with the same MAC and a fixed tap name still matches the note.

**Test.** tests/real/machines/test_stop_undoes_a_live_change.py, with its controls.
