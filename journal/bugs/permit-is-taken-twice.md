# A restarted agent took a hand-back's permit twice

**Found by** an independent tester (a model). Fixed.

**How it showed.** An agent was killed after `unhold`. Someone held the daemon by hand, and the next agent released it on the same signature.

**Cause.** Used permits were only in memory.

**Fix.** `memory` has hashes of the generation's last eight, saved before the release. A later agent answers done if the daemons are free, and otherwise refuses.

**Cost.** If an agent dies between that save and the release, the batch fails, and needs `handback --again`.

**Tests.** tests/handback/test_permits.py. The tester's `permit_is_taken_twice` ran right afterwards, unadapted, and so did its control.
