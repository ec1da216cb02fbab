# A repeat makes a VM again while it is between hosts, although its port is bound

**Found by** an independent tester (a model), whose part was flights across a restore. The first form is fixed, and the second is open.

**How it shows.** A VM is made in a subnet with a registrar, and leaves its host with a cause and an id. The store's history is lost. The request is
repeated before the VM has arrived, and gets `created` and a second VM, if

1. the store was restored, and the registrar has changed any attribute of the binding since its first report, such as the chassis that it points to; or
2. the store is a new one.

**The promise.** 5: no VM id is given out twice.

**Cause.** In 1, `inherited.may_be_between_hosts` looks for a binding that was told in a baseline, or before the cold start. `bindings_to` leaves out rows that
ended as `changed`, and the row that replaces one is neither. In 2, the check is skipped in a store's first term, [on purpose](bug-restore-loses-a-departure.md).

**Fix.** For 1, the planner counts a binding's `changed` rows too.

**What is left.** That holds until history drops the binding's first row. Doubting every binding that this history did not order would cover that, and was
tried. It failed nine cases of `tests/ledger/test_lost_request.py`, which expect a grant once every hypervisor has answered, so it was taken out.
For 2, no change was tried: `tests/ledger/test_lost_history.py` expects a new store to finish a request that had only bound its port, and the reports are the same.

**Tests.** `tests/outsider/test_lost_vm_made_beside_its_binding.py`. The second is expected to fail, and passes if the VM has not left. Also `tests/ledger/test_lost_departures.py`.
