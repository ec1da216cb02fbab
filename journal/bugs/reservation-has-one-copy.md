# A caller hears `reserved` with one copy on disk

**Found by** an independent tester (a model), on real processes.

**How it showed.** Every other agent was down as the request came, so no keeper could be chosen. None was added when they returned. After a restore and that host's retirement, a rival got the address.

**Promise.** Two copies are on disk before a caller hears `reserved`.

**Cause.** An empty list of keepers passed for one that had answered. That was deliberate, so that no caller waited for a silent host, and a test required it.

**Fix.** While another host has an agent, the caller waits for a second copy, and the store goes on looking for a keeper.

**It fell short,** as a second tester (a model) showed. The host's own copy does not name keepers that were chosen later, so a store that recovered it from there erased theirs.
A host whose own copy names it as a keeper now becomes one again. Of more than four, the first is dropped.

**Cost.** With every other host silent, a reservation is `uncertain` until one returns. The old test's case of three silent hosts now expects that.

**Tests.** `test_with_every_other_host_silent_it_waits_for_the_first_to_return` and the last in tests/ledger/test_forgotten_reservations.py.
