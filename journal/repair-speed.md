# Writing and applying the repair faster

At Larkspur's size the repair took 229 s to write from saved inputs, against a floor of 15. Its 741,000 statements took 170 to 220 s to apply, twice, against a floor of 25.
**Each now takes about half as long or less. Both floors are missed.** All figures are from a shared machine, at a load of 30 to 120.

`python -m benchmarks.repair` ran the old and the new code in turns at a tenth of Larkspur, and applied each script to a fresh MariaDB whose clock stood still.
All 438 tables had the same checksums, ids included, and the reports were the same. That estate was also the one profiled.

| At a tenth | Before | After |
| --- | --- | --- |
| Writing, s | 16.3, 14.6, 15.1 | 8.4, 7.8, 9.2 |
| Applying, s | 6.3, 5.4, 7.1 | 2.2, 2.5, 2.9 |
| Statements | 74,550 in 24 MB | 5,083 in 16 MB |
| Memory of all processes, GiB | 0.8 | 1.2 |

## The SQL

The rules still give one change at a time, and `repair/sets.py` gathers those of one form into statements of up to 50 rows. Rewriting each rule for sets would have spread the
reasoning about order over twenty files. It is still one transaction with every guard. The two scripts that an operator edits keep a line for each change.

| µs a row, in Larkspur's tables | Singly | 50 together | 200 together |
| --- | --- | --- | --- |
| Delete a port's binding | 56 to 76 | 18 | **9,140** |
| Update by an address | 47 to 56 | 15 | 12 |
| Give each VM its copy of its ports, with CASE | 156 to 175 | 82 | |
| Clear `delete_on_termination`, by four columns | 126 to 129 | 153 | **10,301** |
| The same by volume | | 24 | |

- The plan was one UPDATE for all 89,790 safe values, and that was wrong. The cliff is at `eq_range_index_dive_limit`, from which MariaDB plans by its statistics.
- A key of four indexed columns gains nothing in a set, whether with OR or with IN of rows (131 µs). By id it takes 7 µs, but the script then names no volume.
- `LAST_INSERT_ID()` tied each of neutron's resources to the statement before it. They now count on from the first.
- With sets alone, Larkspur's script had 73,482 statements and took 76 s, in one run with a pool of 6 GiB. System metadata took 17 of them, and reordering cards 13.
  So locks no longer ask `NOT EXISTS` where the dump has answered, and a card that is in its place is not moved. Those two were not timed by themselves.

## The writing

Each figure is from one run or one profile.

| Change | Gain |
| --- | --- |
| No garbage collector | 24 s to 17 at a tenth, of which the first was under a profiler |
| The dump and OVN's copy are read in other processes, and like addresses are judged once | With the above, the inputs take 20 s instead of 70 |
| The dump's wiring is worked out in another process while the VMs are repaired | 14 s to 1.3 |
| An address's range comes from its bits | 8.9 s to 2.1. Caching by address had gained nothing, since each comes once |
| **These together, at full size** | **229 s to 120** |
| Members' addresses are indexed only if a host shows rules, and the repair leaves no cycle | 120 s to 78 |
| The inputs are read while the export is taken, and JSON is unescaped without a pattern | Not timed by themselves |

Arrow's gzip was hardly faster than Python's: 0.45 s against 0.51 at a tenth.

## What stands in the way

[Later work](repair-side-by-side.md) has spread some of this over several cores.

One thread still builds objects for every VM, port and address, and runs the rules on each, though only about one in seven differs. That is 50 s or more, and over 6 GiB.
Skipping the others by comparing columns needs a second statement of when each rule does nothing, and was not tried. Before it come 20 s in which one process unpacks the dump and cuts it apart.
In MariaDB the rest is mostly the rows themselves, on the one thread of one transaction: an address costs 95 µs, with four indexes and three foreign keys.
