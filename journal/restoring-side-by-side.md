# Restoring a dump over several connections

A recovery loads the dump twice, for `verify` and for good, and `mariadb < DUMP` keeps one core busy.
For a tenth of Larkspur that took 37 s on a shared machine, and 19 s over three connections. experiments/restoring has the ways that were compared.
