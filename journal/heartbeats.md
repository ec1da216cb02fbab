# Heartbeats, and what an agent costs in a rebuild

**Problem.** In 0.3.0 an idle agent cost its gateway 72 µs a second, where a loop of bare TLS takes 12. The target was
half. And from the order to settled, Larkspur's agents used about 48 CPU seconds, nearly all of it in waking up
([order-to-settled.md](order-to-settled.md)).

**Method.** Real agents over loopback TLS, with `experiments/agent_storm/storm.py` and `benchmarks/agents.py`. Other work
kept the 32-core machine busy, and the same code drifted by a quarter between runs. So versions ran **side by side, at
the same time**, and only figures in one column can be compared. The losers are in `experiments/heartbeats/`.

## The gateway

| µs a second for each idle agent, 2,100 to a gateway process | Run 1 | Run 2 |
| --- | --- | --- |
| 0.3.0 | 73 | 83 |
| OpenSSL on the sockets, one `epoll`, lighter effects, and a nap of 2 ms while only heartbeats come | 63 | |
| That, and only every other ping is answered | 57 | 63 |
| That, but every other ping is skipped and all are answered (chosen) | | 39 |

**We guessed that the cost was Python and the loop's TLS layers. Removing those gained a seventh.** The floor of 12 µs
is for warm caches. With 2,100 connections, each touched once a second, the profile is flat and cold: 43% in the kernel, 19% in
OpenSSL and the allocator, and 34% in the interpreter. Writing the ping is 32% in the kernel alone, and reading the answer
3%. So fewer answers gained little, and only fewer pings reached the target. The new transport stays because it also
took the process from 125 to about 80 MiB. A gateway's 20 ticks a second cost the same at any size, so with 140 agents to a
process the gain is only a quarter (214 to 159). With 1,400, in whole Larkspur drills side by side, it was 99 to 52.

The first way to let heartbeats gather took the gateway's `epoll` out of the event loop for 4 ms. It lost (82 to 98 µs,
against 66 with a nap, in separate runs): adding one `epoll` to another walks all its files, and that was 36% of the profile.

### What skipping a ping must not cost

- **The bound on a stale answer.** The gateway still looks at every agent each second, with the same 4 s of silence. What
  shrinks is the pause of an agent that surely passes unnoticed, by a second.
- **Leases.** At a skipped ping the gateway advances its estimate of the agent's clock, so each lease granted is as long
  as before. It skips only while the lease that it grants is over 4 s, so during an election pings come every second. At
  its lowest an idle agent has 1.7 s left, where it had 2.7.
- **Noticing a dead gateway.** The ping says that the next is skipped, and the agent then waits 4 s instead of 3. That
  would have slowed every failover, so the agent's kernel sends a TCP keepalive after a second of silence. In a network
  namespace, a peer that was gone was noticed after 3.01 s, and one that had forgotten the connection after 0.97 s. In
  0.3.0 both took 3 s, since an agent spoke only when pinged. Only a gateway *process* that hangs now takes a second longer.
- **Noticing an old copy of the store.** Gateways with under 64 agents skip nothing.

The probes are packets too, so by our count the network carries 2.5 a second for each agent where it carried 3. They wake no
process, and their cost in the kernel is not in the table.

The keepalives, and the extra pings at a low lease, were later removed: see [crowds.md](crowds.md).

### Reconnecting

A handshake and Hello cost the gateway 1.3 to 3.3 ms depending on the machine's load, and the new transport changed that
by less than the noise. At 10x that is 3 s or more for each of four processes, beside the store's own start. An agent whose
dial timed out used to pause for up to a second more. That wait now counts as its pause, so a machine that returns is dialled
within a second instead of 1.5. Neither change was timed in a real power loss.

## The agent

`perf` put 62% of an idle agent in the interpreter, for some 70 calls a ping. Now `AgentCore.rest` takes a ping when
nothing else is due, and a whole tick runs every 10 s. The simulator takes the same short cut.

| CPU for each agent, a process each | 0.3.0 | Now |
| --- | --- | --- |
| Idle, µs a second, 400 agents, the short cut and fewer answers (two runs) | 553, 573 | 373, 398 |
| Idle, in a drill of 420, all changes | 753 | 460 |
| Welcome to report, ms, 400 agents (two runs) | 2.66, 2.81 | 2.32, 2.31 |
| Order to settled, ms, in the drill of 420 | 4.6 | 4.0 |
| The same for its gateway, with [the check in C](checking-blocks.md) | 1.54 | 0.81 |
| Answering a roll call, ms (two runs) | 0.66, 0.64 | 0.67, 0.65 |

**So the rebuild costs an agent only a seventh less,** or a quarter at Larkspur's size with 64 to a process (4.2 to 3.1 ms).
Giving agents the gateway's transport changed nothing (359 and 398 µs
idle), and was dropped.

**One sync for a save.** Two copies synced in turn became two slots of two copies, of which a save overwrites the older.
A torn write still leaves the old memory, and one bad page still loses nothing. 4,200 saves on one disk took 0.21, 0.21 and
0.19 s instead of 0.39, 0.39 and 0.41, and 2.1 CPU seconds instead of 3.5. Each command waits for one sync fewer too. The
price: if both pages of the newer slot go bad, the agent reads the save before it, where it used to have no memory.

**What is left.** A traced Larkspur drill on the busy machine gave each agent 1.4 ms for the Welcome, 1.0 for the Saved
(with the scan and report before it), and 0.8 for each ping and each roll call. It had five pings and three calls before
it settled, and eight calls in all, under the clients' load. Each call to everyone is 3.5 CPU seconds, so fewer calls would now gain
more than anything in the agent. Holding the Saved back for the next ping or call was not built: it moves that work onto
the roll call, which everything waits for.

**The zombie.** When it visited all 4,200 agents on the saturated machine, no gateway lost its lease and the checker found
no provision wrongly refused. One agent called its gateway silent, and dialled again. We did not establish why. But a tick could ride
on the zombie's ping, and so judge the real link without having read it. Now it rides only on the real link's.

## Reports and timeouts in 0.5.0

A session's first report, the *baseline*, comes from a scan begun after the session was granted. Every report is a difference
from what the store holds, so nothing saved is sent again. It also lists what came and went since the last report, and why.
If over 200,000 changed rows are unsaved, the agent starts a new baseline. A blind agent scans again every second.

| After | This happens |
| --- | --- |
| 3 to 4 s of silence from a gateway | The agent dials another, and keeps whichever answers first. It hangs up after 5 s more |
| 4 s of silence from an agent | Its host reads unreachable ([later](../docs/leases.md), while many answer late). The connection is closed after 90 s |
| 4 s in which a host's change is not saved | That host reads unreachable until it is |
| 1.5 s in which a gateway's lease is not renewed (4 s on a congested network) | The gateway moves to another replica. Its agents stay connected |
| 6 s of that (12 s), or 2.5 s if it is cut off from most replicas | The gateway drops its agents |
