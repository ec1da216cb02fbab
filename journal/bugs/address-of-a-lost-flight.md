# The address of a VM that a lost history made is given out while the VM is between hosts

**Ended by [holds](../holds.md).** The VM's last host still holds its address, or is unsure for `gap_s` after its agent's restart.
Its stories now pass, in `tests/ledger/test_moves.py` or the tests named below. The rest describes the count that holds replaced.

**Found by** reading the code, and shown on real processes by a developer (a model).

**How it shows.** Copy the store, and make a VM in a subnet with no registrar. The VM leaves its host with a cause and an id, and the store saves that. The host's agent restarts.
Restore the copy and advance the epoch, while the VM has yet to arrive. Another request that names its address gets `created`. If the agent was not restarted, it tells of
the departure again, and the request is not granted. Hosts whose migrations `overlap`, as under libvirt, always have the VM.

**The promise.** 5: no address is given out twice.

**Cause.** An agent [forgets a departure once a store has saved it](restore-loses-a-departure.md). The copy never had the VM, no host has it, and no registrar binds its address.
So no report names the address, and a whole roll call proves it free.

**Why it is not fixed.** The restored store's log is the same as if the VM had never been made, and nothing bounds how long a flight lasts. Its only safe rule would close every such subnet
after each restore or rebuild until an operator speaks, which promise 6 forbids. The evidence would have to come from the agent, which could keep each departure until a store says that its flight has ended.
That needs a new message, fails with a lost disk, and was not tried.

**Test.** `tests/outsider/test_lost_flight_with_no_witness.py`, expected to fail.
