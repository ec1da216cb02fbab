# A second loss before the next dump reused ids

**Found by** an independent tester (a model). Two repairs of one dump leapt to the same place, so one tenant's VM got the id that another's had had between them.

**Cause.** The leap was computed from the dump alone.

**Options.** A leap for each generation since the dump's last stamp would need no state, but generations are Unix times, so they do not count incidents.
`--after` could carry the leap, but an operator must remember it, and it also lifts locks. The store is the best place, but needs a new kind of entry, and may be new itself.

**First fix.** `export` recorded each generation's leaps in leaps.json, beside the operator's key, and a later generation leapt from there. That left three holes: a copy of the key with no such file,
a database that was lost again before its hand-back, and so in the same generation, and a counter that only the map knows.

**Fix.** `export` tells the store too, before it writes the script, and goes by the further of the two records. Every export leaps from the last, since nothing says whether that one's script was applied.
`rc_leap.leap` grows with each. A leap that grows with the time of day would need no record, but it is safe only at a guessed rate of use, and a safe rate soon fills a 32-bit column.

**Cost.** Each export that is tried again uses 100,000 ids. A narrow column gives a sixteenth of its room for that, and not a quarter, so twenty tries leave it a fifth. Two exports never have the same stamp, so hand back with the folder that was applied.

**With both records lost** the same ids came again. But the machines outlast both, and each agent remembers the last generation that it obeyed. The store now notes one that it did not order itself,
and each record names its last repair's generation. If agents know of a later one, an incident has gone unrecorded, and every counter also leaps by one for each second since 2026, or half its room.
That is over 30 million, where a recorded repair takes 100,000. A third loss of everything leaps further by the time between, which is enough below one id a second.

| Leap with no memory | Why it lost |
| --- | --- |
| By the dump's age | SQLite's and PostgreSQL's plain dumps have no date, and a copy has a new one |
| By the clock, always | Every first repair would give eight-digit ids, for a case that needs three losses |
| To a random place | In 32 bits, two runs of 100,000 meet once in 10,000, and a lower run counts up into the higher one |

**What no system can do.** Suppose that every agent has lost its state too, and that the VMs made between the losses are deleted. The dump and the machines are then just as they were at a first loss, and only the clock differs.
So the leap must be some function of the time, and be safe after any earlier repair, however recent. An application can use many ids in a second, and a column has finitely many, so some rate of use must be assumed.
The first leap already assumes one: 100,000 ids since the dump. The same holds for a third blind leap in a column too narrow for the clock, such as one of 24 bits, which goes to the same half as the second.

**Test.** tests/maps/test_second_loss.py. The three holes' cases failed before, and so did the case with a new store.
