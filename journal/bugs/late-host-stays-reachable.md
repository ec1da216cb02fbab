# A host on a very slow link can stay reachable for 90 s after it is cut off

**Found by** an independent tester (a model), part: the fix for [a change that shows late](change-shows-late.md). The fault is older than that fix.

**How it shows.** An agent's messages take 10.5 s to reach its gateway, so its host rightly reads unreachable. A scan fails, and a later one works.
The host now reads reachable, although its link is as slow as before. It is then cut off, and its VM deleted. The VM read `live` for 90 s.
If no scan fails, the host stays unreachable throughout. Provisions ask the hosts first, and were not tried.

**The promise.** A change shows within 10 s, or its host reads unreachable.

**Cause.** An agent that sees again says `Hello` on the same link. `GatewayCore._hello` opens a new connection, which the store takes as not quiet.
But `peer.quiet` stays true, since the agent is still late. `_look_after` logs `Quiet` only when that flag changes, and `_doubts` takes the leader to
know already. So nothing ends it before `DROP_AFTER_S`.

**Fix.** `_hello` logs `Quiet` for the new connection if the peer is quiet. Stored logs mean what they did.

**Cost.** One more item for such a `Hello`. The host stays unreachable until its messages are prompt again, as it does when no scan fails.

**Test.** `test_a_late_agent_that_sees_again_is_quiet_on_its_new_connection_too` in `tests/agent/test_gateway.py`, which failed before. The finder's case on real processes
passed with the fix. It went by the wall clock, so it is not kept.
