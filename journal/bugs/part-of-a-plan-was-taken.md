# The store carried out any consecutive steps of an approved plan

**Found by** an independent tester (a model), part: guards.

**How it showed.** `POST decide` with the second approval of "detach, then unexport" cut a running VM off its disk, and `apply` of
the whole file then said "done, 1 of 1". Since the check that an export is unused, the harm was gone but the part was still
accepted, and used up the plan's id.

**Cause.** Each step is signed by itself, since its agent must check it. None said how many there were.

**Fix.** Each approval signs the number of steps, beside the plan's hash and its own place. The store takes all or none.

**Test.** `test_part_of_a_plan_is_refused` in `tests/ledger/test_grounds.py`.

**Cost.** None. An older release's approvals lack the number. They must begin with the first step, so at worst the plan stops
early, and [only some actions](old-approve-drops-kept.md) are taken from them.
