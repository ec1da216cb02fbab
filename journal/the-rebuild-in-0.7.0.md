# The rebuild in 0.7.0

**Problem.** 0.6.0 took 57 to 100 s at ten times Larkspur (10x), where the floor is about 5. The aims were a quarter of the rules' work, half the
memory, and an export of 8 s. **The stalls are gone, but none of those aims was shown to be met.** What a report costs is about as before.

**Method.** We kept one replica's log from a drill at 1x (seed 7), and one of `--preset libvirt --scale 3`, and applied each with
`benchmarks.replay --raw`. The agents were starved of cores, so these storms are long, and overstate reads and planning. The machine was shared,
and the same replay varied by a third. Each figure in the first table is from one run. These are the logs that we profiled.

## What each change gained

| Change | Measured | Before | After |
| --- | --- | --- | --- |
| [Crowds of subnets follow their rows](bugs/undescribed-subnets-are-spelt-again.md) | 4,233 reads, CPU s | 8.2 | 1.0 |
| A waiting request sleeps | Whole checks, of 8,217 looks; planning, CPU s | 8,217; 2.4 | 3,218; 1.4 |
| An answer no longer lists the silent hosts to learn that nothing is proven | Answers and later reports in the log's first 6,200 entries | Not timed alone. It was three fifths of them in a profile | 0.1 CPU s |
| The hypervisors that have obeyed are counted as they report | Share of planning in a profile | A third | None |
| A report's blocks are kept if no id in them changes, and a new subnet spoils only reports that name it | Rows in the columns, `libvirt` | 722,430 | 430,251 |
| [A volume with two ids and one row is a plain claim](bugs/image-is-a-second-volume.md) | With 30,000: census; `diff`; `queue`; export, CPU s | 0.77; 2.37; 1.11; 2.39 | 0.07; 0.18; 0.08; 0.55 |
| An export's tables are made side by side | CPU s on the thread that writes, at 1x | 1.3, 1.2, 1.1 | 0.3, 0.4, 0.5 |

The first change kept the replay's digest. Those to renaming and to the export kept the export's lines.

**Sleeping.** A request that waits only for hosts which its obstacles name, or for the store to open, notes how three of those hosts and its
registrars stand, its subnets, and the stage of the rebuild. Its next looks compare just that, and a whole check follows at least each second.
A grant still follows a whole check, so a missed wake costs a second and no answer. The first version asked `Cover` about each host, and
cost 450 lines of Python where a simple check costs 600. It now costs 115.

**The export.** Each table but `ips` has a process of its own, which measures it at once and writes it through a pipe as it is read. So no table's
text is held whole, and the archive is still one frame with the same bytes. Separate frames would have saved the pipe, but a reader that stops at a frame's end would break.
Also, only the addresses of ports that hide theirs, or are unheard, are searched for keepers, and the search for characters that need quotes no longer copies.

## Against 0.6.0 on a quiet machine

0.6.0 (c22241d1) and 0691d630 took turns on a fresh 32-core AMD EPYC virtual machine, with a fresh seed for each drill. Every promise was kept.
Its host was short of CPU, most in the first turn, and less in each later one. The later commit also has other changes than these.

    python benchmarks/drill_cpu.py --preset larkspur --scale S --script default:seconds=6

| | 0.6.0 | 0691d630 |
| --- | --- | --- |
| Settled at 1x, s | 6.39 (the machine's first), 6.11, 3.34 | 3.07, 3.17, 2.74 |
| Settled at 3x, s | 30.6, 21.5, 19.0 | 13.2, 13.3, 12.8 |
| Reads' p99 in the storm at 1x, s | 1.05, 0.35, 0.36 | 0.38, 0.42, 0.28 |
| The same at 3x, s | 19.2, 13.6, 13.6 | 1.3, 2.4, 0.8 |
| The busiest store's CPU at 1x, s | 7.2, 4.3, 2.8 | 3.0, 2.8, 2.6 |
| The same at 3x, s | 32.5, 18.6, 16.3 | 13.6, 13.1, 13.1 |
| Export at 1x, s | 4.9, 4.5, 3.7 | 2.9, 2.5, 2.6 |
| Export at 3x, s | 16.3, 11.3, 10.4 | 8.4, 8.6, 8.5 |
| A replica's peak at 1x; 3x, GiB | 1.5 to 1.6; 2.9 to 4.4 | 1.5; 2.8 to 2.9 |

The export's time includes the drill's own unpacking of 1.1 GB at 3x, on one thread. At 3x the agents take about 270 of the machine's 320 CPU s.

## What a store waits for

On separate machines, Larkspur's reports were all sent by 0.7 s and the last was acknowledged at 5 s, with the rules' thread half idle. So each store now
logs `applying bulk` in each second of a storm: its CPU, and how long it awaited the log, its own indexing, and the leader's release.

In the runs above, a store at 1x awaited the **release** for 0.3 to 0.4 s of the storm's first second, and its indexing for 13 ms at most.
After that its thread was full. A wait for the release is either the way to the leader and back, or a wait for a slower store, and the line does not tell which.

A store offered 40 ms of work, so a round trip of 40 ms behind crowded links would leave it half idle. It now times its offers, and offers that much more,
up to 0.2 s. **This rests on reasoning, and its gain was not measured alone.** It may lengthen a read's wait at a store that is slower than most.

## What is left

| Aim | Limit |
| --- | --- |
| A quarter of the rules' work | A first report takes about 95 µs, in some 40 functions. Stamping its rows is a sixth of that, and nothing else over a tenth. We did not build batches with hosts' facts in columns |
| Indexing | It takes about 1.5 CPU s at 1x. Decompressing is a seventh of the native time, page faults about a fifth, and no kernel of ours a tenth |
| Half the memory | Not tried. It needs addresses as numbers |
| 500 provisions a second | Not measured in a drill. In `benchmarks.provision_cost` the leader spends 1.3 ms on one, 2.7 times what a follower does. It was 4.5 times while each grant sampled VMs to tell whether that benchmark's backup, which has none, is foreign. It checks each four times: when it is asked, granted, given leave and settled. No function stands out |
| Plain libvirt | Renaming is Python for each row, at about 6 µs, so a host costs some 7 ms where one of Larkspur's costs 0.1. Renaming by column would end that |
| Subnets that may be anywhere | If ports show no network and nobody describes their subnets, each grant still asks for the proof of each such subnet. The gate allows that |

**What 0.6.0's later fixes cost.** In `benchmarks.provision_cost`, one run each, a follower took 2.5 ms for a provision by itself where 0.6.0 took 1.9,
and the same as 0.6.0 under load. The leader took the same by itself, and a third less under load. We did not find where the follower's time went.

**A wrong guess** was that a subnet's IP versions were cheap to keep for every new row. That took 0.12 s at 1x. The kernel already shows each claim that
brings a new network or version, so only bindings and addresses with no port are now looked at.
