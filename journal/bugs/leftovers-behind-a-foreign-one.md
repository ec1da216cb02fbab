# One stale port of neutron's keeps `plan leftovers` from removing Rollcall's own

**Found by** an independent tester (a model), part: plans on real machines.

**How it shows.** OVN is the registrar, and has one port of neutron's that no host has. A VM that Rollcall made is deleted. The queue says of both bindings "The plan
removes these records". The plan lists both, in the order of their addresses, and fails at neutron's with "Draft the plan again". Each new draft is the same,
so Rollcall's binding stays until the other is deleted by hand.

**Promise.** The queue gives the commands that would settle an item. The runbook says that the others must be removed elsewhere, but not that they block these.

**Cause.** `plans.leftovers` asks only whether the source can `unbind` at all. `ovn._unbind` refuses what it did not bind, and `apply` stops at the first failure.

**Fix.** A registrar's row for a port that Rollcall did not make says `cannot=unbind`. `plan leftovers` leaves it out, a `resolve` that needs it is refused when it is
drafted, and the queue says how many records no plan can remove.

**Cost.** One more attribute on each of those rows.

**Test.** tests/real/machines/test_leftovers_under_ovn.py. With no stale port, the binding goes.
