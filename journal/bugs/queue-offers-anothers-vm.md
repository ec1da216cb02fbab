# The queue offered to delete somebody else's new VM

**Found by** an independent tester (a model), part: clients' records under load and faults, seed 51021.

**How it showed.** A request named the id of a VM that somebody else had just made, and was open through a power cut and an `epoch advance`. It stayed in doubt,
and the queue offered `rollcall plan delete` for that running VM.

**Cause.** The queue went by `made.may_be_its_own`, which holds for any VM that is not known to be [older than the request](older-vm-taken-for-made.md).
That is reason enough not to refuse the request, but not to delete.

**Fix.** `made.has_half_made`: this history has ordered the create, the VM is on that host alone, and it has had the request's port or is marked as defined and never started.
Nothing is offered for a request that was open in a restored copy, since the lost history may have handed its VM to a caller. Only the queue reads this rule.

**Test.** The first two in `tests/ledger/test_whose_vm.py`.

**Cost.** A half-made VM without that evidence gets no command in the queue, though `plan delete` still takes it.
The request still stays `uncertain` until `abandon`, which leaves the VM alone: a lost history may have made it and then removed its port.
