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

Not fixed.
