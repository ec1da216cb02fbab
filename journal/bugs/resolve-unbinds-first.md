# `resolve ip` lapses every time if the loser's binding was reported before its claim

Found by an independent tester (a model), whose part was plans, the queue, actions and grants.

**How it showed.** Two ports have an address, and the registrar binds it to the one that is to lose it. The binding was reported
first, which is the usual order. The queue's own `resolve ip --keep` drafts `unbind` and then `unassign`. Step 1 lapses with "port
has the address ... Draft the plan again", and every new draft is the same. With the claim reported first, it works.

**Cause.** `Steps.removals` keeps the claims in the order in which the ledger got them. `Grounds._to_duplicate` objects to an
`unbind` while that port has the address. Plans of a class use the same steps, and end at their first lapse.

**Fix.** Each `unassign` comes before any `unbind`. It costs nothing.

Test: tests/outsider/test_resolve_unbinds_first.py.
