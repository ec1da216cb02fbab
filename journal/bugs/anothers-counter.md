# A map could name another's counter, and pass

**How it showed.** With `read volumes, ids from plans.id`, and no step that raised the true counter, `readiness` passed. After a repair the application would have given out the lost database's ids again.

**Cause.** The only check was that the named counter had leapt, and every sequence leaps anyway.

**Fix.** A rehearsal holds the named counter against the ids. It must not be behind the dump's highest. With `--earlier`, one of the newer ids must lie between its two values.
If there is no such dump, and it is not the sequence of a column that holds all the ids, the rehearsal says that it is unproven.
Every repair also fails if it leaves a sequence behind its own column. PostgreSQL does not advance a sequence for an id that a step gives.

**What is left.** A map can name the ids' own column although the application counts in a row elsewhere. The dumps bear that column out too.

**Tests.** tests/maps/test_counters.py, where what is left is an expected failure.
