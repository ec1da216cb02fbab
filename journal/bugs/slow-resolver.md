# A slow name server stops the store, and keeps agents away

**Found by** an independent tester (a model): `guards/slow_resolver_stops_the_store` and `guards/slow_resolver_keeps_agents_away`. Open. No fix has been tried.

**How it showed.** One of two name servers was down, so each lookup took 5 s. Restarted replicas had no quorum after 70 s, and an agent was still away after 60.

**Cause.** `Peers._dial` allows at most 5 s for the lookup and the connection, and the agent's `_connect` 1.5 s for the lookup. Both throw a late answer away.

**A fix to try.** Look the name up outside those timeouts, and keep the last answer.

**Tests.** tests/log/test_slow_resolver.py, expected to fail.
