# Restoring a dump over several connections

A recovery loads the dump twice, for `verify` and for good, and `mariadb < DUMP` keeps one core busy. It also drops whatever tables are in its way, and loads the first half of a dump that is cut off.
myloader and `mariadb-import` load side by side, but only dumps that were made for them.

experiments/restoring loaded a tenth of Larkspur into a scratch server, in turns, on 8 cores of a shared machine.

| Way | Seconds | CPU seconds |
| --- | --- | --- |
| One client | 28.0, 25.1, 25.0 | 26, 24, 25 |
| A connection for each table, eight at a time | 12.2, 8.9, 9.0 | 33, 31, 29 |
| The same in one transaction, which MariaDB loads in bulk | 7.4, 8.6, 9.7 | 26, 30, 30 |
| **Portions of 16 MiB, largest first** | 6.9, 7.8, 7.8 | 30, 34, 33 |
| Portions, with the tables taking turns; this one also had the command's checks and transactions | 12.3, 9.5, 9.8 | 37, 32, 34 |

Portions were chosen, since no single table then sets the time. We guessed that connections in one table would wait for each other, and first let the tables take turns. That gained nothing.
Larkspur's 100 s in [the whole recovery](whole-recovery.md) were measured with it. The ways were not compared at that size.

- The dump is read to its end first, into a compressed temporary file, which takes 12 s for Larkspur. So one that is cut off changes nothing, and the server is checked for every database before any is made.
- `DROP TABLE` and `DROP DATABASE` are never sent, so a race with that check destroys nothing.
- All tables exist before any has rows, so a restore that broke off would pass for whole. A table in each database marks it until the end, and the repair stops at that.
- Triggers come last. A portion is one transaction, and is sent again if it gave way to a lock.

It is tested on MariaDB 10.11 only, and not under Galera.
