# An override never takes effect if a round trip between replicas takes over about half a second

Found by an independent tester (a model), whose part was the recent fixes to the replicated log. It breaks "late messages cost
only time", and the way out in docs/replicas.md. 0.3.0 passes the same test.

**How it showed.** Two of three replicas after a power cut, with 350 ms each way between them. `rollcall override` exits
with 6 ("waits for the election that ends a cold start"), the term never moves, and the override lapses. An ordinary cold
start on the same links works. The same words first came from five replicas under load on a busy machine, with no delay added.

See tests/outsider/test_override_on_slow_links.py, which passes without the trigger (`ROLLCALL_CONTROL=1`).

**Cause.** `Raft.tick` begins a new trial campaign every 0.15 to 0.3 s, and `_count` takes only votes for that campaign's term.
An ordinary retry has the same term, so late votes count. `overrides.next_term` follows the clock, so each retry has another.

**Fix.** A trial asks for the next term, as any other does. The override's term is chosen only when the real campaign begins.

**Test.** `test_an_override_works_on_links_that_are_slower_than_its_retries` in tests/log/test_restarts_go_on.py, and the tester's.

**Cost.** None. The simulation had missed it because its clocks of the day stand still, so every retry had the same term.
