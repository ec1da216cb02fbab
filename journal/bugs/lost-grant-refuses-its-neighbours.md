# A create that loses its grant has those behind it refused

**Found by** an independent tester (a model), part: recent changes to the core. It came with the store's leave for a create.

**How it shows.** Eight creates wait at one host, where each takes 10 s. Another host reports the fifth one's address. The fifth
is rightly not made. But the last three, which have nothing to do with that address, are refused for good as `interrupted`: "A fault
interrupted the work on b". There was no fault. Before the change they were created. The fifth gets that code too, not `ip-taken`.

**The promise.** 6, and that a conflict blocks nothing but what it touches (V4).

**Cause.** `jobs._give_leave` denies leave by ending the host's session, which sends every create that waits there back to the
planner. `Placement._step` refuses any that was placed over `STALE_S` ago, and counts the time in the agent's queue.

**Test.** `tests/outsider/test_lost_grant_refuses_its_neighbours.py`. With `ROLLCALL_CONTROL=1` the other host reports another
address, and it passes.

**Fix.** Time in the queue of an agent that answers does not count towards `STALE_S`.

**Cost.** The planner looks through the host's tasks for each such job. Not measured.
