# An address that a port holds under a subnet of another network is unbound, and given out

**Found by** an independent tester (a model), part: plans and the queue. It is the lead that [an earlier fix](stale-binding-is-not-stale.md) left.

**How it shows.** Subnets s and t have one range. s states network n, and t states m. A running VM's port is on n all the same, and its host reports its addresses under t:
its own, and 10.1.0.5 as held (`witness=true`). `plan leftovers` removes the binding of 10.1.0.5 in s, and a provision in s then gets that address.
If it was never bound, the provision gets it at once. No fault is needed, but t's row must disagree with the port. A plain claim in the same place keeps the binding.

**The promise.** Promise 5. docs/machines.md: a held address is never given out. docs/evidence.md, "Bindings in use": a host could be holding it if it
"claims or holds the address, under `*` or any subnet that may be on the same network".

**Cause.** For a subnet that states a network, `Spaces._may_be_on` looks up the ports only of rows whose role is `claim`. So does `_port_networks`. By reading,
`crossings.places` does too, so a subnet with nothing but witnesses on a network is not seen to stray there.

**Fix.** `ledger/held_astray.py` keeps, for each network, the subnets under which its ports have held addresses. `unbinding.mentions` and `proofs._namer` ask it.
It reads new rows only when asked, and checks each hit against the rows, so replicas agree. In `apply` it hangs on `across`, which no release has written, and which a
request now sets as a decision does. Dropping the test of the role in `Spaces` was weighed and not tried: those functions serve verdicts, so stored logs would change.

**Cost.** One more field in each request's entry. The first such question after a start or a compaction looks up the port of every witness.

**Left.** A witness alone did not make t a neighbour of s. That is [fixed since](stray-witness-and-a-dark-host.md).

**Tests.** `tests/outsider/test_stray_witness_is_unbound.py`, which failed before, and `tests/ledger/test_held_astray.py` for each order of the rows, the step, and an earlier log.
