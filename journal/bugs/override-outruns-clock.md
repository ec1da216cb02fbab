# Repeated overrides push the term ahead of the clock, so a history that was given up outranks a later override

Found by an independent tester (a model), whose part was the recent fixes to the replicated log. Every clock is right. It breaks
docs/replicas.md: the later of two overrides wins if a majority holds its history, and otherwise a cold start waits.

**How it showed.** Replicas 0 and 1 of three run by override, and restart twice, which needs an override each time. Then 1 with
an empty disk and 2 run by override, and acknowledge a decision. The terms were 254435488, 254436488, 254437488 and last 254435513.

- When all three start, the cold start waits for an operator, although a majority holds the latest history.
- If replica 1 starts on its earlier disk, the history that was given up wins at once, and the decision is lost in silence.

See tests/outsider/test_override_outruns_clock.py, which passes without the repeats (`ROLLCALL_CONTROL=1`).

**Cause.** `overrides.next_term` is at least `member.term + 1000`, which is 250 s of the clock. So each override within that time
of another gets further ahead. By the code, so does each real campaign that fails under one override. A later override must come within that lead.

**Fix.** The term is the clock's, or the next one. It skips 1000 only if the known term is over 10 s ahead of every clock, which
shows that some clock is or was wrong.

**Test.** `test_overrides_in_quick_succession_do_not_outrank_a_later_one` in tests/log/test_restarts_go_on.py, and the tester's.

**Cost.** After an override by a fast clock, one that is given just as the right clocks reach that term has no margin over
elections that it has not seen. There the rule for votes decides, as under "Wrong clocks" in given-up-history-won.md.

**Rejected.** Keeping the skip always: no term can both be 1000 above the last and follow the clock. Skipping as soon as the
term is ahead at all: a rival candidate's clock is heard a heartbeat late, so right clocks would skip too.
