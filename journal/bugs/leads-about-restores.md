# Four leads about restores and returning replicas

**Found by** independent testers (models), in one run each or by reading the code. Three were then reproduced.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| After a restore, a delete that had been carried out was reported as "not sent" | The plan was open in the copy, and lapsed as if the copy were all that had happened | If a cold start came after the plan began, its remaining steps "may have been carried out", unless their agents have reported since in the plan's generation (`runs._may_have_run`) | `tests/ledger/test_lost_history.py` |
| A store restored from before a new signing key was not `rolled-back` until `epoch renew` | Agents declined its signature before they looked at its history | They say `continuity` if, by its own word, it is their store and lacks their position or generation. The gateway checks their receipt as usual | `tests/agent/test_replaced_key.py` |
| A `data/revoked` that was damaged at run time barred nobody | The log replaced its list with what it could read, and the store wrote the file only when the list grew | The log only adds to its list, and the store mends the file whenever it changes | `tests/faults/test_access.py` |

**Cost.** One field in a plan's record, and a `stat` with each round of the store's chores once anything is revoked. A plan that lapses after a power cut,
before its agent is back, also says that its steps may have run.

**The fourth cannot happen.** A returning replica does pass lease renewals on before its log has been compared. But a renewal's answer carries the
leader's nonce, and a gateway counts it only beside a feed with that nonce, which a given-up history cannot give
(`tests/agent/test_lease_of_another_history.py`). A read index is a bare number, and so needs the check. The override's cold start has also ended
every earlier gateway's lease in the new history.
