# Faults, fuzzing and overload on real processes

The question was whether the running system keeps its promises against bad input, too much load and an hour of change.
Every figure here is from one 32-core machine whose load average was 200 to 700 from other work. Compare them only with
each other, and loosely.

## Input that stopped every replica

An entry that raises in the ledger stops every replica at every replay, so the checks before the log are all that
protects the store. Random bytes never get that far. `tests/faults/hostile.py` instead makes well-formed nonsense, puts
it through the real checks, and commits what passes. Of the first 100 seeds 32 failed, 27 of them for two causes. The
other five were lists refused because of a misspelt address in a backup, which only the client checks.

| Found | By | Fix |
| --- | --- | --- |
| A generation of 2^64 or more could not be encoded in an entry or a snapshot | Fuzzing | Generations stop at 2^63 - 1 |
| One agent could claim generation 2^63 - 1, so that the next would be refused in every agent's hello | Reading, after the above | An agent's word counts up to 2^62. Refusing larger hellos would only have moved the edge |
| A backup part with a subnet whose range is not one raised in the planner | Fuzzing | The API checks `hosts` and `subnets` in full. The large tables are not parsed when an entry is applied |
| A block of under 1 kB can spell out to 60 MB, and a report to gigabytes | Reading | Limits on rows and characters |
| Removing rows that share an id was quadratic: 5,000 cables of one switch ran past a 4 s timeout | Timing ten shapes of table | One lookup for each id. 20,000 now take 0.2 s |
| A damaged snapshot had no checksum of its own; the log takes one only after the file is written | Fuzzing | An XXH3 trailer |

The suspects that we started with were harmless: no `hosts` row or two, repeated rows, empty tables, departures of any
table. At first only 25 provisions succeeded in 500 seeds, since nonsense closes provisioning at once. Half of the seeds
now start from a sound cloud with orders in flight. The decoders of blocks, frames, log segments, agent state, CSV and
dumps showed nothing in 20,000 mutations each (3,000 for CSV).

## Overload by requests

Lanes already shed with 429, and the leader never changed. But a 429 costs nearly as much as a read, and callers that
ignore the hint ask again at once. Shedding took about a quarter of the leader's time. In one run, with a test suite
started beside it, provisions fell to 20% of capacity; two others gave 106% and 117%. Beyond 250 a second, a 429 now
waits up to 2 s. Sheds of reads fell from 4,600 to 430 a second. One run after that gave 184% for reads and 73% for
provisions, so the noise is larger than any gain in goodput that we could show.

## Overload by reports

The ledger ends rows one by one, some 12,000 to 20,000 a second, while a gateway's window counted compressed bytes. So
it let in far more than a lease's worth of work, and renewals queued behind that. Three gateways, about five times
the capacity, for 15 to 30 s:

| Step | Slowest `status` | Leases lost |
| --- | --- | --- |
| At the start (15 s only) | 4.9 s | Some; 77 of 205 agents gone at once |
| Reports that remove rows wait at the gateway, outside the log's order | 8 to 28 s | 6 to 9 |
| History is trimmed in steps that grow with the arrears | 4.5 to 10 s | 1 to 7 |
| The steps stay at 10,000 rows until 500,000 are overdue | 2.9 to 3.7 s | 0 to 1 |
| The store passes on renewals and feeds after 0.2 s of applying | 2.8 to 3.9 s | 1 |

The first fix alone did nothing, and the guess behind it was only half right: a profile put 89% of the time in
`history.forget`. It went over every reserved address again each time their number doubled, in one entry. Growing steps
were the second mistake, since a step of 5 s makes the arrears that call for the next. The last step showed no gain
that we could measure.

Keeping a lagging host connected has a price: it would read `live` from old news. So a host whose report has waited 4 s
is reported unreachable, which is the agents' form of shedding. Under such overload nearly all changing hosts are.

Not solved: a waiting agent's next report holds all that happened meanwhile, so reports grow for as long as the overload
lasts, and a lease is still lost now and then. One report that removes 100,000 rows takes 4.5 s. Ending rows in bulk
later stopped the loss of leases: see [native-kernel.md](native-kernel.md).

## An hour of churn

At Larkspur's size, with about 470 rows ending each second, disk was flat and the ledger's own contents were bounded.
The store's resident memory still rose, from about 730 to 900 MiB in 30 minutes, in a jump at each compaction. Compacting
one loaded snapshot three times gave 702, 721 and 744 MiB, and `malloc_trim` gave 631: glibc was keeping the scratch
space. With a trim after each compaction, and half as much churn again, the store sawed between 720 and 790 MiB
for the first 30 minutes, with brief peaks near 850.

A full hour on the native ledger (d9f1360) ended 1.7 million rows and gave no wrong answer in 198,000 reads. Disk was flat.
The median memory of a replica rose by 35 to 43 MiB from the first quarter to the last, in both the store and the log process.
[memory-under-churn.md](memory-under-churn.md) has the causes.

## Revoking a replica

The list is in the log, and a log must choose its peers before it can replay anything. A message from the store would
leave every cold start open to a revoked replica, so the store writes the list to a file that the log reads. A replica
with an empty disk still knows no better until it has caught up.

## A restored store gave an address out twice

On two cores the test of the restored store failed for a real reason. The copy was under a second old, so only the host
that had created a VM since remembered a later position. A sealed subnet needs only the chosen host, and that was another
one, which created a second VM on the same address 24 ms before the first declined. Now the planner waits after a cold
start, 6 s at most, until the agents that were reachable before have taken a session. Waiting for ever would let one dead
host stop the cloud.

## A test that was wrong

