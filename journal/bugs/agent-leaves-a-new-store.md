# Agents leave a new store that observes, and stay with the one that it replaces

**Found by** an independent tester (a model). Fixed. It came with [the fix for old standbys](old-standby-keeps-agents.md).

**How it showed.** An agent has the addresses of a lost store and of a new one. It reports to the new one under `rebuild --observe`. The lost store comes back,
and the agent goes there within seconds. The new store's `rebuild` then cannot fence it. In 60201a99 it stays, and is fenced.

**The promise.** An old controller that comes back costs nothing. The manual assumes that a replaced store is kept off the network, but a connected agent did not need that.

**Cause.** `Line.scout` prefers the remembered store to any observer, and `Line.admitted` ends the search once that store is found.
The agent cannot tell an old standby from a new store that has not yet signed.

**Fix.** An agent that has left an observer for its own store keeps a second connection to it (agent/core/lookout.py). It declines every session there with `other-store`,
so its Hello stands. When that store offers a generation that it may obey, it changes over. Any later generation ends the watch.

Visiting in turns would break the session with the store in charge every minute. Reporting to both would let an old standby drop the host's reservations.

**Cost and limits.** The observer shows the host as `declined`. If the observer is gone, the agent goes on dialling it. It watches one store at a time, and forgets it at a restart.
The other store then treats the host as silent, which costs time only. tests/agent/test_agents_left_astray.py crosses who signs with which link fails.

**Test.** tests/outsider/test_agent_leaves_a_new_store.py
