# A change shows late if its report is held up and its gateway then dies

**Found by** the simulator, in 3 of 100 `stalls` seeds.

**How it shows.** A VM stops just after a scan. Its host stays in touch and reports that 3 s later, but the path of batches to the log has stalled. The gateway dies
before the report has waited 4 s. The VM reads as running for up to 13 s.

**The promise.** A change shows within 10 s, or its host reads unreachable.

**Cause.** Three waits add up: `poll_s`, the 4 s after which a renewal says that a change is unsaved, and the lease. A renewal warns early of a host that has
[missed a ping](change-shows-late.md), but not of one whose report waits.

**Fix.** Another early warning would have been a third special case. [Dated signs of life](../dated-signs-of-life.md) give the date of what the store holds of each host.

**Test.** `tests/sim/test_change_shows_late.py`, and the `delays` seeds.
