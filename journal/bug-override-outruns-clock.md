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

Not fixed.
