# Agents leave a new store that observes, and stay with the one that it replaces

**Found by** an independent tester (a model). Open. It came with [the fix for old standbys](old-standby-keeps-agents.md).

**How it showed.** An agent has the addresses of a lost store and of a new one. It reports to the new one under `rebuild --observe`. The lost store comes back,
and the agent goes there within seconds. The new store's `rebuild` then cannot fence it. In 60201a99 it stays, and is fenced.

**The promise.** An old controller that comes back costs nothing. The manual assumes that a replaced store is kept off the network, but a connected agent did not need that.

**Cause.** `Line.scout` prefers the remembered store to any observer, and `Line.admitted` ends the search once that store is found.
The agent cannot tell an old standby from a new store that has not yet signed.

**A fix to try.** After such a change, go on visiting the addresses that led to an observer, and stay where a later generation is offered.

**Test.** tests/outsider/test_agent_leaves_a_new_store.py
