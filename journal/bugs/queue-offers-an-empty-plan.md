# The queue offers `plan leftovers` for a registrar that cannot unbind

**Found by** an independent tester (a model), part: plans and the queue.

**How it shows.** A registrar's `exec` source has no `act`, and one of its bindings is left over. The queue says "The plan removes these records", and prints
`rollcall plan leftovers`. That ends with `nothing-to-do`, and gives no reason. The item stays.

**The promise.** docs/runbook.md: the queue has one item for each cause, with the commands that would settle it.

**Cause.** `queue/unused.py` counts what no plan can remove by `is_beyond`, which reads only the row's own `cannot`. `plans.leftovers` asks `Steps.can_make`, which reads the host's too.
By reading, the same goes for exports.

**Fix.** The queue asks `Steps.can_make` too, for bindings and for exports. It says how many records no plan can remove, and offers `explain` if that is all of them. It costs nothing.

**Test.** `tests/outsider/test_queue_offers_an_empty_plan.py`.
