# The queue's item on traces offered a plan with nothing to do

**Found by** a fuzzed ledger.

**How it showed.** The item named `plan leftovers`, and the plan was empty.

**Cause.** The item offered it for any trace. No plan removes one whose registrar or storage node is silent or cannot act, or an export that another VM uses.

**Fix.** It asks `plans.can_remove_a_trace` first, and otherwise offers only `abandon`.

**Test.** `test_the_queue_offers_a_plan_only_if_it_would_remove_a_trace` in `tests/ledger/test_traces.py`.

**Cost.** If no trace can be removed, the queue looks at them all.
