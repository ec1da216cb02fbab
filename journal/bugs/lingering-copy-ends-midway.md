# The copy of an aborted migration, removed late, passes for the arrival of the retry

**Found by** an independent tester (a model), part: the core's verdicts and plans. It is a form of what [the last fix](earlier-copy-ends-midway.md) left, but
needs no late report, no fault and no second VM.

**How it shows.** A migration from `a` to `b` is aborted, and its `migrating-in` copy stays on `b`. The VM sets out again, and vanishes from `a` with no cause while
`migrating-out`. It reads `moving`. A roll call later the old copy is removed, as `deleted`. The VM reads `absent`, and after a `release` another VM gets its address.

**The promise.** Promise 4. docs/evidence.md: "A copy that was there before the migration does not count."

**Cause.** `flights._follows` knows that a copy was there before only if a roll call lies between its beginning and the retry's, and the store has no reason to call one then.
`flights.midway` took any `deleted` stay for an arrival, even one that was never more than `migrating-in`. `tests/ledger/test_order_of_stays.py` expected that, in the second half of
the story `b=migrating-out call +a=migrating-in call b?` with `a!`. It fits a VM that is deleted in mid-migration too, but there `moving` costs only an `abandon`.

**Fix.** Only a stay in which the VM has run ends a midway flight. That also leaves out a stopped definition whose beginning is told late. The rule hangs on
`Opened.wary`, so older logs mean what they did.

**The test that was wrong.** That story's second half expected `absent` for the very reports of this bug. It now expects `moving`. The same story with a
copy that runs before it is deleted takes its place among those that a roll call decides.

**Cost.** `abandon`, for a VM whose source gives no causes, and that is deleted before it has run at its destination.

**Tests.** `tests/outsider/test_lingering_copy_ends_midway.py` and `tests/ledger/test_order_of_stays.py`.
