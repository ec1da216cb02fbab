# An agent whose certificate had expired was still believed and given work

**Found by** an independent tester (a model), part: backups, exports and the fixes to them.

**How it showed.** An agent's certificate expired while it was connected. 15 s later it was still given a VM to create, and its report of that was
believed. The links of gateways and replicas stayed too. So a fleet that was enrolled on one day worked past its expiry, and went silent at the next restart of a gateway.

**The promise.** docs/promises.md: "Replicas refuse and log a certificate that is expired". f662988 had narrowed that, and it is restored.

**Cause.** Only the API looked at a certificate's end after the handshake.

**Fix.** `Link`, which carries every other connection, closes at the first bytes that come after the peer's certificate has ended, and does not read them.
Heartbeats bring such bytes. Both ends check, and each then does what it does for a link that it closed over a revocation or a bad frame. The reason names the certificate,
its end and the machine whose clock judged it. It goes to that machine's log, and for an agent to `rollcall audit`.
No entry's meaning rests on a clock, so a machine with a wild one only cuts itself off, and returns when the clock is right.

An agent logged only the first reason of an outage, which here is "closed by the gateway". It now also logs the first that speaks of expiry.

**Tests.** `tests/outsider/test_expired_agent_stays.py`. `tests/outsider/test_expiry_ends_links.py` has an agent, a gateway and a replica expire,
renews the agent and the replica, and puts an agent's clock and, under load, the leader's 30 years ahead.

**A wrong guess.** The tests' shim first moved only `clock_gettime`. OpenSSL asks `time`, so it still shook hands with expired peers.

**Cost.** One look at the clock for each read from a socket. A machine whose clock jumps past its peers' certificates loses its links at once, and not at its next restart.
An order that is sent between the expiry and the next heartbeat ends as on any link that breaks.
