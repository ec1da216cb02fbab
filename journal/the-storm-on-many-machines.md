# The storm on many machines

**Problem.** Each part of the data path had been rebuilt and measured by itself. On the whole fleet Larkspur then settled
in 6.6 s, against a target of 2 s. Ten times that took 64 s, against 12 s, and load alone cost leases and a leader.

The fleet was five 8-core replicas with four gateways each, a conductor, and 200 one-core machines with a process for each
agent. They are virtual machines with tunnelled links, and their speeds differ. The script was `default`, with its
requests. Every figure is from one run, and a profiler was reading the stores in most. Only the runs marked so were judged
by `fleet check`.

## What these machines can do

| | Measured |
| --- | --- |
| A replica's tunnel, which has one core | 0.45 of it goes on the heartbeats of 8,400 agents |
| A read that misses the caches | 330 to 420 ns; 256 ns within huge pages |
| First touch of 4 KiB | 2.3 us on an idle machine, some 12 us in the storm; 14 us within a huge page |

## The runs

Each row adds to the one before. Runs of the same code differ by some 10%, so a smaller step proves nothing. At 10x most
runs were stopped at 35 to 48 s, settled or not.

| Change | 1x, s | 10x: all reports in | Backup saved | Settled | From load alone |
| --- | --- | --- | --- | --- | --- |
| At first | 6.6, judged | | | 63.9 | Leases lost, an election, every gateway moved |
| Index ahead of the pace; small pages; sessions in turn, up to 8 MiB held | 2.7 | | | over 35 | The gateways of two replicas moved, and the leader handed over |
| Gateways wait out congestion | | 44 | 47.2 | over 48 | The same, and 10,000 hosts read silent |
| Up to 1 MiB held | | 38 | 38 | over 38 | Gateways moved, and the leader handed over |
| 2 MiB held; a store that is twice as slow is waited for; no `pop` from sets that were large | | 32.5 | 39 | over 40 | The gateways of two replicas moved |
| Windows of 0.5 s; subnets numbered on the index threads | | over 40 | 26.7 | over 40 | 1,300 hosts read silent |
| Windows of 1.2 s; one rate of sessions for all gateways; objects in huge pages | 2.7 | 32 to 34 | 34.6 | over 36 | None |
| More credit for payloads | | 32.6 | 38.3 | 40.1 | None |
| Only the backup's last part waits for the index; stores may run 8 MiB or 0.3 s ahead | 2.6 | 33.4 | 30.7 | 38.2 | None |
| Entries counted after 1 s instead of 0.3 s; the last gateways hasten | | 23 to 25 | 29.1 | 29.8 | None |
| As kept: 8 MiB or 0.1 s ahead, counted after 0.8 s, 30 parts at once | 3.6, judged | 28.6 | 26.2 | 33.1 | None |

The last of these was to be judged at 10x too, but was stopped at 100 s, before its export had ended.

## Sessions are announced in turn

The order grants 42,000 sessions, and each gateway told all its agents at once. Their reports filled the tunnels. For 6 s
the stores had nothing to do, while renewals and the replicas' heartbeats were lost. Slots did not help, since a host's
report is too small to need one.

Now the gateways together announce 5,000 sessions at once and then 6,000 a second, and each pauses while it holds 256 KiB
that it cannot send (`door.py`). We chose a rate, and not a count of unanswered sessions, because a real host may scan for
seconds, and a count would then set the pace.

- **A wrong guess:** the first limit was 8 MiB of unsaved reports a gateway. That is 160 MiB in all, or 8 s of the stores'
  work. So 10,000 hosts that had only sent their first report read as silent, and each had to be called again.
- **Another:** an equal share of the rate suits only the middle of the storm. The last 460 reports came through one gateway
  at 315 a second, to idle stores. A gateway that has not paused for 1.5 s now goes four times as fast.

## Every queue must hold about a second

A batch takes over half a second to pass the log, the index and the slowest store. So a window of half a second at the
gateway's own rate sank to its least, the backup took the log, and the rules threads stood idle for 40% of the time.

To find the remaining idleness we noted why the rules thread rested: with no entry, waiting for the index, or waiting for the
pace. In mid-storm it was always the pace, for 10 to 45% of the time. A wider window of bytes did not change that, since any wait
of 0.3 s made the leader count entries, and that was the tighter limit. With a longer wait the busiest store rested for 10 to
15%, and reports were in 5 to 9 s sooner. The price is that a read may find more released ahead of it.

