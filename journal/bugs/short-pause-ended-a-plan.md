# A pause of a few seconds in an agent ended the plan that it was carrying out

**Found by** an independent tester (a model), part: guards.

**How it showed.** `plan-lapsed`, "restarted, or does not answer", in reply to that agent's own report.

**Cause.** After a silence a host counts as reachable only once it has answered a new call. The report of the finished step came
first, and the next step gave up at once.

**Fix.** A step waits up to a minute for its host and for its witnesses, as long as the agent is the same process. Only a host that
was disconnected before `apply` fails the plan at once.

**Test.** `test_a_short_pause_costs_only_time` in `tests/ledger/test_grounds.py`.

**Cost.** A host that dies in mid-plan ends the plan a minute later than it did.
