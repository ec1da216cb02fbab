# A lost request is `refused` while another with its VM id is open

**Found by** a developer (a model), by the code. An independent tester (a model), part: the fixes to whom a VM is credited, showed it and found the second case.

**How it shows.** A request makes a VM, the store loses that history, and the VM's host is silent. A second request names the VM id with other terms. While that one is open,
the maker is repeated. It gets 409 `vm-exists`, "Nothing was created", although its VM runs. That is final. There are two cases:

1. The store was restored and the epoch advanced. The host was put in after the copy, and a switch names it.
2. The store is new. The host is in its roster, and the registrar shows the binding to the VM's port.

**The promise.** 5, "`refused` means that the request never makes a VM". docs/api.md gives `history-lost` in both cases.

**Cause.** `jobs.ask` refuses in the ledger, and so passes by `Planner._allowing_for_a_loss`. Its own check, `made.may_have_other_maker`, knows less. It counts only hosts that the store
knew at a cold start which an advance followed, and looks at no binding. So, by the code, a VM that is between hosts has its maker refused too.
It is what remains of [an earlier bug](power-cut-credits-another-request.md).

**Fix.** `made._may_have_met_a_lost_vm` gives `history-lost` in three more cases. An advance has followed a later cold start, and an expected hypervisor has never reported, whenever it was named.
Or the VM's port has had a binding to another address than the open request's. Or the port is reported, and is not from that request's create. The last two leave out a VM id that the store knows to be spent.
The rule hangs on `Ask.heedful`, so older logs keep their answers. It reads neither `cold_before_loss` nor `own_bindings`, which a replica with an older snapshot lacks.

**Cost.** Without those notes it doubts more than the planner. A second request for an open one's VM id is `uncertain`, where it was rightly `refused`, if an earlier try has left a binding to another address.
So it is after a mere power cut and an advance, until each hypervisor that has never reported does so or is retired.

**Test.** `tests/outsider/test_rival_has_the_maker_refused.py` has both cases. In the controls, the host is in the copy, or there is no second request. `tests/ledger/test_older_makers.py` has all three, and the older logs.
