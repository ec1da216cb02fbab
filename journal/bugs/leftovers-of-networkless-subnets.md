# With hundreds of subnets of one range and no network, `plan leftovers` gets no answer, and its steps stall the replicas

**Found by** an independent tester (a model), part: plans and the queue. It came with ea6f205, whose [entry](stale-binding-is-not-stale.md) gives only the CPU time of a listing.

**How it shows.** 500 tenants have 192.168.0.0/24, each on a network of its own, and no subnet's row states its network. Each has 10 VMs and 10 leftover bindings.
No fault is needed. These are single runs on a busy machine.

| | 031e453 | e2f61d7 |
| --- | --- | --- |
| `queue` | 0.3 s | 81 s |
| `plan leftovers` | 0.7 s | It ends `uncertain` after 20 s. The draft takes 51 to 84 s |
| Another client's `list`, behind two queues and a draft | 0.03 s | 74 s |
| The slowest point read while the plan runs, with 4 registrars | 0.15 s | 3.0 s |
| The same with 8 registrars | Not run | 10 s. Some got 503, and a healthy host read silent |

The queue's time includes that of [its scopes](many-subnets-without-a-network.md). The draft's and the plan's do not.

**The promise.** docs/runbook.md: the queue has the commands that would settle each item. docs/promises.md: only faults cost an outage, or make a host unreachable.

**Cause.** `unbinding.mentions` looks a binding's address up in every subnet that states no network, and asks `may_share` of each row. A listing does that for every binding, and
a replica has three children for all its long reads. By reading, `runs._recall` asks it again for each of up to 64 steps under way, after every entry that changes a row, on the store's own thread.

**Test.** `tests/outsider/test_leftovers_of_networkless_subnets.py` compares a draft's CPU time with that where each subnet states its network: 9.8 s against 0.14 s, at half this size.
The stall during the plan has no test.

**Fix.** `crossings.holders` drops, in one pass over the columns, the subnets whose holder's port is reported only on other networks. `may_share` decides the rest as before,
so a stored log means the same. If a subnet shows no network, every holder counts, and a listing stops at the first.
tests/ledger/test_networkless_crowd.py counts calls (49,768 and 645,531 for 50 and 200 subnets before, less than five times as many now), and compares the mentions with and without that pass.
The plan's steps use the same function. Their stall was not measured again.

**Not chosen.** A cache for each log index: `apply` asks while it changes rows, and 64 steps under way may have 64 addresses.

**A first attempt** made that pass for each binding. A draft took 1.2 to 1.5 s of CPU against 0.1 to 0.2 s, and the outsider's test failed now and then. A listing now makes it once for each address.

**Cost.** For a plan's step, the pass still takes one array cell for each subnet.
