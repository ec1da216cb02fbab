# A lost request is `refused` while another with its VM id is open

**Found by** a developer (a model), by the code. An independent tester (a model), part: the fixes to whom a VM is credited, showed it and found the second case.

**How it shows.** A request makes a VM, the store loses that history, and the VM's host is silent. A second request names the VM id with other terms. While that one is open,
the maker is repeated. It gets 409 `vm-exists`, "Nothing was created", although its VM runs. That is final. There are two cases:

1. The store was restored and the epoch advanced. The host was put in after the copy, and a switch names it.
2. The store is new. The host is in its roster, and the registrar shows the binding to the VM's port.

**The promise.** 5, "`refused` means that the request never makes a VM". docs/api.md gives `history-lost` in both cases.

**Cause.** `jobs.ask` refuses in the ledger, and so passes by `Planner._allowing_for_a_loss`. Its own check, `made.may_have_other_maker`, knows less. It counts only hosts that the store
knew at a cold start which an advance followed, and looks at no binding. So, by the code, a VM that is between hosts has its maker refused too.
It is what remains of [an earlier bug](bug-power-cut-credits-another-request.md).

**Test.** `tests/outsider/test_rival_has_the_maker_refused.py` has a strict expected failure for each case. In the controls, the host is in the copy, or there is no second request.
