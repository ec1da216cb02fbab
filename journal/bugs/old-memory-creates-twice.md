# An agent that comes back with an older copy of its memory runs a create again, so one request makes two VMs

Found by an independent tester (a model), whose part was plans, the queue, actions and grants.

**How it showed.** An agent is killed after its create has made the VM. The VM migrates to a host whose agent is paused. The first
agent starts with a copy of `memory` from before the order. The store sends the create again, and the VM and its address are on two
hosts. With the memory left alone, the provision goes into doubt and nothing runs twice. docs/agents.md says not to restore that
file, but names only trust in an old store as the price.

**Cause.** The old memory's `creates_from` is earlier than the order's session, and its list lacks the order. `jobs._settle_order`
takes that as proof that the create never ran. Nothing checks that the memory is at least as new as the order.

**Fix.** After an agent's restart a create is sent again only once every hypervisor has answered with no trace of the VM. What is left, and the cost,
are in [create-outcome-guessed](create-outcome-guessed.md).

Test: tests/outsider/test_old_memory_creates_twice.py.
