# A plan that was open in a copy of 0.3.0 leaves out steps that it has carried out

**Found by** an independent tester (a model), part: recent fixes to restores, upgrades and rosters.

**How it shows.** The store's disks are copied under 0.3.0 while a plan of 40 steps runs. All 40 are then carried out. This version is started on the copy,
and the epoch is advanced. The plan fails with "Steps that may have been carried out: 1-8". With a copy that this version wrote, it says 1-40.

**The promise.** A fault never costs a right answer. The operator is led to think that 32 approved removals did not happen.

**Cause.** `runs.advance` takes a plan with no entry in `State.last_calls` for a new one, and sets `Run.began` to the present index. A converted plan has no
such entry, so it seems to have begun after the cold start, and `_may_have_run` finds nothing.

**Test.** `tests/outsider/test_upgraded_plan_forgets_cold_start.py`.

**Fix.** `Run.began` is set where the plan is applied, and nowhere else. A converted plan keeps 0, which is before every cold start.

**Cost.** None.
