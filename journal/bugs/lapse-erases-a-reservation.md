# A restored store lets a reservation lapse, and has its last copies erased

**Found by** an independent tester (a model). Fixed.

**How it showed.** A copy of the store has a request to reserve still open. The caller then hears `reserved`, the store is restored, and the reserved host loses both folders or is retired.
Its two [keepers](reservation-lost-with-its-host.md), a switch and a storage node, come back late with their disks whole. By then the store had saved `lapsed`. It had their copies erased, and gave the address to another VM.

**Promise.** A reservation is lost only if the store, its host and its keepers all lose it.

**Cause.** A lapse waited for the hypervisors alone, since only they have VMs, but any host can be a keeper. And `_recover` took every saved outcome for the end of the reservation, though some are given only for want of news.

**Fix.**

- A request to reserve does not lapse until every host has reported since the cold start, or is attested or retired. Nor does a cancel say before then that there is no such reservation. See `repeats.unheard_keepers`.
- A copy whose request has lapsed, was abandoned or was lost with its host is recovered like any other, and replaces that outcome. Entries of 0.5.0 replay as they did.

To keep `lapsed` beside the recovered reservation lost on paper: the caller would go on hearing that it has nothing, and so would never cancel.

**Cost.** While a switch or a storage node is silent after a cold start, earlier requests to reserve stay `uncertain`, and open ones keep their parts.
If a keeper that was attested or retired comes back, `lapsed` turns into `uncertain`.

**What is left.** A second tester (a model) found that a cancel of a lapsed request is answered but not recorded. If such a keeper then returns, the reservation is held again until a second cancel. Nothing is given twice. It has an expected failure.

**Tests.** tests/ledger/test_lapsed_reservations.py, for each kind of keeper and for copies with and without the request.
