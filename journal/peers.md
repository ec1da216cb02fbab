# Comparing the store with PostgreSQL and etcd

`python -m benchmarks.peers` gives each system the same estate, already encoded, with connections open and TLS and fsync
on. These first figures are from a 32-core VM that was running drills at the same time, so they show only proportions.

| At Larkspur's size: 3.27 million reported rows, 2.58 million in the backup | Saved | Done |
| --- | --- | --- |
| PostgreSQL 18.6, four runs | 2.5 to 2.9 s | 5.1 to 6.0 s |
| Rollcall's first store, four runs | 5.0 to 6.3 s | 13.2 to 15.1 s |
| etcd 3.4.16, a blob per report, one run | 1.6 s | It only saves |
| etcd 3.4.16, a key per record, one run before tuning | 133 s | It only saves |

So the first store was more than twice as slow as PostgreSQL, against a target of three times as fast. A profile of one
replica had 8.4 s in `diff` (half of it a Python loop over the differences, a third the census), 4.3 s in merging reports
and 1.0 s in merging the backup. All of that is one core's work, and PostgreSQL spreads its share over many.

## Being fair to the peers

- PostgreSQL finds duplicates by self-joins, which it runs in parallel, and builds its indexes while the queries run. It
  writes no merged table and does no roll call; Rollcall does both on the clock. Its ids are text in the C collation, as
  the format's ids are opaque. The `uuid` type might be quicker on this estate, and was not tried.
- For etcd with a key per record, a large backend batch was a wrong guess: on 293,000 records, 100,000 took 5.3 s and the
  default 4.7 s. Transactions of 128 KiB instead of 1 MiB gave 3.8 s, and 64 in flight with `GOGC=400` gave 2.7 s. These
  are single runs.

## Checking the answers

Plain dictionaries work out the keys behind 19 counts. PostgreSQL matched at once. Rollcall did not, twice, and both
times the expectation was at fault, by the estate format's own rules: what a conflict touches reads `unknown` instead of
`changed`, and a VM on two hosts attaches its volumes twice, which makes those unknown too. Rollcall's 21 expected
counts are now derived from the same keys by those rules. etcd's values are all read back from a follower.

## Release against release

0.1.0 (`ca76219`) and the store with the [C module](native-kernel.md) ran alternately on an idle 32-core VM, after one
untimed drill, with fresh seeds and every answer checked. Figures are in the order run.

| `benchmarks.peers` | 0.1.0 | `0f86b4b` |
| --- | --- | --- |
| Settled | 2.88, 3.47, 3.47 s | 1.56, 1.62, 1.58 s |
| Done, with `diff` | 4.08, 5.13, 5.16 s | 1.96, 2.08, 2.00 s |
| PostgreSQL in the same runs | 3.68, 4.17, 4.44 s | 3.82, 4.21, 3.59 s |

| `drill_cpu.py --preset larkspur --script load` | 0.1.0 | `31ff0d5` |
| --- | --- | --- |
| Order to settled, with no clients, changes or zombie yet | 5.7, 6.2, 5.6 s | 3.5, 3.8, 3.2 s |
| The busiest store's CPU until then | 4.3, 4.4, 4.1 s | 3.2, 3.6, 3.1 s |
| Provisions, p99 | 134, 100, 110 ms | 132, 153, 90 ms |
| Reads, p99 | 34, 25, 28 ms | 34, 32, 19 ms |
| Export as CSV | 2.8, 3.0, 2.9 s | 2.3, 2.3, 2.1 s |
| Memory of a replica | 1,234, 1,216, 1,235 MiB | 1,292, 1,233, 1,279 MiB |

So the store's share is 2.6 times as fast, and a quiet rebuild 1.7 times. **Latency under steady load did not
measurably improve.** Two more comparisons were not run alternately, and use the figures that 0.1.0's manual gave:

- **The `default` drill gained little or nothing:** 5.5, 5.3 and 7.5 s, and 5.7, 4.6 and 5.6 s for the same rebuild at the
  start of `restart`, against 5.5, 5.7 and 6.1 s. It has clients, changes and a zombie in the storm, and its busiest store uses about a CPU second
  more than under `load`. In one py-spy profile on a busy machine, merging was 42 to 47% of each store's main thread and
  TLS handshakes 9 to 11%. Reads were 18% on each follower and placement 50% on the leader, both including the merges
  that they set off. We suspect that requests break the merge into small lots, and did not test it.
- **A restart of the whole store may have become slower:** 4.4, 3.7 and 4.0 s from the start (4.96, 4.25 and 4.50 s from the
  kill), against 2.5, 3.0 and 3.0 s. We did not find out why.

With everything on two cores, one run gave 3.98 s against PostgreSQL's 13.64 s, which is 3.4 times. So PostgreSQL stays
within a factor of two on 32 cores only because it spreads its work over them.
