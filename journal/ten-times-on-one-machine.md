# Ten times Larkspur on one machine

## The problem

Only 0.1.0 had met 42,000 agents, and it [missed the target](many-machines.md) of 60 s. Since then the merge had moved to C
and the lobby had come, but no more than 4,200 real agents had met either. Separate machines could not be had, and the
drill refused that size on one.

**Read every figure with this in mind.** The agents shared processes, and shared 32 cores and one disk with three replicas
of five gateways each. With nothing but heartbeats the machine was about 55% busy. Traffic was on loopback. TLS and fsync
were on.

## Making the drill need less

| It needed | Options | Choice |
| --- | --- | --- |
| A thread for each agent, of 32,768 process ids | Save on the loop, where one fsync stops every heartbeat of the process. One pool for everything, where a hung probe stops other agents. A pool for saves only | The last, with two threads a process. Simulated probes take none, and a real one still gets its own |
| A port for each agent's zombie, of 28,232 | A listener for each process, which would have to tell its agents apart before they speak. A loopback address for each agent | The last. This came from reading, before any run met it |
| Memory | The default gave processes half of all that was free | Half of what the rows leave. At 1x, with 312 MiB in `live/`, agents held 4.5 GiB in 210 processes, the conductor 1.7 and the replicas 2.6 |

That gave 2,334 processes of 18 agents, and a drill that ran.

## Every run at 10x

    python -m benchmarks.drill_scale --preset larkspur --scale 10 --script SCRIPT

Scripts had `seconds=60`, except `load`, and the leader was killed at 10 s. The checker ran on each output afterwards, so that
several could share the wait. Runs 1 and 3 had a sampling profiler on the stores. Runs 1, 3 and 6 were their machine's first of that
size. A gateway *moves* when it changes its store.

| Run | Commit | Script | Seed | Processes | Backup saved | Settled | Leases lost | Moves | Reads, p99 | Replica, GiB; in the export | Verdicts |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 2b4c07f | `default` | 11311 | 2,334 | 52 s | 119 s | 21 | 300 | 11.6 s | 9.2 | all kept |
| 2 | 2b4c07f | `leader-kill` | 781454 | 2,334 | 147 s | 191 s | 20 | 236 | 29.6 s | 9.5 | all kept |
| 3 | 3467e1c | `default` | 867421 | 255 | 25 s | 90 s | 1 | 44 | 2.0 s | 8.1; 8.6 | all kept |
| 4 | 3467e1c | `leader-kill` | 684912 | 255 | 18 s | 52 s | 0 | 24 | 2.1 s | 8.4; 9.3 | all kept |
| 5 | 3467e1c | `load` | 949207 | 255 | 15 s | 40 s | 0 | 10 | 58 ms | 7.4; 8.4 | all kept |
| 6 | ccd24ae | `default` | 277096 | 255 | 16 s | 51 s | 0 | 31 | 1.8 s | 8.1; 8.3 | **one violated** |
| 7 | ccd24ae | `default` | 588922 | 255 | 23 s | 97 s | 10 | 56 | 1.9 s | 8.0; 8.6 | all kept |

No run sent a row again or gave a wrong answer. `load` has no clients in the storm. Afterwards it created all 1,000 VMs, with a p99
of 334 ms. In run 7 the machine's host was short of CPU. The benchmark miscounted the export's memory in runs 1 and 2.

**Run 6 failed "What the evidence allows was granted".** Four provisions were refused after their wait. The two that we saw were sent in
the script's last second, to one subnet, and the one whose reason we saw was `subnet-blocked`. That is during the zombie's visit, when the
cores are full, so we suspect agents that were too starved to answer. The output was not kept, and the cause is not established.

The same `default` settled in 4.2 and 4.0 s at 1x, and in 11.1 and 15.2 s at 3x, at the first and the last of these commits. A
replica took 1.2 GiB and 2.7 to 3.2 GiB. So memory grows more slowly than the data. Time does not: the best run at 10x took 13 times as
long as at 1x, on a machine that the agents had half filled. **The 60 s were met in three of the five runs after the fixes.**

## What was wrong

