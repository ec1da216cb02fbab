# A slow name server stops the store, and keeps agents away

**Found by** an independent tester (a model): `guards/slow_resolver_stops_the_store` and `guards/slow_resolver_keeps_agents_away`. Fixed.

**How it showed.** One of two name servers was down, so each lookup took 5 s. Restarted replicas had no quorum after 70 s, and an agent was still away after 60.

**Cause.** `Peers._dial` allowed at most 5 s for the lookup and the connection, and the agent's `_connect` 1.5 s for the lookup. Both threw a late answer away.

**Fix.** Replicas, agents and gateways all look names up through `common/net/names.py`. A lookup outlasts a caller that gives up, and its answer is kept.
Each dial still asks again, but uses the last answer after a quarter of a second, or if the lookup fails. Gateways had the same mistake in their probes.

**Cost.** While the name server is slow, one dial may go to an address that has since changed.

**Tests.** tests/log/test_slow_resolver.py, which failed before for agents and replicas.
