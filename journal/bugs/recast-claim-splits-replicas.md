# Replicas disagree after a claim has become a hold

**Found by** an independent tester (a model), part: the last fixes to neighbours, aborted copies and `resolve ip`.

**How it shows.** A stopped OpenStack VM's port is on the network of subnet s, and claims an address under t, which states another network. A host that t reaches is silent.
DHCP reports the port as `renumbered`, so the claim becomes a hold. Then one replica restarts. A provision in s is `created` at the other two, and its VM runs.
At the restarted one it stays open, and is `uncertain`. A free address of s reads `unknown` there, and `absent` at the others.

**The promise.** 2. Reads are linearizable at every replica.

**Cause.** `HeldAstray._refresh` looks for witnesses only among rows that are new to it, and `Claims.recast_claim` makes a witness of an old row.
So a replica that looked before misses t among the `candidates`, and one that looks afresh finds it. Since [a witness makes its subnet a neighbour](stray-witness-and-a-dark-host.md),
`jobs.reserve` asks for t's proof on the second alone.

**Fix.** `Claims.made_holds` counts such rows, and `_refresh` starts again when it changes. No other code turns an old row into a witness.

**Cost.** The first question after a claim has become a hold looks up the port of every witness again. That was not timed.

**Test.** `tests/outsider/test_recast_claim_splits_replicas.py`, which failed before.
