# One thread for the rules, and little for it to do

**Problem.** With the rows on other threads, what is left grows with hosts: granting, reports' host facts, cover, cables,
feeds. At ten times Larkspur (42,000 hosts) that took 180 to 260 µs a host once the seven rules were in, and many events
held the thread for 0.3 to 1.6 s. The aims were 30 µs a host and no step over 50 ms. **The first is missed by about three
times, and the second is met with the exceptions below.**

**Method.** `python -m benchmarks.rules_thread` drives one `Node` with ready-made summaries, and reads the thread's CPU
time. The code before (a952d0e) got the same fleet from a script like it, in which the backup came half-way through the
reports, where the benchmark has it first. The machine was busy (load 10 to 80 on 32 cores), and the same code took from
100 to 175 µs a host. So comparisons are of runs made side by side, single ones unless stated, and figures from different tables do not compare.

## The floor

| For one host, on that machine | µs |
| --- | --- |
| Decode its report, change its source, build and encode its standing | 3 |
| Decode its summary: 30 or so strings, most of them the subnets in which it has addresses | 9 |
| Hash those | 2 |
| Grant and answer, about as much again as the first line | 3 |
| **In all** | **17** |

What is above that is some 175 calls and 40 dictionary look-ups a host, spread evenly: no function has over 11% of a
profile. A host costs a fifth less in a tenth of the fleet, which we put down to the processor's cache. One record for each host, in place of a dozen dictionaries
keyed by its name, and subnets' numbers in place of their ids in a summary, came next: see
[one-record-for-a-host](one-record-for-a-host.md).

## Before and after

| 42,000 hosts, 4,100 subnets | Before: ms | Longest step | After: ms | Longest step |
| --- | --- | --- | --- | --- |
| Grant, backup's hosts, reports, answers, with feeds, cover and cables | 10,800 (257 µs a host) | 1,584 | 4,670 (111 µs) | 43 |
| `status` in the storm, each | 90 | 357 | 2 | 21 |
| The first `status` once settled | 413 | 413 | 5 | 5 |
| Counting scopes | 736, which `status` waited for | 736 | 228, in the background | 5 |
| `hosts` | 670, in a child | The fork | 110 | **110** |
| Another roll call of everyone | 355 | 23 | 64 | 5 |
| `roster confirm` | 814 | 814 | 134 | 44 |
| `seal --all` | 226 | 226 | 91 | 6 |
| The first question after a restart | 860 | 860 | 1,233 | 59 |
| A gateway's expiry | 68 | 51 | 84 | **84** |
| A new generation | 1,740 | 1,620 | 684 | **89** |
| A cold start | 578 | 431 | 197 | 40 |

