# A VM that was deleted before the dump stopped a map's repair

**Found by** an independent tester (a model), on PostgreSQL. With one dark host, `export` failed on a duplicate UUID, after `readiness` had passed.

**Cause.** While a host is dark, the store cannot prove that a VM which left another host is gone. The plan added every VM that the dump's reading lacked
and that was not `absent`. A soft-deleted row is not read, but keeps its unique UUID.

**Options.** The rehearsal could plant such a VM, so that each map must revive deleted rows. That brings a customer's deleted VM back, locked, and makes every map longer.
Or the plan can leave out a VM that neither the dump nor any machine's last report has. It now does, and the report names it. Its addresses are taken and its volumes locked.

**Cost.** A VM that was made after the dump and then moved to the dark host waits for the second repair, like one that was made there.

**Left.** A deleted row whose domain still exists is staged as `add`. The nightly rehearsal meets that only once such a domain is there. The manual says what a map must do.

**Test.** `tests/maps/test_doubt.py`.
