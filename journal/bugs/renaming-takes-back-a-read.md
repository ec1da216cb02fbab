# A live VM reads unknown while made-up ids are renamed

**Found by** the drill's checker, in the first run of the `libvirt` preset at Larkspur's size.

**How it shows.** A guest that is newer than the backup read `live` 3 s after the order. The backup's last part came later, and the guest then read `unknown` (`unconfirmed`), though nothing had changed.
That breaks "reads never go back". It ends when the renaming does, and nothing is granted meanwhile.
It was a race at any size: the `chaos` script showed it at `--scale 0.3`.

**Cause.** While [rows are renamed](../made-up-ids.md), everything reads `unknown`, since a twin may still go by another id and would otherwise not show as a conflict.

**Fix.** A ledger that is half renamed has no answer, so the store gives none. A read of a verdict waits up to 2 s, and then gets 503 `renaming`,
which the clients send again. `status` still answers.

**Not chosen.** Holding only what has rows under two ids would keep reads flowing. But a renamed row cannot find its twin under the previous backup's id,
and the census would need the same distinction.

**Cost.** No reads for as long as the renaming takes, about 20 s for 300,000 ports. They all read `unknown` then before.

**Test.** tests/ledger/test_reads_while_renaming.py.
