# `rollcall call` waited for ever, in silence, if no rebuild had been ordered

**Found by** an independent tester (a model), part: clients.

**Cause.** It waits until the store is settled and the call is answered. Agents have no session before the order, and a store whose
backup is not all in never settles.

**Fix.** In both cases it refuses at once, and names `rollcall rebuild`.

**Test.** `tests/cli/test_call.py`.

**Cost.** One more request.
