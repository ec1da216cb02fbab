# A VM that was seen to vanish while `migrating-out` reads `absent` after a restart or a cut

**Found by** an independent tester (a model), part: recent fixes.

**How it shows.** A source gives no causes. Its agent sees a VM vanish while it is `migrating-out`. The VM should read `moving`. It reads `absent`,
and after a `release` another VM gets its address, in two cases:

1. The agent is cut off, and restarts with its disk before it reaches the store. The store had saved the `migrating-out` row.
2. The VM had come from another host, with no cause, and that host was cut off and tells of it late.

**The promise.** 4 and 5. docs/evidence.md: such a VM "is in flight too. Any later stay ends that". docs/agents.md: `departures` holds the
departures that no store has saved, so "after a restart a VM that migrated away does not pass for deleted". The known issue is for a move with no trace.

**Cause, by reading.**

1. `Departures._unlisted` makes changes only for arrivals. A departure that only `Doorway.find` sees is never written. After the restart
   `stays.take_untold` makes its passage, without `midway`.
2. `flights.midway` accepts any stay whose end was *saved* after the last roll call, although this one ended before the other began.
   Nobody saw it begin, so it cannot be the arrival. By the code, an old twin's deletion or an open stay on a retired host does the same.

**Test.** `tests/outsider/test_midway_is_lost.py`. It passes with no restart, and if the first host tells in time.
