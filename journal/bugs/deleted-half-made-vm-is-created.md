# A half-made VM reads `created` once it is deleted

**Found by** an independent tester (a model), under load. Open.

**How it showed.** On a host with `starts=last`, a create broke off with its VM defined and no port. Someone started that VM. After a cold start it
was deleted, as the queue advises. The request was then saved as `created`, with a port and an address that the VM never had.
A caller that believes this asks for no other VM. If nobody starts the VM, the request is not `created`.

**The promise.** `created` means that the VM was made with the ports given.

**Cause.** `whole` in `rules/grants/made.py` knows that a create broke off only while its parts are pending. A deletion ends those, in `_stands`
in `facts/fleet/pending.py`, and `_keep_doubts` in `facts/eras.py` passes over a deleted VM. The ended row's `made_with` then supplies the addresses.

**Fix.** The agent and the store remember that the create broke off, after it has stopped holding anything. Such a request is `created` only by rows that were seen.
A flag on the job would not have outlasted a restore. `abandon`, `retire` and a create that left no trace lost the same knowledge. See [pending actions](../pending-actions.md).

**Cost.** An agent keeps its last 256 broken creates, and the store 100,000.

**Tests.** tests/outsider/test_deleted_half_made_vm_is_created.py and tests/ledger/test_broken_creates.py.
