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

**Wrong clocks.** No count can order two overrides that know nothing of each other, and a clock can be wrong. So each log also
remembers its overrides. A replica votes for a longer log that lacks its own last override only if a majority holds that log's
overrides. Where clock and majority disagree, a running majority goes on, and a cold start waits for the operator.

That still lost writes when the first override had a fast clock and the disk that the second gave up returned: the majority then
held the first history. Two overrides share a replica, which must have forgotten one of them. So an override now records each
replica's own clock, and which disks were empty. A replica yields to a rival override only if all four agree that it came later:
the term, the majority, each shared replica's own clock (a constant error cancels), and an empty disk that replaced one of the
earlier override's, but not the reverse.

**What is left** has a test that is expected to fail. The shared replica has an empty disk in the first override and an older copy
in the second, its own clock is set back between them by more than the time that passed, and its first disk then returns. Every disk and
clock then reads as after two overrides in the other order, where `test_the_latest_override_wins_when_every_clock_is_right`
requires the store to go on. So no rule gets both right, and the only cure is to wait for an operator after any two rival overrides.
An override that names both histories also still picks by the term.

**Tests.** `tests/log/test_given_up.py`. Each fails without its fix.

**Cost.** After an override, terms are near 250,000,000. An override is refused if the machine's clock is before 2025 or after 2056.
After an election a follower's first read waits for one append. A cold start with two rival overrides waits for an operator
unless the later one, and only that one, had an empty disk in place of one of the other's.

**Wrong turns.**

- The first `Hello` flag was "knows a leader". Two seeds of `tests/log/overrides.py` then refused a rightful override on a dead
  process's late word. It now counts only if it is addressed to this boot, and only once that leader has committed.
- Any two overrides share a replica, so the latest of their clocks seemed to order them whatever the skew. The test with one fast
  clock, on a replica of the first override alone, lost the write at once. That led to the rule for votes.
- The first tests of the two critical cases passed on the old code. A message still on its way had told the emptied disk the term.
