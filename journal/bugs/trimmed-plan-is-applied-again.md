# A plan is accepted again after a thousand others

**Found by** a model, by reading. Fixed.

**How it showed.** The store began a plan anew that had ended, done or failed, in the same generation.

**Cause.** Only `plans.runs` told that a plan was used, and it keeps the last 1,000.

**Fix.** `plans.trimmed` keeps the ids of the rest while their generation lasts. Such a plan is refused as `plan-lapsed`, since on `plan-used` a client asks for the result, which is gone. Plans that an earlier release trimmed are not known.

**Cost.** One id in the state for each such plan.

**Test.** The last in tests/ledger/test_runs.py.
