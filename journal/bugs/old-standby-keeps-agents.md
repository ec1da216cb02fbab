# An old standby keeps agents from the store in charge

**Found by** an independent tester (a model). Open: no fix was tried yet.

**How it showed.** One of an agent's addresses led to an earlier store of the same site, which stood by. The agent stayed there, and was `silent` at the store that it obeys.

**Cause.** `Fence.judge` admits any store with no generation as an observer, and the agent never leaves one.

**A fix to try.** An agent that remembers another store tries its other addresses before it settles for an observer.

**Test.** tests/agent/test_agents_left_astray.py