**Gateways fed a slow log with copies.** At the order, 42,000 agents fsync on the replicas' disk. In run 1 the stores were a
third busy for the first 30 s, and the gateways left them again and again for lack of progress. Each move sent the gateway's
whole window again, 40 MiB for all of them, into the same log. Now a gateway first sends a renewal, which queues behind what
the last store took, and repeats only what is missing once that is applied. A batch that says a host has fallen silent is
still repeated at once. In runs 3 to 7 a log wrote about 740 MiB, for about 700 MiB of reports and backup; we had not
counted that in runs 1 and 2.

**The order came twice, and emptied the lobby.** The profile of run 1 had `admit_all` under `decide` on all three stores, long
after the order. A decision sees all that waits, and an order was a decision. But a client asks another replica after 0.75 s,
and orders again when an upload fails. That copy merged the lobby in one entry, which is what the lobby is there to prevent.
An order that repeats the one in force now leaves it alone. Logs of earlier releases have no lobby, so they replay as before.

**A store that loads its snapshot passed for dead.** We restarted all replicas at 4.5x, on 12 cores of a busy machine. A store
finishes no handshake while it loads, and the [rule for a replay](gateways.md) covered only one that takes the call. All nine gateways
dropped their agents 6 s after the start, as the stores became ready. The cloud was settled again after 18.2 s, and the checker
found three reads that were `unknown` for too long. Now a gateway with no lease yet knocks, and waits for a machine that
answers, unless the last store that spoke had no leader. The same seed then lost no lease, took 16.4 s and kept every promise.

**The drill was in its own way,** twice.

- After a replica's fault, the conductor went over every agent 20 times a second. That took two thirds of the core that also
  uploads the backup. It is now paced by the size of the fleet.
- Thousands of processes cost more than they showed. Each heartbeat wakes one, and each has its fsyncs in the disk's queue.

| Estate and cores, on a shared machine | Processes | Settled | Processes | Settled |
| --- | --- | --- | --- | --- |
| 1x on 4, one seed and commit | 700 | 32.0 s | 32 | 10.9 s |
| 3x on 5, leader killed, one seed; the second with the fixes above | 700 | 44.2 s | 42 | 32.8 s |

So a crowded machine gets eight processes a core. Runs 3 to 7 changed that and the product together, and **we cannot say how much
of their gain is the product's.**

## Wrong guesses, and what is not explained

- That 84,000 fsyncs alone stall the log. A test of only that saved 8,000 agents' files in 0.7 to 0.9 s. A log's 1 MiB write beside
  it took at most 0.01 s with 32 writers, and 0.29 s with 2,000. In run 3 the logs' disk threads were still in `fsync` for about
  three quarters of the first 35 s.
- That the collapse would show at a smaller size on fewer cores. 4.5x on 12 cores settled in 14 s with its leader killed. 3x on 5
  was slow, but its gateways did not move in the storm.
- That heartbeats had a hot spot. A gateway's profile is the event loop, TLS and the kernel's send.
- In run 2 the election took 21 s, and no gateway seems to have had a lease for 100 s, while 42,000 agents dialled in vain and filled the
  cores. We take it that the logs waited for the disk behind starved agents, but did not establish it.

## What is left

- **The store's thread,** which is over 80% busy for the last 20 to 35 s or so of a rebuild. In run 3's samples, a third was merging. The
  rest is flat: applying entries, the cover of each host, `status`, reads and waiting provisions.
- **Any other decision in the storm still empties the lobby in one entry.** At this size that may cost the gateways their leases.
- **The zombie's visit at 57 s** costs 42,000 handshakes, both ends on this machine. A rebuild that has not settled by then waits
  half a minute for its starved agents, as in runs 3 and 7, where all the leases were lost in that time. Real machines would each pay for their own.
- A restart of the whole store has not run at 10x.
- A provision waits 10 s for the first roll call, so most that are sent in the storm are refused.
- Agents logged 20 tracebacks in run 1 and 59 in run 7, which we did not read. The one at 4.5x was uvloop's "Future exception was
  never retrieved", for a reset in mid-handshake.
