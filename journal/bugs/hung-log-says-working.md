# A replica whose log process hangs says for ever that it serves, and two such of five make every decision of the CLI fail

Found by an independent tester (a model), whose part was 0.4.0's core: blocks that a bare majority holds, dying front
and API processes, and the rules of evidence. It breaks promise 6 (a paused minority costs at most 6 s).

**How it showed.** SIGSTOP of `rollcall-log` on replicas 0 and 1 of five. The other three decide at once. But the two
still answer `/readyz` with 200, `/v1/working` with true and `/v1/replica` with `serving`. So `subnet add` and `roster
confirm` wait 15 s at the first, go to the second, and end `uncertain` after 20 s. The sound replicas are never asked.
With the two stores paused as well, the command works.

See tests/outsider/test_hung_log_says_working.py, which passes without the trigger (`ROLLCALL_CONTROL=1`).

**Cause.** The store keeps its last `LogStatus` however long the log is silent. `Standing.working` believes it, and
`Failover` takes a costly call to no other replica while the first says that it is at work.

**Fix.** The store asks its log for an echo four times a second (`store/log_watch.py`). After 12 without a word it takes the log
for not serving, and says so in `waiting_for`. The next message restores the last status. Echoes are counted, not timed, so a store
that was itself stalled does not blame its log.

**Cost.** Eight small local messages a second.
