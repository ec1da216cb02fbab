# `plan conflicts` unbinds the address of a VM on a dark host as stale, and can keep a bare binding over two running VMs

Found by an independent tester (a model), whose part was the operator's tools.

**How it showed.** First, the registrar and the backup both give an address to a port on a host that has never answered,
and another port has taken it. `plan conflicts stale-bindings` removed the dark VM's binding, and the address then read
`live` for the other port. If that host has reported once, the binding stays. Second, two ports have an address that the
backup and a leftover binding give to a deleted port. `plan conflicts duplicate-addresses --keep backup` took it off
both running VMs. `--keep registrar` leaves that conflict out.

The test, with its control, is `tests/outsider/test_class_plan_trusts_bindings.py` (set `ROLLCALL_ALL_ESTATES=1`).

**Cause.** `queries/plans.py`, `_obstacle`, looks only at the sources of rows, and `conflicts._like` calls any binding
without a claim stale. In `conflicts.kept_by`, the rule that a binding alone is nothing to keep is not applied to
`backup` and `other`.

**Fix.** A binding with no claim is no side to keep. It is a side to remove only if no silent host could have its port, and in a
class's plan only if that port is not `unknown` at all. Before the step, everyone who could have the port must answer again.
Proving each step had at first asked only the hosts of the side that stays, which missed this.

**More tests.** The three on stale bindings in `tests/ledger/test_grounds.py`.

**Cost.** While a hypervisor is silent, no binding of an unreported port can be removed, so its conflict stays.
