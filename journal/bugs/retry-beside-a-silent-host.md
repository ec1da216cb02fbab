# After a mere power cut, any silent host blocks a VM that this store had refused

**Found by** an independent tester (a model), part: the doubt about a bound port. It showed twice among 587 requests under faults.

**How it shows.** A request binds its port, its create fails, and it is `refused`. Every replica restarts, and every agent reports. The epoch is not advanced.
Later another hypervisor falls silent. A new request for that VM id, on a healthy host, ends `uncertain` (`history-lost`). Without the power cut it is granted.

**The promise.** 6. docs/api.md gives that answer only if "a request that the store does not know has bound its port". It is [an earlier bug](retry-after-a-bind.md) again.

**Cause.** The last line of `inherited._may_be_bound_by_another` counted any binding from before the last cold start. It did not ask whether `State.own_bindings` has it,
or whether every agent has vouched since. `test_but_not_one_that_such_a_store_ordered_in_vain` silences a host only in the cases with no cold start.

**Fix.** Such a binding is no sign if this history ordered it in vain, every agent has vouched since the cold start, and every hypervisor has answered one roll call since.
At that roll call the request would have been granted, and only this history has acted after it. The proof lapses if a host is named that has never answered.
Only the planner reads the rule. No cost.

**Rejected.** Vouching alone. An agent that has lost its disk cannot object to a restore, and first reports are no snapshot: a VM can move between two of them.
So a host that falls silent before that roll call still holds the request up.

**Tests.** `tests/outsider/test_retry_beside_a_silent_host.py`, and `test_after_a_power_cut_its_own_binding_is_no_sign_once_every_hypervisor_has_answered` in `tests/ledger/test_lost_request.py`.