`hosts` has since been built in slices from a copy of the columns, and cover's steps were made smaller. The three in bold then
took 48, 18 and 49 ms, and no other was over 40. Not sliced are: a backup part with 32,768 hosts, as 0.3.0's client sends
(140 to 450 ms; today's sends 4,096); describing 50,000 subnets when the backup becomes whole (360 ms); and, unmeasured, a
roster file or an `attest` of tens of thousands of hosts.

## What each change gained

| Change | Gain |
| --- | --- |
| Claims are counted by source, and a report's subnets are compared with its rack's in one set operation. Before, each of 980,000 pairs of host and subnet took a call | A report: 72 to 54 µs |
| Cover is three arrays, with counts by code. An answer spoils only the round of what was joined | Cover and cables: 68 to 44 µs. The first `status` once settled: 248 to 5 ms |
| Answers have their own short path into the arrays | An answer: 5 to 0.8 µs, in two runs that were not side by side |
| While over 1,000 first reports are owed, nothing counts as covered and no silent host's cables are traced. A host had been counted four times: on connecting, for its switch's cable, for the backup and for its report | 172 to 142 µs (medians of four). `status` in the storm: 30 to 2 ms |
| The garbage collector skips what a bulk step leaves behind | 185 to 142 µs (medians of four) |
| A set of changed hosts is emptied at once: `pop` searches the whole table of a set that was once large. With it, a host waits for its cable before it is counted | 161 to 145 µs (means of two). On separate machines `pop` had been 5% of the thread |
| Subnets are kept sorted, and grouped by reach and registrar, so the cloud's scope looks at one of each group | With 50,000 subnets and half the racks dark, `status` takes 2 ms |

One run on another machine had the fourth and fifth of these the wrong way round (89 and 79 µs without, 104 with), which
shows what a single run is worth. A tenth of the fleet took 44 µs a host there.

Two guesses were wrong. Bringing cover up to date after each entry, while the host is still in the cache, gained nothing
that we could tell from the noise. It stays because it keeps work away from the end of the storm. And `malloc` with huge
pages in place of Python's own allocator gave 98 µs against 94.

## Slices need entries of their own

Pausing inside an entry would shorten the step and help no reader: a read must see every entry committed before it, so
it would wait for the whole one. `ledger/chores.py` gives each slice an entry, and the leader keeps two in flight. Every
slice checks its own evidence, so a `seal --all` that meets a failure half-way has sealed what was proven, and says so.
What must be atomic stays in one step. A new generation ends all sessions at once, and only the new grants are sliced.

Derived state, such as cover after a restart, is different: it is brought up to date in steps, but reads wait for all of
them. That keeps feeds moving, and makes no read faster.

The simulator's fleets are too small for any of this. So 240 seeds were also run with slices and steps of two, and
a storm of three hosts. None failed.

## The roll call

It came 30 ms after the last baseline, rounded up to a 20 ms tick and at least 250 ms after the previous call. And when
agents came back with digests, one went out every second whether or not baselines were still arriving. Now it is proposed
in the turn that applies the last baseline. A straggler's second begins again whenever fewer are owed, until only 1% are. Two calls may
follow each other at once, so a late straggler costs one round trip. A host that keeps coming back still gets four a second.

## A provision's entries

| Entry | Before | Now | Needed for |
| --- | --- | --- | --- |
| The request | 1 | 1 | One outcome for its id |
| A call of the host, the registrar or the reach | 2 | The same entry | No agent hears of it before the request has arrived, which is all that a proof asks |
| The answers | 3 | 2 | The proof by roll call. Otherwise, a refusal in place of `uncertain` if a host has just died |
| The reservation | 4 | The same entry | |
| Bound, if there is a registrar | 5 | 3 | Binding comes first |
| Created | 6 | 4 | |

Each is a round trip and a sync on a majority, and each order costs its agent a sync and two scans. The replica that takes
the request chooses the host and the address, so `apply` needs no random numbers, and checks them as it does the planner's.
If they fail, or 32 such requests are under way, the planner takes over. Skipping the call where a registrar gives the
proof would save one more entry. We kept it, since a dead host would then hold a reservation instead of being passed over.

On separate 8-core machines with tunnelled links, at Larkspur's size with 100 provisions and 2,000 reads a second, one run gave
provisions a median of 91 ms and a p99 of 167 ms (0.3.0, with agents on 200 machines: 97 and 327), and reads 19 and 45 ms (0.3.0: a p99 of 41). **Both
miss their aims of 100 and 20 ms**, and ten times that size was not run. No step was long enough to be logged. A read
that needs no sync already takes 19 ms there, so we take most of a provision to be its four commits, though we did not trace
one. Two pairs of runs on the busy machine could not show what the two entries fewer gain by themselves: medians of 86 and
193 ms, against 141 and 202.

## Refused for being slow

0.3.0 refused a request 10 s after the leader first saw it, or 18 s if it waited for a call, whatever the store was doing.
In a storm of 195 s that refused all 1,000. It also refused at once, if some rack was dark, a request whose subnet had yet
to be reported. The four refusals of another run left no output, so we cannot say which they were. Now the 10 s count
from when the backlog last shrank or the store last stalled. A call has no such limit, since an agent that cannot answer
turns blind or silent. Both end at 120 s. The caller hears `uncertain` meanwhile, which is true.
