# A retired host takes new VMs

**Found by** an independent tester (a model), with the script `suspects/retired_host_takes_new_vms`. Fixed.

**How it showed.** Its agent started again, and it got a customer's VM and volume with no decision of the operator's.

**Cause.** Connecting ended the retirement, and nothing remembered it.

**Fix.** `Operator.barred` lasts until `readmit`, or a roster file that names the host while it is retired. Its reports count, but it gets no VM, and the queue has an item for it. Retirements that 0.5.0 logged bar nothing. The certificate is still renewed, so `revoke` that of a machine which has left your care.

**Cost.** One more command for a host that returns to service.

**Tests.** tests/ledger/test_late_grounds.py.

**Rerun.** The script showed the bug before the change. It and its control pass after it.
