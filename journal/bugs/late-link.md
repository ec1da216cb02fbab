# A host behind a link that had grown 20 s slow stayed `live`

**Found by** an independent tester (a model), part: history.

**How it showed.** The delay from an agent to its gateway grew with no gap of 4 s. A VM deleted there read `live` 15 s later, in a complete cloud.

**Cause.** The gateway timed silence from a message's arrival, and nothing measured its age.

**Fix.** A ping carries the gateway's time, and the pong returns it. With no answer to any ping of the last 9.25 s the host is quiet, whatever else arrives.

The agent's own stamp would need no new field. But it shows only a change of delay, and must forgive 5% for drift, so a lasting delay is soon forgotten.

**Test.** `tests/agent/test_late_links.py`.

**Cost.** A host whose round trip stays over 9.25 s is unreachable, and one just below that comes and goes.

The first limit tried was 8 s, but an existing fault test requires that a host which is steadily 8 s late is reachable. That leaves no margin: with simulated clocks, and
delays that jump from 8 s to 9 to 11 s, a change stayed hidden for up to 9.95 s. A scan's own time and the commit come on top.

**Two estates changed.** `slow_15` and `slow_host_in_reach` expected a host that is steadily 15 or 12 s late to count as answering, which the promise
of 10 s forbids. They now require that it reads `unknown`, blocks its subnet, and recovers by itself. `slow_host_in_reach` keeps its old
expectation at 8 s. We first blamed the limit for overdue agents, and raising that changed nothing.
