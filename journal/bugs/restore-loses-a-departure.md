# After a restore, a VM between hosts reads `absent`, or is made twice

**Ended by [eras](../eras.md).** An id of an ended era makes nothing. A chosen id waits until no host can have its port.
The tests are in `tests/ledger/test_eras.py`. What follows describes the earlier rules.

**Found by** an independent tester (a model), part: clients' records under load and faults.

**How it shows.** Copy the store. A VM leaves its host by migration, with a cause and an id, and the store saves that. The host's agent restarts, with its disk.
The copy is restored and the epoch advanced, while the VM has yet to arrive. Every host answers.

1. If a request made that VM after the copy, the same `provision --request` answers `created` again and makes a second VM, although the registrar
   still binds the first one's port.
2. If the VM is in the copy, and has no binding or export, it reads `absent`, its address `reserved` and the cloud `complete`.

No restart is needed if the restore comes over a minute after the departure (`KEEP_ACKNOWLEDGED_S`). Both showed so, once each, with a wait of 70 s.
Once, under load, a VM that a lost history had made and that was then deleted was made again by a repeat. Nothing was left to show it.

**The promise.** 5, no VM id is given out twice, and 4, what is moving reads `unknown`. Both hold through a restore. The fault table gives the cost of a lost
arrival or end, but not of a lost departure.

**Cause.** An agent keeps a departure on disk only until a store has saved it, and then in memory for a minute. So the restored store never hears of the flight.
In 1, `inherited.possible_holders` takes a whole roll call for proof that the binding's VM was never made, although rule 4 counts a binding as the trace of a VM between hosts.
In 2, the VM is missing from a baseline with no cause, which passes for a deletion even in a store that knows that it has lost history.

**Fix.** For 1, the planner ends a request as `history-lost` if no host has told of its VM, and its port has a binding from before a restore or from a
baseline since (`inherited.may_be_between_hosts`). For 2, a VM that is missing with no word from its host's first report since a restore is in flight,
like one that vanished midway (`stays._spans_a_loss`). A cold start that an advance followed counts as a restore, as it does elsewhere. The second rule hangs on
`Opened.wary`, so older logs mean what they did. Keeping saved departures on disk for longer was rejected: a copy may be of any age.

**Cost.** A VM of the copy that was deleted in the lost history needs `abandon`, if no agent remembers that. So does one that went with no cause, while its agent
was down, across a power cut and an early advance. Hosts whose migrations `overlap`, as under libvirt, are exempt. A lost request that bound its port and made nothing needs a new id.

**What is left.** If the lost history made the VM and no registrar binds its port, nothing shows it while it is between hosts, or once it is deleted. The
log is then that of a new request, and a repeat makes it again. [Its address can be given out too](address-of-a-lost-flight.md).
A new store [now doubts a bound port as well](lost-vm-made-beside-its-binding.md).

**Tests.** `tests/outsider/test_restore_loses_a_departure.py` and `tests/ledger/test_lost_departures.py`.
