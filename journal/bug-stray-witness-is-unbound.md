# An address that a port holds under a subnet of another network is unbound, and given out

**Found by** an independent tester (a model), part: plans and the queue. It is the lead that [an earlier fix](bug-stale-binding-is-not-stale.md) left.

**How it shows.** Subnets s and t have one range. s states network n, and t states m. A running VM's port is on n all the same, and its host reports its addresses under t:
its own, and 10.1.0.5 as held (`witness=true`). `plan leftovers` removes the binding of 10.1.0.5 in s, and a provision in s then gets that address.
If it was never bound, the provision gets it at once. No fault is needed, but t's row must disagree with the port. A plain claim in the same place keeps the binding.

**The promise.** Promise 5. docs/machines.md: a held address is never given out. docs/evidence.md, "Bindings in use": a host could be holding it if it
"claims or holds the address, under `*` or any subnet that may be on the same network".

**Cause.** For a subnet that states a network, `Spaces._may_be_on` looks up the ports only of rows whose role is `claim`. So does `_port_networks`. By reading,
`crossings.places` does too, so a subnet with nothing but witnesses on a network is not seen to stray there.

**Test.** `tests/outsider/test_stray_witness_is_unbound.py`. It passes if t states the network of the port.
