# The daemons were released onto a database that had not been repaired

**Found by** a developer (a model), as a limit of [the hand-back](../handback.md). Fixed for OpenStack.

**How it showed.** `handback --repair` went on though `verified.sql` had failed, been skipped, or been another repair's. The first batch acted on the stale dump before the watch held it again.

**Cause.** The verdict vouched for a script, and nothing looked at the server.

**Fix.** The script's transaction adds a row to placement's `users`, named after its own hash. The verdict has that name, and the hand-back refuses unless the server has the row.

**Cost.** The hand-back must reach the database server, as `backup restore` does. Each repair leaves one unused row.

**What remains.** A change to the database after the repair, or a control plane that uses another server, shows only in the watch.

**Test.** tests/real/machines/test_unrepaired_database_is_handed_back.py.
