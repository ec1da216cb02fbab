# Agents and gateways in the storm

Figures are from `experiments/agent_storm/storm.py`: 4,200 real agents of 606 rows each, real TLS, and a store that
acknowledges at once. They are single runs on a 32-core machine that other large jobs shared, so they show collapses
well and small differences not at all.

## Handshakes: wait in the kernel

One gateway process needs over 10 s of CPU for 4,200 handshakes, while an agent should leave a stopped gateway in about
2 s. To the agent, busy and stopped look alike. Two defences were built, and each was turned off in turn:

| One gateway process | All connected after | Agent CPU, each |
| --- | --- | --- |
| Both defences | 25.7 s | 20 ms |
| Patience fixed at 2 s, instead of doubling | 27.3 s | 27 ms |
| Accepting every connection at once, instead of 8 a turn | Never: 386 after 60 s, 671 after 180 s, in 836 MiB | 45 ms in 60 s |

The gateway's side is what matters. It accepts 8 connections a turn, and skips those whose agent has already given up,
so an abandoned attempt costs it almost nothing. Doubling the patience was expected to be the main defence. It only
saves the agents some work, and stays for that reason.

## A turn of the loop must be short

The first version checked small reports as they arrived and split up only large ones. With one gateway, the baselines
all arrived together and took 4.5 s. Pings were late, and only 2,241 of the 4,200 agents stayed connected. Now every
report is queued and one turn checks 512 KiB. In the same test all 4,200 stayed, although the baselines took 10.4 s
while a drill and the test suite ran beside it.

That first run also showed 18,000 further Hellos, which looked like a collapse. They were the test store's fault: it
gave no proof of continuity, so the agents rightly declined it and kept asking.

## Threads

uvloop's `sock_connect` started libuv's pool of four threads even for a literal address. A full drill then used 24,000
of the machine's 32,768 process ids, and some agents could not start the thread that saves their state. They hung,
because that error went nowhere. The agent now connects the socket itself, has one thread when idle, and treats a
thread that cannot start as a failed save. (It has since gained a second, which [waits for the next save](order-to-settled.md).)

## Finding the difference

The digest is the sum of the rows' 128-bit hashes, so a change updates it without reading other rows. The journal notes
the digest before each change, and the agent looks up whichever digest a store names. That one rule covers the last
saved report, a report whose acknowledgement was lost, and several stores at once. After a restart the agent runs the
machine's event history backwards to get those digests. If several match, it takes the earliest: a later one would hide
a VM that came and migrated away.

A registrar with 500,000 rows, in CPU time:

| Step | Time |
| --- | --- |
| Load the first scan | 0.41 s |
| Encode it all | 1.4 s |
| The baseline, from blocks encoded before the session | 0.2 ms |
| The same after 500 scattered rows left, re-encoding the blocks that they were in (the first version) | 2.2 s |
| The same, cutting their codes out of the blocks | 0.16 s |
| One bind: check, apply and encode the difference | 0.12 ms |

Scattered changes touch every block, so re-encoding only the touched ones saved nothing. Preparing the blocks and the
address index holds up that agent's loop for 2.4 s, once, after its first scan.
