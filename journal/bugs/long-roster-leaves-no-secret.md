# After `rebuild --roster` with over 1,000 hosts, one agent can again stop all provisioning

**Found by** an independent tester (a model), part: recent changes to the ledger.

**How it shows.** The store is rebuilt with a roster of 1,001 hosts. An agent then declines with a position that it was never told, and has no
receipt. The store enters the phase `rolled-back`. With 1,000 hosts, only that host is `declined`.

**Promise.** docs/agents.md: "Without either, only that host is `declined`." It undoes [that fix](one-agent-stops-provisioning.md) at Larkspur's size.

**Cause.** `apply._decide` keeps an entry's secret only if the generation changes within `decisions.decide`. A long roster is a chore, and its order is
carried out by a later `Continue`, which has no secret. A store without one gives no receipts and believes every claim, until its next `epoch advance`.

**Fix.** A chore carries its entry's secret, and `decisions.carry_out`, which ends every decision, keeps it. It costs one field in a snapshot's chores.

**Test.** `tests/outsider/test_long_roster_leaves_no_secret.py`.
