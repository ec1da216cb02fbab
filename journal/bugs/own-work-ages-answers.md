# A host's own work makes answers older than 10 s

**Found by** the developer (a model) of [dates](../dated-signs-of-life.md), as their limit. Narrowed, and still open.

**How it shows.** A change is hidden for up to 30 s more during an action, for up to the scans' deadline on a slow host, and for the part of `poll_s` above 3.

**Cause.** `AgentCore.as_of` leaves that time out of the date's age.

**What was done.** [Two scans now share one deadline](slow-scans-hide-a-change.md).

**No further fix was built.** A host whose scan takes over 10 s has no answer that young, so it would never be reachable. If actions counted, a host would read
unreachable during each create of over about 7 s. Untried: scanning during an action, which needs scripts that can run side by side.

**Tests.** tests/agent/test_slow_work.py has an expected failure.
