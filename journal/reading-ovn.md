# Reading OVN, and other large or busy sources

**The problem.** 0.3.0 polled. Each hypervisor sent OVN's southbound server one select for each of its ports, and before Open
vSwitch 3.6 each select walks the whole table. The `ovn` source read the whole northbound database at every scan. Both
servers have one thread, which the live network depends on.

`benchmarks/sources.py` fills a real ovsdb-server 3.1 and scans it with default settings. "Before" is 911c35d. Scan figures
are medians of five, from one run each, on 32 AMD EPYC cores shared with other work (load average about 30).

| Southbound, one host with 75 ports | 30,000 ports, before | after | 300,000 ports, before | after |
| --- | --- | --- | --- | --- |
| Server CPU for an idle scan | 0.81 s | under 0.01 s | 2.08 s, and it timed out | under 0.01 s |
| Server CPU when the host's ports change | 0.83 s | 0.03 s | not measured | 0.57 s |

| Northbound | 30,000 ports, before | after | 300,000 ports, before | after |
| --- | --- | --- | --- | --- |
| Until the first whole scan | 5.0 s | 5.7 s | still blind after 63 s, with the server always busy | 112 s, and 16 s of server CPU |
| An idle scan | 5.3 s; 4 of 5 over the limit | 0.004 s | | 0.018 s |
| Server CPU for it | 1.14 s | under 0.01 s | | under 0.01 s |
| A scan after one new port | 5.4 s | 0.022 s | | 0.38 s |
| Longest wait of another client | 1.5 s | 0.05 s | not measured | 0.37 s |
| The agent's memory | 223 MiB | 131 MiB | | 760 MiB |

**A connection of our own.** A scan must show everything that happened before it began, or a roll call proves nothing.
`ovsdb-client monitor` cannot say when it has caught up. On one connection any reply does, since the server flushes its
monitors before it reads the next request. We did not try the `ovs` library, whose JSON parser is pure Python unless it is
built against Open vSwitch. The agent may be attached to a follower, which is a moment behind its leader, so a bind is
checked against the leader and guarded by the switch's version. No test runs a clustered database.

**No initial rows.** The usual monitor starts with one reply that holds every row. We built that too
(`experiments/ovn-monitor`). At 300,000 ports it kept another client of the northbound server waiting for 19.5 s, far longer
than a cluster's election timer. So the monitor starts empty, and the existing ports are fetched by UUID, 500 at a time. The
server's total is about the same (16 s against 14 s), but its longest pause is 0.37 s. On the southbound side, starting empty
and then widening the condition costs 0.6 s against 0.9 s.

**Turns.** That 0.6 s is one walk of the table, which the server makes for any change of condition. We found no way around
it. For 4,000 agents that start together it would be 40 minutes of a saturated server. So each waits a random time, up to
twice the fleet's total, judging the fleet's size by its own tunnels. That schedule is arithmetic, and was not run at size.
A condition is also never narrowed just because a port has left.

## Reading the bindings once

Turns left the last of 4,000 hypervisors unsure of its ports for 80 minutes.

| Option | Outcome |
| --- | --- |
| Each hypervisor reads its own flows, and the names of its conntrack zones | Not built. By OVN's source those give a running port's network. A stopped VM's port has no flows, so its addresses would be held in every subnet |
| The store places a hypervisor's port by the `ovn` agent's row | Not built. Every rule on addresses would have to take two agents' word together, and their roll calls too |
| OVN's own relay | Not built. It is the same server, with the same walk for each host |
| The `ovn` agent mirrors the table, and answers each hypervisor from an index | Chosen. Hypervisors report the same rows as before, so no rule changes |

The relay answers in rounds. Each begins with one query of the server, after all of its requests have arrived, so a scan still shows everything that happened before it.
While the relay or the server is away, a hypervisor is unsure of its ports, as it was while the server was. A second `ovn` agent can relay too.
It costs a listening port on that agent, which admits whom OVN's own certificates do, and changes nothing.

