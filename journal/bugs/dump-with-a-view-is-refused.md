# A dump in which an older mysqldump wrote a view is now refused, though 0.3.0 read it

**Found by** an independent tester (a model), part: the fixes to the OpenStack repair and to reading backups.

**How it showed.** Older tools write a stand-in for each view, ``/*!50001 CREATE TABLE `user` (…) ENGINE=MyISAM */;``. In MariaDB
`mysql.user` is a view, so their `--all-databases` dumps have one. With that statement added to the sample dump, `rollcall backup
convert` says "this line is neither SQL nor a known warning", and 0.3.0's code converts it. No older tool was run: the form is
that of public dumps. MariaDB 10.11 writes views otherwise, and is read.

**Cause.** `dump._BURIED`, which is new, finds ``CREATE TABLE ` `` inside the versioned comment.

In tests/openstack/test_second_look.py: test_a_dump_with_a_views_stand_in_table_is_read.

**Fix.** A `CREATE TABLE` right after `/*!50001` is a view's stand-in, and no buried statement. The fix has no cost.
