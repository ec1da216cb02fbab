# `plan leftovers` still unbinds a virtual IP that a VM has under another subnet's id

**Found by** an independent tester (a model), part: the core's verdicts and plans. It is what [the last fix](binding-of-a-held-address-removed.md) left.

**How it shows.** A registrar binds 10.1.0.5 in `s` to a port that no host has, as for a virtual IP. A VM whose port is on the same network has that address under the
subnet `wide`. `plan leftovers` offers the binding, and `apply` removes it, if:

1. The VM holds it (`witness=true`), and nobody describes `wide`, or its row has no network.
2. The row of `s` has no network. Then even a plain claim does not protect it.
3. Both rows are whole, and the VM is migrating, and on no host. The address reads `moving` under `wide`, but `reserved` under `s`.

No fault is needed. It needs a registrar that can unbind: an `exec` source, or dnsmasq or OVN for a binding that Rollcall made.

**The promise.** docs/cli.md: the plan "removes bindings and exports that nothing uses", and the step lapses if a host has the address. docs/evidence.md: a subnet that nobody
describes "overlaps everything on its ports' network", and a VM in flight keeps its addresses, held ones included.

**Cause.** `Spaces.elsewhere` goes through `_in_partners`. That needs a network in common, but `_networks` finds none for a witness or a binding whose subnet states none:
`_port_networks` reads only claims, and `Spaces.networks` is not asked. It also takes only current rows, and neither `leftovers._is_held` nor `Grounds._to_unbind` asks
whether the address is in trouble under another id. Under `*` a flight does protect it, through `verdicts.in_any_subnet`.

**Fix.** [One rule for every plan that unbinds](stale-binding-is-not-stale.md), where the cost is too. It finds other subnets as a provision does, by `Spaces.namers` and
`may_share`, and reads ended rows as well. Writing it showed one more case: a host that became `unsure` of its addresses after the draft did not stop the step.

**Tests.** `tests/outsider/test_leftovers_miss_a_holder.py` and `tests/ledger/test_unbinding.py`.
