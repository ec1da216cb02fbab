# `plan conflicts stale-bindings` unbinds a running VM's address in favour of an intruder

**Found by** an independent tester (a model), part: the core's verdicts and plans.

**How it shows.** A registrar binds 10.1.0.5 to the port of a running VM, and another VM has taken that address too. The owner's host reports the port, but
not the address as a plain claim. It holds it (`witness=true`), or is `unsure` of its addresses, or of that VM's ports. No fault is needed.
The queue then says "No host has it on port-web", and offers only to keep the intruder. `plan conflicts stale-bindings` takes the conflict, and `apply` removes the
owner's binding. The address then reads `live` for the intruder. In the first case the cloud is `complete`, while two running VMs report the address.

A plain claim under `*` is offered too, but [that step lapses](resolve-unbinds-under-another-id.md). It needs a registrar that can unbind: an `exec` source, or dnsmasq or OVN for a binding that Rollcall made.

**The promise.** docs/promises.md: the store proves that each step still removes a leftover or a duplicate, and promise 5. docs/estate-format.md: a host that is `unsure`
of a table counts as silent for it. docs/cli.md: a class's plan leaves a conflict out if one of its hosts is silent.

**Cause.** `conflicts.sides` drops witnesses and knows nothing of `*`. `plans._obstacle` and `Steps.removals` ask only whether the bound *port* is unknown, and it is `live`.
`Grounds._to_duplicate` looks only for a plain claim. It does not ask `unsure`, which protects only leftovers, and
`Grounds.witnesses` takes any answer of the port's host (`table="hosts"`). By the code, `resolve ip` does the same.

**Fix.** Two earlier patches each taught one check one more kind of row. Now `ledger/unbinding.py` has the one rule (docs/evidence.md, "Bindings in use").
`Steps.removals` and `leftovers` ask it at the draft, and so for the queue, and `Grounds` before each step. A conflict's `unbind` also lapses if the bound port has
vanished since the draft. In `apply` all this hangs on `across`, which no release has written. Without it the checks are those of 031e453.

A first design let every witness keep the binding. But a second DHCP server reports its copy of the record as a witness, and that would have kept every stale binding. So in a
conflict, a switch's witness counts only if that switch has the port.

**Cost.** Such a conflict has no plan, for either side, until the doubt ends or a guest changes. Listing 10,000 leftover bindings takes 0.35 s of CPU, against 0.18 s.
If 500 subnets with no network all have the same addresses it takes 35 s, since each binding is then compared with all 500.

**Left.** Another port's witness was missed if its subnet states a different network from that port's. That is [fixed since](stray-witness-is-unbound.md).

**Tests.** `tests/outsider/test_stale_binding_is_not_stale.py`, and `tests/ledger/test_unbinding.py` for each kind of plan and of holder, at the draft and at the step.