`benchmarks/relay.py 4000` starts a relay and 4,000 readers together, on 300,000 ports. In one run over plain TCP, at a load average above 100 on 32 cores, all were sure after 49 s, and every answer was right.
None of 40,000 later scans was unsure. The server used 13 s of CPU, and the relay 31 s and 643 MiB. The readers were threads, and the relay's process read no northbound database meanwhile.

## The relay's own process

At Larkspur's size the `ovn` agent was the last host to report, by 36 s, and had used 136 CPU s. Its relay was a thread, so it and the reading of the northbound database shared one interpreter.
In a profile at a tenth the relay had 1.7 of 9.3 s, besides its part of the 2.4 s in which both decode replies. It is now a child process. The gain was not timed by itself.

The agent opens the port, so a wrong setting still makes it blind with the reason. The child ends with its input, and each scan starts it again if it has died. Meanwhile hypervisors are unsure, as when any relay is away.
It is a new interpreter and no fork, since another of the agent's threads may hold one of OpenSSL's locks.

## An `exec` source with a million bindings

Before, every scan parsed and compared every row. It was still blind after 66 s, each scan being over the limit. Now unchanged
output is not parsed, a changed output parses only its new records, and the difference is taken on the scanning thread. The
first whole scan comes after 12 s. An idle scan takes 0.21 s, and one after a change 2.2 s.

With a real agent and store we then saw the host read as silent for 4 s. Loading the first scan held the event loop for 11 s,
of which 6 s were garbage collections. The agent now collects less often, and loads a large scan on a thread while it goes on
answering pings. In the same run it was then blind, with its reason, until it reported, and never silent.

## A guest that holds libvirt's job lock

`jobStats` queues for that lock. With one QEMU stopped and a `suspend` waiting on it, every scan took 30 s and ended blind.
Now it takes 0.07 s. `controlInfo` shows the lock without taking it, but it is not enough: during a migration `jobStats` is
itself the call that hangs. So it also runs on a thread, for half a second at most. A guest that cannot say keeps its last
direction, and a new migration shows by QEMU's connection.

## While no relay answers

A hypervisor is blind while it waits for the first answer, for 5 minutes if no relay is reading. After that it is unsure of its ports while none answers.

## Describing while the server writes

At Larkspur's size the first reading took 55 s to fetch the ports, which the server's one thread limits, and then 38 s to describe the switches. The whole recovery waits for it.
Ports are now fetched switch by switch, and each switch is described as soon as its own have come, while the server writes the next portion. A later change drops that description, as it always did.
This is sound only while no row but its switch leads to a port, so the agent checks the schema for that.

At a tenth, in turn on two busy cores, the reading took 5.45 and 5.65 s, against 7.57 and 7.28. The rows were the same.
Describing in forks was not tried: the agent has threads, and the rows would have to be sent back.

## Small queries

The server spent 155 microseconds on each port, where a copy of the whole database costs it 66. So we varied the query, on 10,000 ports of a quarter of Larkspur:

| Ports in one transaction | 500 | 100 | 20 |
| --- | --- | --- | --- |
| The server's microseconds for each | 155, 167 | 137 | 34 |

We suppose that a small transaction reuses the memory that the last one freed. A monitor with a list of UUIDs took 176 microseconds for each of 5,000, and kept the server busy for 0.9 s at once.
The agent and the relay now ask for 20 rows, and keep five such queries ahead. A scan that has used its time and got further is also followed by the next at once, where it used to rest for 0.5 to 1 s of every 3.

| The first reading of 76,000 ports, once each, with the same rows | Seconds | The server's CPU | The agent's |
| --- | --- | --- | --- |
| Before | 19.9 | 13.2 | 11.0 |
| After | 11.8 | 3.9 | 10.8 |

Of those 8 s, about 4 were the rests. The agent's one thread is now the limit, and its profile is flat. The relay's gain was not timed.

**A failed attempt.** Sending 25 small queries at once, twice over, hung. A server that cannot send reads no more requests, and our sender held the lock that the receiver needs. Five fit in any socket's buffer.
