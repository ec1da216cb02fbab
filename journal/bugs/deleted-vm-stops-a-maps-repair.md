# A VM that was deleted before the dump stopped a map's repair

**Found by** an independent tester (a model), on PostgreSQL. With one dark host, `export` failed on a duplicate UUID, after `readiness` had passed.

**Cause.** While a host is dark, the store cannot prove that a VM which left another host is gone. The plan added every VM that the dump's reading lacked
and that was not `absent`. A soft-deleted row is not read, but keeps its unique UUID.

**Options.** The rehearsal could plant such a VM, so that each map must revive deleted rows. That brings a customer's deleted VM back, locked, and makes every map longer.
Or the plan can leave out a VM that neither the dump nor any machine's last report has. It now does, and the report names it. Its addresses are taken and its volumes locked.

**Cost.** A VM that was made after the dump and then moved to the dark host waits for the second repair, like one that was made there.

**A deleted row whose domain still exists** is rightly staged as `add`, and a map that only inserts failed on it in the night. A rehearsal now ends with a third repair, in which a VM that its second one deleted, or that the earlier dump had, runs again.
The example panel's own maps failed that, and now move the old row's UUID aside. It costs each rehearsal one more repair, which was not timed at full size.

**Test.** `tests/maps/test_doubt.py`.