The test of the lost write paused C and wrote through an ordinary client. That client could ask C first, and the
request then waited in C's socket and was carried out after the override, so the "lost" write was there. It now goes to
A alone, once both of A's links to C are gone.

## Fuzzing the native merge

The merge, the index and the census moved into C, and were then reviewed by a model that had not written them.

**A sanitizer sees nothing in a mapping.** Columns are anonymous mappings of whole pages. AddressSanitizer puts no guard
around those, and a fuzzer's small ledger never outgrows its first page, so a column never moves. `tests/faults/strict.py`
gives columns exactly their size from `malloc`, moves them at every growth, spoils the old copy, and fails if a view of it is
still held. The ledger's fuzzer always runs that way. For the sanitizers, in a copy of the tree:

    CFLAGS="-O1 -g -fsanitize=address,undefined -fno-sanitize-recover=all" python hatch_build.py
    LD_PRELOAD=$(cc -print-file-name=libasan.so):$(cc -print-file-name=libstdc++.so) ASAN_OPTIONS=detect_leaks=0 \
        PYTHONMALLOC=malloc python -m tests.faults.test_fuzz_ledger 11000 250

**Not raising is too little to ask.** The old merge judged every row of a small report; the new one screens all of them, so
a key that it fails to pick is a wrong verdict. The fuzzer now also demands that the census equals judging each resource
alone, that judging every key finds no further trouble, and that a replica which merges at other moments agrees.

| Check | Result |
| --- | --- |
| 600 seeds with the new demands | Two differed, both in one harmless way: doubt of a registrar lingers after it is retired, until the keys are judged again. No verdict reads it meanwhile, so the check leaves it out |
| 500 seeds under both sanitizers | Nothing |
| After rows were indexed on threads and ended in bulk: 800 seeds, and 210 under both sanitizers, 60 of them with every kernel forced onto threads | Nothing |
| 40 seeds so forced, under ThreadSanitizer | Nothing in the kernel; two reports inside Arrow's allocator |
| 500 hostile logs written by the released ledger, replayed by the new one | The same census, diff, usage and claimers, halfway and at the end |
| Reading `_cast` | It counted claims in a table of blocks by subnets. A valid report of 20,000 one-row blocks (1.4 MB) took 11 s and 3.1 GiB, on every replica and at every replay. It sorts when the table would be sparse: 0.3 s and 79 MiB. No fuzzer of small inputs could have found that |

## Review of 0.3.0

By a model that had written none of the changes. It also made the fixes below, so those have had no second reader.

| Changed check | As strict as before? |
| --- | --- |
| Checker: a newcomer with no rack | Needed, but it also excused one that is only slow. **Narrowed** |
| Checker: a subnet that no agent saw | Needed. But one that the backup describes otherwise stayed in doubt for the whole run. **Narrowed** to runs that ask about it before it is surely seen |
| Checker: a silent host with no cable | The format does not demand this one; it follows from [the choice to wait](moved-hosts.md). It was wider than that rule, excusing a rack whose list is partial or never heard. **Narrowed.** 42 drawn estates then passed, 40 of them recabled |
| Simulation: sources that wait in the lobby | The rule is as strict, but nothing reached it: dropping a later report there, or letting it overtake, passed 24 `medium` seeds. The new `lobby` profile catches those in 15 and 13 of 24. It passed 858 seeds from 9,200,000 |
| Simulation: the operator abandons; destroyed hosts; knocks | Stricter; only in the new profile; a new effect |
| `passed_through` and `arrived_live` | Each fails when its rule is taken out |
| Pinned seed 6330503 | It passed with every retirement ending a migration. A written history now stands beside it |
| The AWS scenario, with 90 hosts | Yes. The storm gives 7 samples; 60 hosts gave 6 in 0.2.0 and give 5 now |
| Ledger fuzzer | It never admitted what was left waiting at the end. Now it does, and compares more of the replicas' state |
| A slow store's batches; removals that take turns | Changed with the new warning of a lagging store. The first sends its report 7 times, as before. The second had stopped counting warnings, and has a bound again |
| Tests of repeated migrations, and of an address that left | Yes. Each changed its history to suit a new rule, and still fails without the rule that it is there for |
| Hosts that see again before the order | It had gained a wait after the rebuild. **Taken out**; 32 runs passed. The order resets such a host's connection, so by reading a rebuild can settle just before it is back |
| Decoder fuzzer, formats, the agents' world, the log's simulation, the soak | Yes. An unchecked backup part still fails the first |
| Real machines | Yes, and a failed repair now fails. By reading only |

| Fault in the lobby or in replay | Change |
| --- | --- |
| **An address was given out twice.** A healthy host had changed racks, and its saved report waited while its new rack counted as covered | Until the first roll call is over, no rack is covered while any report waits |
| A report that was admitted late passed for the newest word on a resource, or on a subnet that no agent sees any more | Both go by log position |
| Replicas differed on whether a subnet was complete, by whether they had merged a registrar before a binding came and went. This is older than the lobby | Its rows are merged first |
| A log of 0.2.0 replayed differently, and an upgraded replica could stop the others | See [changing-rules.md](changing-rules.md) |
| **A VM in flight read absent** after a second migration from one host, if its agent had connected before the order. The order granted sessions before it changed the rules | A change of rules notes every agent's process |
| **An order could stop every replica for good**, if it reset a blind agent for which two clones were waiting | It goes over a copy of the sources |
| Forks while the backup is being loaded | None: the snapshots of 150 such forks all led to the same backup |

Of the fixes made by the outside check of 0.2.0, those for steps with no outcome, the diff's addresses, a hung store and overlapping
steps are right by reading. The two for retirements were not enough, and have been replaced. The later change that lets an agent say which
departures are new is right by reading too.
