# Repairing any schema through a map

## The problem

The brief asks for the lost management database back, and does not say OpenStack. Everyone else got CSV. An independent tester (a model) needed 36 commands and
55 lines of glue for a toy schema. The same tester proposed a map in the database's own SQL, and found with a prototype that reading back catches only 2 of 10 wrong maps.
That finding shaped the work: the repair is a few hundred lines, and the checks are as many again.

## Decisions

**SQL that the user writes, and no description from which we write SQL.** Soft deletion, a VM in three tables and counters in rows would each need a feature in a description.
In SQL each is a line. The cost is that we cannot know what a map means, and so must test it.

**Drivers on the scratch server, and the engine's own client for the operator.** The other way was to pipe everything through `psql` and `mariadb`, with no new dependency.
But `psql` runs `\!` from a dump, and `\restrict` exists only in builds since August 2025. Temporary tables need one session across our questions, and an error must name its section.
So a splitter of 80 lines cuts both maps and PostgreSQL's dumps, and `pg_restore` only turns archives into SQL. `sqlparse` was not tried: the dump needs a splitter that takes a line at a time.
The script is one list of statements, which is both run and printed. The tests apply the printed form with the real clients.
It costs the parallel restore that `pg_restore -j` would give.

**Rollcall proposes ids.** The alternative was NULL for each new id, and joins by UUID and MAC in every map. Proposing needs to know which counter belongs to a read. Three ways were thought through:

| Way | Why not |
| --- | --- |
| The highest id that is read, plus the leap | Soft-deleted rows may be higher |
| The highest counter in the database | A log's `bigint` overflows a VM's `int` |
| The column's origin, from the driver | Python's SQLite has none, and views hide it |

So the map says `ids from TABLE.COLUMN`, which serves for counters in rows too, and the check afterwards is the same for both. A first plan leapt every counter by 100,000, which would have ended a `tinyint`. A counter now keeps three quarters of its room.

**A pool is read as its free addresses.** The proposal staged ranges, for `BETWEEN`. That does not work on addresses stored as text, and nothing could check it.
With `read pool`, each row that must go is staged by itself, in the database's own spelling, and reading back shows that it went.

**An attachment is removed when its VM runs without it.** "Nothing is deleted because no machine showed it" would keep it. But here a machine shows the VM, and a volume that has moved cannot be recorded otherwise.

**The second repair plans on a dump from which the approved VMs are already taken.** Staging a deletion beside the other changes would have made every step depend on the order: a deleted VM's address may be a new one's.
Holds are kept in holds.json, since a read cannot tell our lock from the application's. The file is unsigned: it only says where to look, and the evidence decides.

**Two dumps pair new rows by likeness, and not by foreign keys.** Many MySQL schemas declare none. Rare values vote, in three passes, so that a card is told by its VM's new id.
A column that only the application changed counts only if it did so in every row where the repair made the same change. That keeps a busy database's noise out. It has not been tried on a busy one.

## What the first real runs showed

- With a dark host, a volume that had moved between two running VMs was left on the old one, because its attachment there reads `unconfirmed`. The live attachment now wins.
- A dark host withholds every subnet whose reach only the backup states, so the repaired application could create nothing. The way out, `subnet add`, was lost because only subnets with VMs in them were staged.
- That range then has two ids, the operator's and the database's, and the store keeps new addresses under neither. They are now put under the database's.
- The store doubts a deleted VM's card for as long as a new one has its MAC, so every reused MAC left a card out. A card now counts as gone with its VM.
- By reading, and then by a test: a stopped VM with no domain is locked while a host is dark, and the lock hides its power. The next store then called it absent, and gone.txt offered it for deletion. The holds now record which VMs were stopped.
- The lab on libvirt ended `handback` with a traceback, in the customer's report of an address that has no port.

## Which check catches what

tests/maps/test_wrong_maps.py has twenty wrong maps, written by the checks' own author. This is the check that fails first.

| Check | Wrong maps |
| --- | --- |
| Reading the dump | 1 |
| Agreement with the machines | 2 |
| Nothing staged | 1 |
| Two dumps, by its comparison | 2 |
| Reading back, with the counters | 8 |
| Side effects | 2 |
| The database's own constraint, or the map's `check` | 2 |
| The judge | 2 |

## Measured

`benchmarks.mapped_repair`: 120,000 VMs, 300,000 ports, 2 million addresses, 90,000 volumes and 15% drift, with 40 hosts dark. It runs from a plain dump and a written export to the signed repair,
with no store. One run each, on three cores of a busy machine, which other tests shared. Memory includes the server.

| Engine | Time | Memory |
| --- | --- | --- |
| PostgreSQL 15 | 91 s | 3.2 GiB |
| MariaDB 10.11 | 171 s | 3.1 GiB |

The whole rehearsal took 328 s and 4.8 GiB on PostgreSQL. It had the same dump as the earlier one, and said that the application bore out one row, which was the leap of a counter.
Two dumps with the same VMs now count as no proof, and are not compared.

Nothing was tuned. The restore into PostgreSQL uses one connection, and three readings of the addresses are in Python's memory at once.

## A second tester's wrong maps

An independent tester (a model) wrote 23 wrong maps for a schema of its own. With `--earlier` and `--judge`, seven read a plain "Ready."

| Wrong map | Now |
| --- | --- |
| The release frees the application's own blocked addresses | Fails. [The rehearsal had released nothing](bugs/second-repair-releases-no-stand-in.md), so the step never ran |
| `open` opens every host; `at-work` gives ids; `asked` excuses everything | Each fails. The sections used to be run once, and not judged |
| `close` changes only a host that was closed already | Fails, since a second `close` must change what `open` has opened. An application with no scheduler says `never scheduler`. A `close` that misses half of the hosts only warns, since a right one looks the same where those are all closed already |
| No volumes are read, although a storage agent lists some that VMs have | Fails, as for ports and addresses. It only warned at first, since Nautobot's right map looks the same. Such a map now says `never volumes`. Disks that only domains show still warn, since many databases rightly have no row for a root disk |
| The withholding also marks addresses that are in use | Fails. They read as taken either way, so it passed at first: both VMs that the second repair deleted had already lost their addresses. It now also deletes one that has kept its own |
| The withholding reaches a proven subnet's pool (not the tester's) | Fails. Reading back missed an address that was neither free nor taken, and the planted silence could leave no pool proven. Within a subnet that is partly in doubt it passes, since a right map may close that whole |

## The tester's wrong maps, at the release

An independent tester (a model) wrote 23 wrong maps for a schema of its own. On 65642ea5, 22 failed `readiness`, and the right one passed.
The one that still reads "Ready." gives every volume's `path` under the wrong folder, both where it reads and where it writes. We did not trace why it passes or what its repair would do, and it has no expected failure.
