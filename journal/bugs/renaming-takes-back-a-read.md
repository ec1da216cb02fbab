# A live VM reads unknown while made-up ids are renamed

**Found by** the drill's checker, in the first run of the `libvirt` preset at Larkspur's size. Open.

**How it shows.** A guest that is newer than the backup read `live` 3 s after the order. The backup's last part came later, and the guest then read `unknown` (`unconfirmed`), though nothing had changed.
That breaks "reads never go back". It ends when the renaming does, and nothing is granted meanwhile.
It is a race at any size: the `chaos` script showed it at `--scale 0.3`, so any drill of this preset can fail by it, also the one in tests/drill/test_plain_libvirt.py.

**Cause.** While [rows are renamed](../made-up-ids.md), everything reads `unknown`, since a twin may still go by another id and would otherwise not show as a conflict.

**Why it is still open.** The hold should apply only to a thing that has rows under two ids. A renamed row cannot yet find its twin under the previous backup's id,
and the census would need the same distinction.

**Test.** tests/ledger/test_made_up_ids.py, where it is expected to fail.
