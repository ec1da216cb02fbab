# A host that goes dark after its hold gets no warrant

**Found by** an independent tester (a model), in two runs of two. Open.

**How it shows.** All daemons are held, and then one host loses power. `plan hold` says that there is nothing to do. The host boots, and its daemon runs free until the operator holds it or signs the release.

**Cause.** The first hold gave [warrants](../warrants.md) only to hosts that were silent then. For a later one, `_may_run_free` in replica/queries/plans.py counts a daemon that was last seen running, and not one that was last seen held.

**What should end it.** A hold could give a warrant to every host that it holds, so that a reboot needs no second plan. That was not tried.

**Test.** The last of tests/handback/test_warrants_of_a_hold.py has an expected failure, beside its control.
