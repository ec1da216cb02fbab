# `plan leftovers` unbinds a virtual IP that a host holds under `*` or under an overlapping subnet

**Found by** an independent tester (a model), part: recording under load, and the newest fixes.

**How it shows.** A registrar binds 10.1.0.5 to a port that no host has, as for a virtual IP. A hypervisor that answers reports the address under `*`, or holds it
(`witness=true`) under another subnet that overlaps on that network. `plan leftovers` offers the binding, and `apply` removes it. Under the binding's own subnet id, both rows protect it.
No fault is needed. The libvirt source holds every extra address that it hears from a guest in this way, and under `*` if it cannot name the network.

**The promise.** docs/cli.md: the plan "removes bindings and exports that nothing uses", and the step lapses if "a host has the port or the address". docs/evidence.md: an address
under `*` is taken in every subnet. docs/promises.md: the store proves that each step still removes a leftover.

**Cause.** [The earlier fix](one-address-under-two-ids.md) added `Spaces.rivals` to `leftovers._is_held` and `Grounds._to_unbind`. That is made for conflicts: it leaves out
witnesses, and `*` is never a partner. `Spaces.namers`, which a provision uses, has both.

**Fix.** Both use `Spaces.elsewhere`, which adds witnesses and `*`. `namers` was not used, since it scans the columns for each address.

**Test.** `tests/outsider/test_binding_of_a_held_address_removed.py`, which failed before. No new tester has attacked the fix.

**Cost.** A true leftover stays while any host reports the same address under `*`, even for another tenant.
