# A second VM was refused an RBD volume that only the backup knew to be multi-attach

**Found by** an independent tester (a model), part: guards.

**How it showed.** The volume read `multiattach=true`, and the provision failed with `volume-in-use`.

**Cause.** The storage agent's guard believed its own row, although that row says that it cannot see the column. Only `create` was
given the store's word.

**Fix.** `export` quotes the volume's row too. The agent believes it only where its own row says `unseen=multiattach`.

**Tests.** The last in each of `tests/agent/test_fitness.py` and `tests/ledger/test_sick_agents.py`.

**Cost.** None.
