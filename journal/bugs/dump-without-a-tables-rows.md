# A dump made with `--ignore-table-data` passes for whole, and that table's rows are dropped in silence

**Found by** an independent tester (a model), part: the fixes to the OpenStack repair and to reading backups.

**How it showed.** `mariadb-dump --ignore-table-data=neutron.ipallocations`, then `rollcall backup convert`: it succeeded with no
note, and the backup had only the gateways of its 18 addresses. With `--ignore-table` the same loss is refused.

**Cause.** `databases._refuse_gaps` asks only for a table's definition. An empty table has its `Dumping data` comment and its
`LOCK TABLES`, and this one has neither while the others do.

In tests/openstack/test_second_look.py: test_a_dump_made_with_ignore_table_data_is_refused.

**Fix.** If a dump announces any table's rows (by the comment, `LOCK TABLES` or `DISABLE KEYS`), each table that Rollcall needs must
be announced or have rows. The tester's dump is now refused, and the whole one is read.

**What no evidence shows.** With `--skip-comments`, `--skip-add-locks` and `--skip-disable-keys` together, a table whose rows were
left out looks just like an empty one.
