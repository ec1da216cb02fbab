# With many subnets of one range and no network, listing the scopes stops the store

**Found by** an independent tester (a model), whose part was subnets with no network. It came with [the fix for a dark rack](networkless-subnet-and-a-dark-rack.md).

**How it shows.** The backup leaves out the optional `network`, and many tenants use 192.168.0.0/24. Every host answers. On a busy machine:

| Subnets | What happened |
| --- | --- |
| 990 | `scopes` took 12 s, `queue` 16 s and `export` 24 s. Another client's read of one VM waited 15 s, and the term rose from 1 to 3 with no fault |
| 2,000 | `rebuild` took 48 s. `scopes` ended with `unavailable`, and `queue` had not ended after 70 s |
| 2,000, of which half have a port that shows its network | `rebuild` took 33 s, and the rest was the same |
| 2,000, before that fix | `rebuild` and `export` took 2 s, and `scopes` and `queue` under 1 s |

With 990 stated networks, or 2,000 ranges that are apart, each took under 2 s.

**Promise.** 6, and the runbook's path to `complete`. A read costs elections, and the operator cannot list the scopes.

**Cause.** For each subnet, `possible_neighbours` makes a sorted list of all the others, and `supply` and `Scopes._subnet` take the proof and reach of each.
Up to `MAX_SCOPES_LISTED_HERE` (1,000, "about 30 ms"), the store does that on its own thread. A client that gets no answer asks the next replica.

**Test.** tests/outsider/test_many_subnets_without_a_network.py.

**Fix.** Whoever asks for each subnet passes a `Sample`. The subnets of one range are sorted by that question's answer once for each log index, and the first two of each
kind stand for all. So the obstacle that is named stays the same, and a dark rack still blocks its range. `apply` takes no sample.
tests/ledger/test_networkless_crowd.py counts calls: for 50 and 200 subnets the scopes took 148,648 and 2,242,823, and now grow less than five times.

**Cost.** A small cache, dropped at the next entry. One provision or point read still looks at each subnet of its range once.
