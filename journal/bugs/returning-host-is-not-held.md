# A dark host that returns after the release has begun is not held

**Found by** an independent tester (a model), on a schema of its own. Open.

**How it shows.** A host is dark through the repair, so the database lacks its newer VMs. It returns during or after the hand-back. Its old daemon was never held, and reaches the repaired database.
The tester's daemon destroys any guest that its database lacks, and would have destroyed two. The hand-back [names the host and keeps it from the scheduler](late-host-was-not-named.md), and tells the operator to keep it from the control plane.

**Cause.** A hold is a signed plan, with a step for each host that answers. No plan runs once provisioning is closed.

**What might end it.** Neither has been tried.

- The release's signature could also hold any host that it leaves for later, as soon as that answers. The daemon may still reach the database before its agent reaches the store.
- The control plane could shut the host out until it has passed, as by its message bus's account. Only that wins the race, and it differs for each control plane.

**Test.** tests/handback/test_host_left_for_later.py has the first as an expected failure.
