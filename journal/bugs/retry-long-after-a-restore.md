# A store that was once restored doubted its own refusals for good

**Found by** an independent tester (a model), part: access, and the newest fixes.

**How it shows.** The store is restored and advanced, and every host reports. Later one hypervisor falls silent. A new request binds its address, its create fails,
and it is `refused`. The caller asks for the same VM on a healthy host, under a new request id. That ends `uncertain` with `history-lost`, although this store made the binding.

**The promise.** 6. docs/api.md gives `history-lost` only if "a request that the store does not know has bound its port". It is [an earlier bug](retry-after-a-bind.md) again.

**Cause.** Since 598fa51, `inherited._may_be_bound_by_another` counted every binding to the port once `State.cold_before_loss` is set, and nothing clears that. It did not ask whether
the silent host has reported since the loss, or who ordered the binding.

**Fix.** After a proved loss the ledger notes which bindings it orders, and when (`State.own_bindings`). One that was first reported after that order is no sign of a lost
request, once every hypervisor has reported. The note goes when the request makes its VM or ends `uncertain`, and at every cold start, since the store may be a copy again.
Only proposals read it, so a stored log keeps its answers.

**Not chosen.** To end the doubt when every hypervisor has reported. They report at different times, so a lost history's VM can pass between two, and its binding is then the only sign.

**Cost.** A small record for each of the last 50,000 such refusals, in a restored store only.

**Tests.** `tests/outsider/test_retry_long_after_a_restore.py`, and the last test of `tests/ledger/test_lost_request.py`, with three stories that must stay in doubt.
