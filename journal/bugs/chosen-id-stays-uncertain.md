# After a loss, a request id with no era stays uncertain for good

**Found by** a model, as [a cost of the witnesses](../witnesses.md#costs). Ended: such an id [is now turned down at once](../ids-need-an-era.md), with an error that is no outcome.

**How it shows.** After a restore, or in a store that replaces another, such a request gets `uncertain` with `request-id-unproven`, although every host has answered and nothing ever used the id.

**Why no fix is possible.** A refusal, or a VM that was made and deleted, shows on no host. So the store has the same evidence whether the lost history refused the id, served it or never saw it.
To grant it may make a VM for a `refused` request. To refuse it may contradict `created`. An id with an era says that it is newer than the loss.

**Test.** tests/ledger/test_lost_history_and_vm_ids.py.
