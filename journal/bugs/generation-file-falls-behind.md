# An agent's `generation.json` stayed old, or went back

**Found by** an independent tester (a model). Fixed.

**How it showed.** After a full disk, or with an old state folder, the agent later created a VM for an older store.

**Cause.** A write counted as done before it was tried, and any other generation replaced the saved one.

**Fix.** A failed write is repeated with each save of the memory. A generation that the present key signed is never replaced by a lower one.

**Cost.** None known.

**Tests.** tests/agent/test_failed_saves.py.
