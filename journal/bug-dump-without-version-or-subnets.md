# A dump that lacks a table converts if it lacks `alembic_version` too

**Found by** an independent tester (a model), as a lead, part: the fixes to the OpenStack repair and to reading backups.

**How it showed.** With both `alembic_version` and `subnets` cut out of the sample dump, it converts, as it did in 0.3.0. The repair
refuses a dump that has no version.

**Cause.** `databases._refuse_gaps` takes a database with no version for a deliberate choice of tables, and asks for no others.

**Not fixed.** Asking always would also refuse the dumps of chosen tables that 0.3.0 read, and that many tests write. Foreign keys
would show that `subnets` is missing, but not every table that matters.

In tests/openstack/test_second_look.py: test_a_dump_that_lacks_a_table_and_its_version_too_is_refused (expected to fail).