## Objects in huge pages

The rules thread mostly waits for memory: looking up text in dictionaries alone was 11% of it. So a store with 2,000 sources or
more takes Python's arenas from huge pages, which another thread touches first (`arenas.c`). All replicas apply the same log, so
we gave it to three of the five in one run. Their rules threads used 13.8, 15.3 and 13.4 CPU s, against 15.3 and 15.9, which is
9% less. In three runs without it, those three machines had used from 5% less to 5% more than the other two. That is weak
evidence, but it agrees with the time of a miss.

## What is left

The rules thread of the slowest replica sets the time at 10x: some 25 CPU s, of which no item is a quarter. In one profile of 21 s,
taking in reports was 5.6 s, judging keys 4.6, decoding entries and starting the index 1.7, and cover 1.5.

- The last roll call takes 3 to 4 s, and 2.4 to 3.2 s of that is judging. It seems to be the VMs that moved: each is judged again,
  with its ports and addresses, once its host has answered.
- The backup's last part stops the stores for about a second.
- At 1x the backup is read by 0.5 s, but the order that names it waits behind the reports, so its parts go only from 1.5 s.
  Sending parts as they are read would remove that wait. It was not built.

## The judged runs

These are of 6f26d3d, with a fresh seed each and no profiler. `fleet check` found every promise kept, unless the row says otherwise.

| Run | Script | Seed | Settled, s | Reads' p99, ms |
| --- | --- | --- | --- | --- |
| 0.3.0 at 1x | `default:seconds=15` | 869306 | 5.19 | 428 |
| 1x | `default:seconds=15` | 724501, 264301 | 2.70, 3.64 | 407, 374 |
| 1x | `default:seconds=15,reads=2000` | 915466 | 2.68 | 450 |
| 1x, the leader killed at 1 s | `leader-kill:seconds=15,kill_ms=1000` | 137846 | 3.46 | 533 |
| 1x, all five killed; the next provision came 3.4 s later | `restart` | 914245 | 2.71 | 2,790 |
| 1x; provisions' p99 was 246 ms | `load` | 815408 | 2.19 | 52 |
| The same while the conductor also checked another run; 504 ms | `load` | 609722 | 2.67 | 435 |
| 3x | `default:seconds=20` | 305065 | 8.62 | 591 |
| 10x | `default:seconds=40` | 190823, 978874 | 60.6, 39.9 | 3,406, 1,730 |
| 10x; a cut was planned, but never made | `default:seconds=55` | 294260 | 40.4 | 2,137 |
| 10x, the leader killed at 12 s | `leader-kill:seconds=40,kill_ms=12000` | 984959 | 54.0 | 2,239 |
| 10x, the leader without power from 11 to 21 s | `default:seconds=55` | 182252 | 43.1 | 4,084 |
| 10x, two followers cut off from 15 to 31 s | `default:seconds=40` | 980635 | 70.7 | 12,893 |
| 10x, the leader's disk at 10 MiB/s, and all replicas' links at 1 Gbit/s. **Not judged:** the checker's disk filled up | `default:seconds=40` | 550830 | 38.2 | 1,847 |

The busiest replica sent 73 to 82 MB at 1x, where 0.3.0's sent 289 MB, and 763 to 887 MB at 10x. That is 1.0 to 1.2 times the rows.

Fresh seeds at 10x took 40 s, where the one seed that we had tuned on took 30 and 33 s. We do not know how much of that is the seed
and how much the machines. Two faults remained open, and [crowds.md](crowds.md) follows them up. It also replaces the fixed rate of sessions.

- **A crowd of handshakes seems to do what the crowd of reports did.** When two replicas were cut off, their 16,800 agents dialled
  the other three. Within some 10 s those had lost their links to each other, and then all their leases. After the leader was killed,
  one replica lost its links in the same way. We infer the cause from the timing. Pacing the handshakes is the next thing to try.
- **A few agents can keep a large fleet unsettled.** After the zombie's visit to all 42,000, some ten of them connected again, and one
  owed its report for up to 9 s. That probably made the run of 60.6 s, whose stores had taken in the storm by about 32 s. In it the
  slowest machine led, and handed over from load alone. Why those agents dropped is not established.

From `rollcall init` to a created VM took 31.8 s, once, with 4,200 agents installed from the bundle. All were connected at 28.0 s.
Each machine's 21 agents shared one copy of the bundle and read JSON files, and no rack was dark. That run was not judged.
