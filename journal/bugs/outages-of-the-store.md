# Outages of the store that were listed with no test

All came from the project's own manual and journal. None gives a wrong answer.

## No bug

| Outage | Why it must be so | Test of the wait, or of its end |
| --- | --- | --- |
| A site is lost and a replica restarts, or a voter misses a cold start | A restarted disk may be old, so the absent replica may have the only copy of a write | tests/log/test_scenarios.py: `a_cold_start_needs_every_replica`, and the first two |
| A newcomer never starts | The store serves and survives a power cut. Only the change waits, names the newcomer, and ends with `replicas remove`. Giving the others their votes early could leave four voters | tests/log/test_members.py: `a_learner_has_no_vote_and_holds_nobody_up` |
| A cold start while both sets vote needs both | The change may have gone either way on the absent disks | There too: `a_cold_start_during_a_change_needs_the_old_voters_and_the_new` |
| The clocks are past the certificates' end, or all behind | A replica cannot tell the first from a true expiry. With the second, it [would take expired tokens and approvals](../wrong-clocks.md) | tests/outsider/test_clocks_and_certificates.py, with one wrong clock of each kind |
| An agent, gateway or client is away until all replicas that it knew have gone | Nothing listens at any address that it has, and the store dials no agent or client. Give it names, or keep a removed replica running | None |
| All replicas lose each other for seconds, and every agent dials again | It ends by itself. It is the [price of leaving a cut-off gateway early](../cut-off-gateways.md) | `benchmarks.cut_off` |

The first follows from two worlds with the same evidence. Of three replicas, A and B saved a write, A is away, and B has restarted. B's disk may have gone back to before the write,
and B and C then look exactly as if it had never been made. Serving in one world loses the write in the other. Five replicas with a lost site are the same.

## Not reproduced

Both were tried on three real replicas and three agents, with a nearly empty store and no steady load of requests. They had about three cores of a machine with a load average near 190.

| Outage | Tries | Until the next VM was created |
| --- | --- | --- |
| Provisioning stopped after a replica was killed in an export test | 9 kills, each within a second of starting an export | 0.5 to 2.7 s |
| A restart of all replicas took over 45 s | 8 | 2.1 to 2.7 s |

## Not tried again

These need a large cloud or an hour: Larkspur on two cores, the slow replay of much churn, a cold machine's first drill, and the memory that
[rose in an hour of churn](not-reproduced.md).
