# `plan conflicts stale-bindings` unbinds a running VM's address in favour of an intruder

**Found by** an independent tester (a model), part: the core's verdicts and plans.

**How it shows.** A registrar binds 10.1.0.5 to the port of a running VM, and another VM has taken that address too. The owner's host reports the port, but
not the address as a plain claim. It holds it (`witness=true`), or is `unsure` of its addresses, or of that VM's ports. No fault is needed.
The queue then says "No host has it on port-web", and offers only to keep the intruder. `plan conflicts stale-bindings` takes the conflict, and `apply` removes the
owner's binding. The address then reads `live` for the intruder. In the first case the cloud is `complete`, while two running VMs report the address.

A plain claim under `*` is offered too, but [that step now lapses](bug-resolve-unbinds-under-another-id.md). It needs a registrar that can unbind: an `exec` source, or dnsmasq or OVN for a binding that Rollcall made.

**The promise.** docs/promises.md: the store proves that each step still removes a leftover or a duplicate, and promise 5. docs/estate-format.md: a host that is `unsure`
of a table counts as silent for it. docs/cli.md: a class's plan leaves a conflict out if one of its hosts is silent.

**Cause.** `conflicts.sides` drops witnesses and knows nothing of `*`. `plans._obstacle` and `Steps.removals` ask only whether the bound *port* is unknown, and it is `live`.
`Grounds._to_duplicate` looks only for a plain claim. It does not ask `unsure`, which protects only leftovers, and
`Grounds.witnesses` takes any answer of the port's host (`table="hosts"`). By the code, `resolve ip` does the same.

**Test.** `tests/outsider/test_stale_binding_is_not_stale.py`. It passes if the owner's address is plainly reported.
