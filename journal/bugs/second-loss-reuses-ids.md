# A second loss before the next dump reused ids

**Found by** an independent tester (a model). Two repairs of one dump leapt to the same place, so one tenant's VM got the id that another's had had between them.

**Cause.** The leap was computed from the dump alone.

**Options.** A leap for each generation since the dump's last stamp would need no state, but generations are Unix times, so they do not count incidents.
`--after` could carry the leap, but an operator must remember it, and it also lifts locks. The store is the best place, but needs a new kind of entry, and may be new itself.

**Fix.** `export` records each generation's leaps in leaps.json, beside the operator's key, before it writes the script. A later generation leaps from there.
Exports of one generation do not add up, so that trying again uses no ids.

**Left.** A copy of the key with no such file knows of no earlier leap. If the file cannot be written, the report says so. A database that is lost again
before its hand-back is in the same generation. A counter that only the map knows leaps by `rc_leap.leap`, which grows only if some other counter shows the gap.

**Test.** `tests/maps/test_second_loss.py`.
