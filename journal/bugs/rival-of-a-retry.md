# The rival of a retry stays `uncertain`, in a store that has lost nothing

**Ended by [eras](../eras.md).** No binding is a sign of a lost history.
The tests are in `tests/ledger/test_eras.py`. What follows describes the earlier rules.

**Found by** an independent tester (a model) of the newest fixes to the ledger, on real processes.

**How it shows.** A create fails, and leaves its binding. The VM id is tried again, on another address. While that request is open, a third has the same VM id and other
terms. It is answered `uncertain`, with `history-lost`, and stays so. No process has failed. On 74eb826 it is `refused`, with `vm-exists`.

**The promise.** 6: what the evidence decides is decided with no human.

**Cause.** `made._may_have_met_a_lost_vm` takes any binding to the VM's port, other than at the open request's address, for a sign of a lost history. That includes
the one that this history ordered for the first request.

**Test.** `tests/outsider/test_rival_of_a_retry.py`. In the control, the first request has another VM id.
