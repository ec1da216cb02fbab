# Who owns the ledger's state?

## The problem

The ledger of 0.4.0 was 92 files in one folder. 595 functions took the whole `World`, at least 24 files wrote its one `State` of
80 fields, and a rule read a row as `row[6]`. A line could not tell what it might touch. Seven flags kept old log entries'
meaning, and a job's phase was read from the English of its `doubt`. We knew that this cost us from the list of known issues:
it went from 17 to 46 while each was mended by itself.

## What was chosen

| Step | How it is checked |
| --- | --- |
| Layers: `columns`, `facts`, `rules`, `decide`, `ledger` | An import contract. One exception: `stays` trims its record with `flights.match` |
| `Facts` holds all that is stored. `World` adds the rules' caches | mypy: code that takes `Facts` cannot name a rule |
| `State` has eleven sections | `tests/ledger/test_owners.py` lists who may change each. No rule and no query may |
| A row has a type for its table | mypy, through overloads on the look-up's table |
| `Job.phase`, with a table of transitions | `Job.enter` refuses any other |

`apply` still calls rules. A second contract lists each such import, and that list is the work that is left.

## Options

**A `World` that holds the facts, or one that is them.** Holding them (`world.facts.claims`) would have changed some 600
functions and every test, for no further check. Inheritance gives the same error from mypy, so it won.

**A version for each section of the snapshot.** Rejected for now. One number for the file is enough while all replicas upgrade
together, and a migration can already touch a single section, since it works on plain data.

**Typing the rows by hand.** There were 664 reads by position. We gave each row class a `__getitem__` that recorded its caller,
ran the ledger's tests, and rewrote the 241 places that had seen only one table, with 99 annotations from the same trace.
Reads of keys (`key[0]`) and of rows that may be of any table stay by position.

The trace was not enough. Checked again with `Any` taken out of every signature, it had made one read wrong: a conflict of a
volume on two storage nodes has volume rows where the tests had shown only attachments. That would have raised in a query. A second
could not be shown safe, and was put back.

## What deleting the flags showed

The hand-driven ledger of the tests opened its connections, and asked its requests, **without most of the flags**. So a large
part of `tests/ledger` had been checking rules that no running store used. With the flags gone:

- Two stories of migrations that the tests called `absent` read `moving`, as they do in 0.4.0. See [the bug](bugs/end-beside-a-midway-end.md).
- One request that the tests called `created` is `made-before`, as in 0.4.0. Its VM is one that it never ordered.
- 21 cases on a machine that takes over another's rows reached that code only as an old log did. They now reach it as a host with no room for a source does.
- The cases that said only "an older log keeps its meaning" are deleted. The converter's histories hold that promise now.

`apply` checks a reservation by the planner's own rules now. It used weaker ones, so that stored logs kept their meaning: it
left out subnets that only may overlap, and two kinds of dispute about a host's rack.

## Wrong guesses

- We expected the split to make the ledger smaller. It only moved code; what will shrink it is replacing the rules for restores and flights.
- A rewrite of imports dropped `X as X`, and the linter then removed those re-exports as unused. Their users now import from the source.
