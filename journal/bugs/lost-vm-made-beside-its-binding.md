# A repeat makes a VM again while it is between hosts, although its port is bound

**Found by** an independent tester (a model), whose part was flights across a restore. It is fixed.

**How it shows.** A VM is made in a subnet with a registrar, and leaves its host with a cause and an id. The store's history is lost. The request is
repeated before the VM has arrived, and gets `created` and a second VM, if

1. the store was restored, and the registrar has changed any attribute of the binding since its first report, such as the chassis that it points to; or
2. the store is a new one.

**The promise.** 5: no VM id is given out twice.

**Cause.** In 1, `inherited.may_be_between_hosts` looks for a binding that was told in a baseline, or before the cold start. `bindings_to` leaves out rows that
ended as `changed`, and the row that replaces one is neither. In 2, the check is skipped in a store's first term, [on purpose](restore-loses-a-departure.md).

**Fix.** A binding to the request's port that this history did not order is the trace of a VM that may exist, in any store, and even if it has ended.
`State.own_bindings` says which ones it did order. It was kept only after a proved loss, and only until the next cold start. Now every store keeps it, and an advance for
which not every agent has vouched drops what the copy had. So the rule needs no old row, and holds after history has dropped the first.

Such a request waits for every hypervisor. If none has told of the VM, it ends as `history-lost`, and the refusal says to let migrations end and then to use new ids.
It is granted only where every hypervisor's migrations `overlap`, as under libvirt, since a roll call then finds every VM. A binding from before a restore
bars it even there, as it did. Only proposals read the field, so a stored log keeps its answers.

**Cost.** Unless migrations overlap, a new store no longer finishes a request of the old one that had only bound its port. That takes a new request id and VM id.
The same goes for a VM id whose create went to a host that was then retired, and for a binding that a failed request left before the upgrade, if only a snapshot has it.
While a hypervisor is silent, a new store now also doubts a binding that came after its registrar's first report.

**Tried before.** Counting the binding's `changed` rows mended 1 only until history dropped the first of them. The present rule was once taken out because
tests expected a grant after every hypervisor had answered. Their reports also fit a VM in flight. They now require the grant where migrations overlap, and `history-lost` elsewhere.

**Tests.** `tests/outsider/test_lost_vm_made_beside_its_binding.py`, and `test_lost_departures.py`, `test_lost_request.py` and `test_lost_history.py` in `tests/ledger`.
