# Crowds: when load looked like failure

**Problem.** Three faults on large fleets had no established cause ([the-storm-on-many-machines.md](the-storm-on-many-machines.md)).

1. In one Larkspur drill, live hosts read unreachable around the zombie's visit. At 10x, some agents dialled again after it.
2. At 10x, cutting off two replicas sent 16,800 agents to the other three, which lost their links, their leader and their leases.
3. Sessions were announced at 6,000 a second, which alone is 7 s at 10x.

**Method.** `benchmarks.crowd` runs five replicas in network namespaces, with 2.5 times Larkspur and one gateway each. So a gateway
has the 2,100 agents that it has at 10x, and a quarter of a real link: 6,650 packets a second each way, and a queue of 25 ms. That is
harsher than the separate machines, whose tunnel queues 2,000 packets. Other work kept the 32 cores at a load of 50 to 200, and every
figure is from one run. No checker judged these runs.

| Two followers cut off from 25 to 41 s, seed 2 | Before (075d6c2) | After (3ab1f6a) |
| --- | --- | --- |
| Packets a second for an idle agent, with the replicas' own | 3.5, before the order | 1.85 |
| The rebuild first settled | Not in 70 s | 13 s |
| Hosts covered at 38 s, of 10,458 | 3,024 | 10,435 |
| Settled after the cut | Not in 70 s | At 51 s |
| Elections | 1 | 0 |
| Gateways that sent their agents away, besides the two | 1 | 0 |
| Packets lost on the way out, for each agent and second after the cut | 0.2 to 3.5 | 0 to 0.6 |

With the leader killed at 5 s instead, it settled at 17 s, which is 4 s more. On separate machines at 10x, two replicas cut off for
16 s no longer upset the others, and the rebuild settled in 38 s against 31 without a fault. It had taken 71 against 40. An idle replica's
tunnel there now takes 0.3 of a core instead of 0.45. The changes were not timed one by one, except as said below.

## An idle agent's packets

A heartbeat is a ping, a pong and TCP's acknowledgement of the pong. Three packets are the least over TCP, since an acknowledgement
cannot wait two seconds for the next ping. We had been sending more in three ways.

- **Keepalives** went after each second of silence. They are gone: they noticed a dead machine about half a second sooner, and two
  lost probes ended a sound connection.
- **Agents with no session** were pinged every second. That is everyone, until their turn in the storm.
- **A gateway whose lease ran low, or whose ping went unanswered,** pinged twice as often. Congestion causes both. Only a command needs
  a lease, so now a ping goes ahead of a command when under a second is left.

The interval stays at 2 s. A host must read unreachable 4 s after its last word, since the gateway's lease of 6 s may follow. At 3 s an
agent that is late by one or two seconds would be lost, and late agents are the commonest trouble that we see. An idle agent costs its
gateway the same as before (53 and 55 µs a second, side by side).

## Handshakes

| Option | Verdict |
| --- | --- |
| Resumed or smaller handshakes | Not built. Agents move to another machine, which lacks the ticket's key, and the link counts packets, not bytes |
| A fixed rate | Not built. It is too slow for one link and too fast for the next |
| A window of handshakes under way | Not built. A queue of 25 ms overflows before such a window slows anything |
| A rate that follows the kernel's count of losses (`pace.py`) | Chosen. A busy peer does not look like a full link, as it would by the handshake's duration |

A ping now says how many agents its gateway has. When that gateway closes, they spread their dials to match, over a second at 10x.

An agent also no longer hangs up on a silent gateway before it has another. It dials beside the old connection, and keeps whichever
answers first. After 5 s more it does hang up, because by then TCP retries so seldom that a healed connection could stall.

**A starved agent threw away handshakes that had finished.** Timers run before sockets are read, so its patience ran out with the
gateway's answer in its buffer. In one fault test on a crowded machine that ended 693 connections, and the redial fed itself for 8 s. Now the
agent asks the kernel whether anything has arrived. Counting the agents' reasons (`agents_dropped`) is what showed this.

After a restart of everything, quicker retries let the first gateway to be up take most agents: one had 30 where another had 236. So for
the first seconds an agent mostly dials the gateway that it had.

## Words to everyone

With all that, the three replicas kept their leader, but the fleet never settled. A roll call is 3,500 packets written at once. Most were
lost, agents fell silent, and each return caused another roll call. `outlet.py` took three steps.

| Commit | Writes to agents | 25 s after the cut |
| --- | --- | --- |
| 3861ffa | Each message in lets one out, and 2,560 a second go regardless | Not settled, with hundreds of hosts uncovered |
| 2c2babc | Fewer while TCP has to send packets again | The same |
| 246e925 | Fewer too while this machine's own queue is full | Settled |

