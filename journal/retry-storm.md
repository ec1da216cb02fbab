# A backlog that outlasted its cause

**Problem.** An independent tester (a model) paused five replicas for 3 s under 2,000 reads a second. 12 s later the median read
still took 10 s, while an idle client got answers in 9 ms. A call's clock ran while it waited in the client's own queue. After 2 s it
was copied to every other replica, so each answer cost the client twice the work, and the queue never shrank.

**Method.** The machine's load was 80 to 160 on 32 cores, so designs were compared in `tests/client/crowd.py`: the real asyncio client on a
simulated clock, where each request and callback costs the client time. One client sends 667 reads a second. "Can do" is the rate at
which its CPU would be full. The costs are guesses, but the old client at 1,500 gives what the tester saw: 11 s, and two requests an answer.

| Can do | Median 2 s after the stall, old | New | Last slow read ends after, old | New | Requests an answer, old | New |
| --- | --- | --- | --- | --- | --- | --- |
| 3,000 | 0.77 s | 0.005 s | 3.9 s | 1.3 s | 1.53 | 1.04 |
| 2,000 | 3.3 s | 0.006 s | Only once the load ends | 2.4 s | 1.96 | 1.04 |
| 1,500 | 8.2 s | 0.17 s | The same | 4.4 s | 2.30 | 1.04 |
| 1,000 | 16.5 s | 0.28 s | The same; 2,159 fail | Once the load ends; none fails | 2.20 | 1.04 |

With no fault a read takes 0.005 s. So **the goal of 2 s is met only where the client can do three times its load.** No order of serving
helps further: 2,000 reads are owed, and only spare CPU pays for them.

## What was built

| Part | Why |
| --- | --- |
| A call needs a *turn* to have requests out, and its clocks start then | It breaks the loop. A call that waits costs one timer |
| Three turns in four go to the newest call | New reads do not wait for the backlog. Oldest first, the medians at 1,500 and 1,000 are 0.89 and 2.6 s |
| One goes to the oldest | Or callers in a closed loop starve the first to wait until its deadline |
| A call gives up its turn while it only sleeps | Or provisions that back off from one subnet would hold all the turns |
| Past a replica that answers others, one copy for 20 answers | Slow replicas got five times the load. A silent replica is left at no charge, so failover is as quick as it was |
| At most 20,000 calls wait, and further ones fail at once | Memory |

There are as many turns as connections to all replicas, 160 for reads. With 32, new reads would be quicker while a backlog drains, but a client
50 ms from its replicas could make only 640 a second. That was settled on paper.

**Two wrong guesses.** I took the budget for enough. With replicas that need 2.5 s, it left 3.99 requests an answer: reads move from replica to
replica, so each looked silent when its turn came. Allowing a slow replica longer between answers gave 2.05. What worked is to allow each
*request* 1.5 times what that replica last needed, up to 3 s: 1.11.

**Cost.** A replica that was slow and then hangs is left after up to 3 s, not 0.3 s. While a backlog drains, the calls of the stall are served last.

## On real processes

The tester's script, on the loaded machine, with the stall from 5 to 8 s. One run each.

| Median read | 0 to 5 s | 10 to 15 s | 15 to 20 s | 20 to 25 s |
| --- | --- | --- | --- | --- |
| The tester's, before, on idle cores | 0.007 s | | | 9.5 to 11.6 s |
| With turns and a first budget, at a load of 131 | 0.021 s | 0.167 s | 0.015 s | 0.015 s |
| Now, at a load of 76 | 0.012 s | 0.113 s | 0.012 s | 0.012 s |
| Its control, which cannot copy | 0.018 s | 0.019 s | 0.012 s | 0.012 s |

So on this machine it took between 2 and 7 s to get back to normal, and **missed the goal**. Idle cores were not measured.

**The 12 s in [the figures](../docs/performance.md)** had this client and this load, and the model gives 11 s. That fits, but it is no proof: that
drill was not run again on a fresh machine, and what first stalled it is not known.

## Agents and gateways

I read their code for the same loop, found none, and measured nothing. A gateway has one store at a time and a window of bytes, and sends a batch
again only once a probe has shown that it was lost. An agent backs off, and waits longer for a gateway that has stalled it.
[The storm of handshakes](agent-storm.md) is their form of this fault.
