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
If the store and the file are both lost, no record of the first repair is left anywhere.

**Test.** tests/maps/test_second_loss.py. The three holes' cases failed before. The loss of both records is an expected failure.