The second step failed because TCP does not count a packet that its own machine drops as a loss. The benchmark had a fault as well, mended
with the third step, so that step's gain is uncertain: its bridge flooded what was sent to a cut node to all the others.

Two small writes to a process that is slow to read make TCP send one again needlessly. That slowed gateways on loopback, so copies that the
peer reports are now subtracted.

Nothing waits for long, since whatever an agent is owed goes with its next ping.

## Sessions by credit

A gateway keeps 64 sessions unanswered, and each first report lets in the next. It stops while it holds more than its window, which is what
the stores took from it in the last 1.2 s. The old rate remains as the least, for real hosts that scan for seconds. On separate machines at 10x
the index threads then set the pace.

## The zombie

A visit writes nothing to the agent's disk. It does two other things.

**It costs 11 ms of CPU for each agent,** part of it the zombie's own, with a flat profile. That is 46 s for Larkspur on one machine, and 7 s
for a core with 656 agents. With 1,050 agents pinned to one core, about a hundred read silent during the visit, and none lost its connection. Such a
process really is silent for 4 s, so the store is right. We did not reproduce the agents that dialled again at 10x. Keepalives and the
handshakes above are both able to cause that. In a later run with 656 agents to a core a few connections a second still ended, and we do not know why.

**Every agent then reports the commands that it refused.** Any report that stayed unsaved for 4 s made its host unreachable, because a change
might be waiting behind it. So a store that was 4 s behind lost every host that the zombie had visited. That fits the failed Larkspur
drill, whose reads waited 7.6 s, but its logs are lost. Now an agent says when a change is waiting (`Waiting`), and only then does such a report count.
The same spares hosts whose first report is merely queued. These reports are also spread, over 20 s at 10x.

## Some host is always coming back

Two runs at 10x had all reports in after 20 s, and had not settled at 52 s. Their agents were starved, and a few fell silent and returned each
second. We lack the conductor's record, but reading the planner showed three ways in which that is enough.

- The first settling waited for a roll call later than the last return. Provisioning waits for that settling.
- A host that had returned counted as owing a report, so each call first waited 5 s for stragglers.
- Each return called everyone, which starved the agents further.

A silent host never kept the store from being settled, so now neither do hosts that were covered and are on their way back, up to 1% of the
fleet. `status` then says `returning`. No verdict changes, and the drill's `settled_s` still needs every agent covered at one moment. This has
been tested on a ledger of 300 hosts, and not yet at 10x.

It does not cover a host that is falling silent, which holds up a roll call until its gateway notices. In a drill of 1,050 agents we paused
four a second for the first 10 s, each for 5.6 s. The first VM came at 1.8 s, `status` was first seen to say settled at 10.6 s, and all were covered at 15.6 s.

**Not built:** a reconnection still starts a new baseline, although the same process has missed nothing. Carrying its window over would spare
the roll call, but it changes the rules of cover.

## The waits at 1x

Between the order and settled, a gateway and its agents wait for these. The drill's `agents_s` shows them for any run.

| Wait | Length |
| --- | --- |
| The agent checks the signature, syncs its generation, scans and reports | 2.3 ms of CPU and one sync. The ping that came with each session is now left out |
| Its turn for a session | None for the first 5,000 |
| A partly filled batch, or a roll call's last answers | The next acknowledgement or tick, so 50 ms at most behind bulk |
| The drill's poll, and the list of hosts that confirms it | 25 ms, and 0.02 to 0.12 s. It is left as it is; `said_settled_s` leaves out the second |

None of these could be shortened enough to measure. On separate machines reports flow in the first half second, and the stores are then busy
until the end. A restart to settled could not be timed on the busy machine. There the gateways took agents within 0.4 s, and then waited 1.4 to 2.4 s
for a store to register them.

## Setting up and checking a fleet

A part lays out the whole cloud as numbers before it writes its own share: 5 CPU s and 0.6 GB at 10x, after 2 s of imports. Formatting
single addresses without Arrow took a second off that. Shipping each part's rows instead would make the bundle gigabytes.

`fleet check` now plays again only the machines that changed, which cut that step's workers from 23 to 9 CPU s at 1x. The checker judges reads and
the export in forked slices, and gave identical verdicts on a Larkspur drill. The machine had no idle cores, so its gain in time is not measured.
Reading the tables, a third of its time, still ends on one thread for the addresses.

## What a gateway paces

A gateway with many agents pings each every 2 s, which takes three packets. It paces all else that it does with them:

| What | Goes as fast as |
| --- | --- |
| Taking new connections | The link carries them without loss, up to 1,000 a second for each process |
| Asking for first reports | The store saves them |
| Roll calls and acknowledgements | Agents answer, and the link carries them. At worst they go with the next ping |

Each second in which hosts become unreachable, a gateway logs how many were `silent` or `stale`, had an `unsaved` change, `closed` their connection or
were `dropped`. An agent logs why its own connection ended.
