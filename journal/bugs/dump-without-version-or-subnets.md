# A dump that lacked a table converted if it lacked `alembic_version` too

**Found by** an independent tester (a model), as a lead, part: the fixes to the OpenStack repair and to reading backups.

**How it showed.** With both `alembic_version` and `subnets` cut out of the sample dump, it converted, as it did in 0.3.0.

**Cause.** `databases._refuse_gaps` took a database with no version for a deliberate choice of tables, and asked for no others.

**Fix.** It asks for every table that is read, with a version or without. Foreign keys would have shown that `subnets` is missing, but not
every table that matters.

**Test.** `test_a_dump_that_lacks_a_table_and_its_version_too_is_refused` in tests/openstack/test_second_look.py. Tests that wrote two or three
tables now add the others, empty.

**Cost.** A dump of chosen tables that 0.3.0 read is refused, with the name of a table that it lacks. An empty one is enough.
