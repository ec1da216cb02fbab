# A store that was once restored doubts its own refusals for good

**Found by** an independent tester (a model), part: access, and the newest fixes.

**How it shows.** The store is restored and advanced, and every host reports. Later one hypervisor falls silent. A new request binds its address, its create fails,
and it is `refused`. The caller asks for the same VM on a healthy host, under a new request id. That ends `uncertain` with `history-lost`, although this store made the binding.

**The promise.** 6. docs/api.md gives `history-lost` only if "a request that the store does not know has bound its port". It is [an earlier bug](bug-retry-after-a-bind.md) again.

**Cause.** Since 598fa51, `inherited._may_be_bound_by_another` counts every binding to the port once `State.cold_before_loss` is set, and nothing clears that. It does not ask whether
the silent host has reported since the loss, or who ordered the binding.

**Test.** `tests/outsider/test_retry_long_after_a_restore.py`.
