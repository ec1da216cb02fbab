# A history that an override had given up could win again, or answer a read

**Found by** an independent tester (a model), part: log. Two of the five were critical.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A link stalled as the override was given. It led term 2, and the returning replica won with term 3 | A campaign that began before the override could win by it, without the skip of terms | A campaign knows whether it began under an override |
| A second override led term 1001, and a replica of the first returned with 1003 | A fixed skip cannot pass terms that no disk present has seen | The term comes from the clock, at four a second (`core/overrides.py`) |
| A returner with a snapshot of the old history stayed `rejoining` for ever | The leader kept probing below the follower's base, where it has no stamps | A refusal carries the follower's commit index, and the leader probes there. A mismatch sets the log aside |
| A returner answered a read with 100 decisions that were given up | A read index is a bare number, and its store was past it in the other history | A follower asks for no read index until all that it has committed is matched with the leader's log |
| An override was accepted beside a quorum, exited with 2, and took effect at the next fault | Only the replica's own leader was looked at. "In force" was reported as bad input | `Hello` says whether its sender has a quorum. That refuses an override, or ends one. An override that is still pending exits with 6 |

An override's minute also stood still while its process was paused. It now runs on the real clock.

**Wrong clocks.** No count can order two overrides that know nothing of each other, and a clock can be wrong. So each log
remembers its overrides, and gives way only to a longer log that went through its last one, or whose operator gave that one up
(`overrides.may_replace`). Otherwise the store waits. A plain override is then refused, and does not complete if a rival turns up
meanwhile. `override --keep-this-history` names the rival logs in its `Hello`, and they set themselves aside. After that it is an
ordinary override beside empty disks. A replica that has such an order of its own obeys no other, or two could leave no log.

A quorum that runs still takes a returning rival in. It can run only by a later override that left the rival out, with the operator's consent.

**Tests.** `tests/log/test_given_up.py`, and `tests/outsider/test_override_outruns_clock.py` on real processes. Three tests required
a cold start to go on after two rival overrides, which is the very state in which writes were lost. They now require the wait, the
named command at every replica, a refused plain override, and every acknowledged write after the choice.

**Cost.** After an override, terms are near 250,000,000. An override is refused if the machine's clock is before 2025 or after 2056.
After an election a follower's first read waits for one append. A cold start with two rival overrides always waits for an operator,
even if one of them never committed anything. `Override` and `Hello` each have one more field, with a default.

**Wrong turns.**

- The first `Hello` flag was "knows a leader". Two seeds of `tests/log/overrides.py` then refused a rightful override on a dead
  process's late word. It now counts only if it is addressed to this boot, and only once that leader has committed.
- Any two overrides share a replica, so the latest of their clocks seemed to order them whatever the skew. The test with one fast
  clock, on a replica of the first override alone, lost the write at once. That led to the rule for votes.
- The first tests of the two critical cases passed on the old code. A message still on its way had told the emptied disk the term.
- Yielding if a majority held the other history lost writes when the first override had a fast clock, and the disk that the second gave up returned.
- 0.4.0 also asked each shared replica's own clock, and which disks were empty. That lost writes if the shared replica had an empty disk in
  the first override and an older copy in the second, its clock was set back between them, and its first disk returned. Every disk and clock
  then reads as after two overrides in the other order, so no rule can get both right.
