# An old standby keeps agents from the store in charge

**Found by** an independent tester (a model).

**How it showed.** One of an agent's addresses led to an earlier store of the same site, which stood by. The agent stayed there, and was `silent` at the store that it obeys.

**Cause.** `Fence.judge` admits any store with no generation as an observer, and the agent never leaves one.

**Fix.** An observer that cannot prove the agent's remembered position is another store. The agent reports to it, but goes on dialling each
address that has not yet led to another store, every 4 to 60 s. It changes over only when a dial succeeds.

Leaving the observer, as it leaves a declined store, was not chosen: under a new standby the whole fleet would hop for good. One tour of the addresses
would miss a store in charge that is down just then.

**Cost.** Under a new standby, an agent that remembers an earlier store reconnects once for each of its addresses. One with no memory stays where it is.

**Test.** tests/agent/test_agents_left_astray.py
