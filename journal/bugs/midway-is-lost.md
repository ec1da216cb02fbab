# A VM that was seen to vanish while `migrating-out` reads `absent` after a restart or a cut

**Found by** an independent tester (a model), part: recent fixes.

**How it shows.** A source gives no causes. Its agent sees a VM vanish while it is `migrating-out`. The VM should read `moving`. It reads `absent`,
and after a `release` another VM gets its address, in two cases:

1. The agent is cut off, and restarts with its disk before it reaches the store. The store had saved the `migrating-out` row.
2. The VM had come from another host, with no cause, and that host was cut off and tells of it late.

**The promise.** 4 and 5. docs/evidence.md: such a VM "is in flight too. Any later stay ends that". docs/agents.md: `departures` holds the
departures that no store has saved, so "after a restart a VM that migrated away does not pass for deleted". The known issue is for a move with no trace.

**Cause.**

1. `Departures._unlisted` makes changes only for arrivals. A departure that only `Doorway.find` sees is never written. After the restart
   `stays.take_untold` makes its passage, without `midway`.
2. `flights.midway` accepts any stay whose end was *saved* after the last roll call, although this one ended before the other began.
   Nobody saw it begin, so it cannot be the arrival. By the code, an old twin's deletion or an open stay on a retired host does the same.

**Fix.**

1. `Departures._unlisted` also makes a numbered change for a VM that has vanished while `migrating-out`, so it is kept on disk until a store has saved it.
2. In `flights.midway`, a stay that nobody saw begin ends the flight only if it surely ended later: after a later roll call, or later on the same host.

No release tells `midway`, so their logs mean what they did.

**Cost.** The agent writes `departures` for each such VM. One that lands on a host before that host's first report, and is deleted before the next
roll call, stays `moving` until `abandon`.

**The case that was left.** If the first host of case 2 had seen the VM arrive, its stay passed for the arrival, since `Stay` did not record when
it began. So did a twin that was deleted later, a definition left behind, and an open stay on a retired host. Shortening a long itinerary
could also drop the midway stay in favour of an earlier one that was told later.

**Its fix.** A stay records the report that told of its beginning, and the roll call before that (`came`, `came_after`). For one that nobody saw begin,
the host's rows give the first. `flights._follows` asks for proof, on top of the old rule: the other stay surely outlasted the midway one, and is not
known to have been there before the migration. A later beginning [was not enough](earlier-copy-ends-midway.md). Asking only that it did not surely begin earlier would not do: with no roll call between the two
arrivals the stays fit either order. `flights.last_midway` is what a shortened itinerary keeps. The fields are filled only
under `Opened.timed`, so an older log keeps its meaning. A VM that vanishes behind a gateway of an earlier version gets the old rule.

**Its cost.** Two numbers a stay, and a look at the VM's rows when one that nobody saw begin ends. `abandon`, if no roll call puts the two stays in order.
That takes a source that gives no causes, and a VM that arrives, leaves and is deleted while one of the two hosts is cut off, or all between two roll calls.

A VM that vanishes while no agent runs is [a move with no trace](passes-for-a-deletion.md), even if its last row says `migrating-out`.

**Test.** `tests/outsider/test_midway_is_lost.py` and `tests/ledger/test_order_of_stays.py`.
