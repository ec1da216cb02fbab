# Under libvirt, a VM that arrived while the agent was down stays moving once deleted

**Found by** an independent tester (a model), part: the agent, clients and connectors.

**How it showed.** A VM migrates to a host whose agent is down. The agent returns, the VM reads `live`, and it is later
seen to be deleted. It reads `unknown` until `abandon`. This breaks promise 6.

**Cause.** libvirt's departure names its destination by address. `stays.take_untold` makes the arrival's `Passage` with
no aliases, so `flights._ends` finds no match.

**Test.** tests/real/machines/test_unseen_arrivals.py, with `-k test_a_vm_that_arrived_while`.

**Fix.** A stay whose passage has no aliases gets those of its host's row. It costs nothing.
