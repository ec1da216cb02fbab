# Another request's unfinished create kept a request `uncertain`

**Found by** the simulator, in `restores` seed 500056. Fixed. It erred on the safe side.

**How it showed.** A create broke off and was abandoned. A second request then made a VM under the same VM id, and the store was restored to before both.
The VM's port was replaced. The second request stayed `uncertain` for good, although its VM ran with its mark, and the queue had nothing on it.

**Cause.** The mark proves a VM whole only if no part of its create is still pending. The store counted every pending create of that VM id, and the agent still told of the first.

**Fix.** Only those parts count that belong to the request, or name no owner.

**Cost.** None known.

**Test.** `test_a_create_that_is_still_pending_under_its_vms_id_counts_only_if_it_is_its_own` in tests/ledger/test_marked_vms.py. The seed now passes.
