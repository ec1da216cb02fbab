# Pages of an unchanged `diff` skip and repeat resources if they come from different replicas

**Found by** an independent tester (a model), part: clients' records under load. Replicas' answers at one log position were compared in full.

**How it shows.** Sixty VMs are in conflict, and nothing changes. A client asks for `diff` with `limit` 10 and each `offset`, and takes
the replicas in turn, as a load balancer would, or a client after a failover. Some VMs come twice and others never. The totals are right.
It needs no fault. Under load the order differed in about a quarter of the comparisons.

**Promise.** docs/api.md: "Every replica serves the whole API", and `diff` takes an `offset`. Unlike a cursor's, its pages are not said to
need one replica. The console pages with it. [The journal](../diff.md) calls the order undefined, but the manual does not.

**Cause.** `diff` cuts its page from the census in the order that it has. `census._troubles` takes that from `world.troubles.found`,
which is in the order in which each replica happened to judge its keys.

**Fix.** The census sorts those keys by their hash. It costs one sort of the conflicts and moves.

**Test.** `tests/outsider/test_diff_pages_differ.py`. With `ROLLCALL_CONTROL=1` one replica gives every page, and it passes.
