# `resolve ip` unbinds a port that has the address again under an overlapping subnet's id

**Found by** a developer (a model), from a lead that came of reading the code. It was shown on the ledger alone, not with real processes.

**How it shows.** Subnets s and t overlap on one network. The losing port has the address in s, and its binding in t. After the plan's
`unassign`, the port takes the address again. The `unbind` is still sent. With both rows in t, the plan lapses.

**Cause.** `Grounds._to_duplicate` sought the port's claim only under the binding's own key.

**Fix.** It also asks `Spaces.elsewhere`, as the check of a leftover does. This is in `apply`, so it hangs on `across`, a new field of decisions.
[A wider rule](stale-binding-is-not-stale.md) has since taken its place, under the same field.

**Cost.** One more field in a log entry and in a snapshot.

**Test.** `test_a_binding_stays_if_its_port_has_the_address_again_under_any_id` in `tests/ledger/test_grounds.py`.
