# What an action's outcome rests on

**The problem.** Testers showed 17 ways to get an outcome that nobody had seen. The agent had three tests of a result, each for some actions,
and the store had three ideas of a VM that has run.

**The decision.** `model/actions.py` has one table of what each action leaves behind. The agent's outcomes and the end of a pending action, at the agent and in the store, all read it.
`has_run` is the store's one test of a run. Beyond that:

- An actuator's word never makes an action done. It can make one failed (`ActionFailed`), or uncertain (`HalfDone`).
- Only the store can find that a create which broke off made nothing, since its VM may be on any host.
- A job's end frees only what a report has named.

| Option that lost | Why |
| --- | --- |
| Report saved links and autostart in rows | Every VM's rows would grow, and each scan would ask more, for a rare failure that the actuator sees itself |
| Call every action that broke off uncertain | A script's plain error would hold up the opposite plan for good |
| A create that left no trace needs `abandon` | The evidence can decide it with no human |
| Its agent is unsure of VMs for `gap_s` | One failed script would stop every grant of a volume for five minutes. The job alone waits |
| Save a `lapsed` that has no job, as `created` is | A repeat with wrong terms would then bind the id to those |

Two results need not show: an export on a node that does not list all its clients, and a daemon's `restart`, which the hand-back's watch checks.

These options were weighed on paper. `tests/agent/test_results.py` crosses each action with done, half done, not done, late, and a VM that left.
