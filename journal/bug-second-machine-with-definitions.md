# A cloned disk that still defines the first machine's VMs makes them read `absent`

**Found by** an independent tester (a model), part: recent changes to the ledger.

**How it shows.** A hypervisor is silent, and its VM runs on. A second machine starts from a copy of its disk, so it has the credentials and the VM's
definition, stopped. The VM reads `live` and `stopped`, and the queue is empty. Somebody deletes the definition on the copy. The VM reads `absent`, and its
volume is given to a new VM.

**Promise.** Promises 4 and 5. docs/promises.md: if the first of two agents is silent, "what the second lacks reads `unknown`".

**Cause.** The ledger knows that this is another machine, but `stays.take_untold` opens a flight only for what its first report lacks (`thing not in after`).
What the copy also has passes for the very VM, so the copy's later deletion ends it. By the code, the same holds for volumes and bindings that a copy
has at first and drops later: `displaced.keep` keeps no record if nothing was lacking.

**Exports too.** A copy of a storage node has its volumes and no exports, as tgt keeps those in memory. A volume that the first node still exports to a
dark hypervisor is then given to a new VM, with nobody's action. `changes._change_rows` doubts the host only if a *volume* is lacking.

**Fix.** A lacking export makes the host unsure, as a lacking volume does. The record of a displaced machine also lists the VMs that ran there and that its
successor has stopped. If one of them ends there without having run, it gets the flight that it would have had if it had been lacking from the start.

Opening that flight at once was dropped: a host whose board has died comes back with every VM stopped, and all of them would read `moving`.

**Cost.** After a change of board or first card, a VM that ran until the failure and is deleted without being started again needs `abandon`. So does an export
that vanished meanwhile.

**Still open.** What both machines report alike, what the copy starts, and volumes, exports and bindings that it drops later. A copy that does so sends the
reports of the first machine with a new board. Doubting those would take an `abandon` after every such repair, and was not built.

**Test.** `tests/outsider/test_second_machine_with_definitions.py` and `tests/ledger/test_usurped_host.py`, where one test of what stays open is expected to fail.
