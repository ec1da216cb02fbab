# A request for an existing VM's id stayed in doubt, and the queue offered to delete that VM

**Found by** the simulator, `medium` seed 32000463.

**How it showed.** A request named the id of a running VM, and was still open at a cold start that an `epoch advance` followed. It was never refused.
The queue listed it as uncertain, with `rollcall plan delete` for the running VM, as if the request had half made it.

**Cause.** Any row under the id counted as what a lost history might have made.

**Fix.** A VM that the backup has, or that was reported before the request, is not the request's if that never had a host: any history would have refused it.
It is refused once every hypervisor has answered, and no deletion is offered.

**Test.** `test_a_request_for_an_older_vms_id_is_not_taken_to_have_made_that_vm` in tests/ledger/test_grants.py. The seed now passes.

**Cost.** None. A VM that is newer than the backup and first reported after the request still leaves the request to `abandon`, but [is not offered for deletion](queue-offers-anothers-vm.md).
