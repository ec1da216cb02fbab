# An order that waits runs after another installation has obeyed a later store

**Found by** an independent tester (a model), by reading. Fixed.

**How it showed.** A host has two installations of the agent. The first has taken an order, which waits for a save, a scan or the store's leave.
The second obeys a later store. The first then creates the VM, against promise 1.

**Cause.** An agent looked at what its namesakes had obeyed only when a command came.

**Fix.** It looks again just before it calls the actuator, which every action passes through. If one has gone on, the order is refused as `older-generation`.
Looking after each scan lost: a large scan takes seconds to load, and the order begins at the end of that.

**Cost.** One more read in /run for each action. An action that has begun still ends, as it does in a single agent.

**Test.** tests/agent/test_namesake_meanwhile.py, with real drivers over TLS in one process. It was not shown on separate processes.
