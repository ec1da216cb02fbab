# A dump made with `mariadb-dump --system=all` is now refused, though 0.3.0 read it

**Found by** an independent tester (a model), part: the fixes to the OpenStack repair and to reading backups.

**How it showed.** MariaDB 10.11's `mariadb-dump -A --system=all`, which saves users and grants too, then `rollcall backup convert`:
"this line is neither SQL nor a known warning". 0.3.0's code converts the same file. Without `--system` it is read.

**Cause.** `dump._OTHER_SQL` lacks `SELECT` and `GRANT`, with which the tool's own statements begin.

In tests/openstack/test_second_look.py: test_a_dump_with_users_and_grants_is_read.

**Fix.** The statements of `--system` are known: `SELECT`, `GRANT`, `REVOKE`, `INSTALL`, `UNINSTALL`, `TRUNCATE` and `USE mysql`,
in capitals only, so that fewer messages can pass for them. The real dump is now read.

**Wrong guess.** `SELECT` and `GRANT` passed the test, but the real dump was still refused, at a `USE mysql` without quotes. The
test now has that line too.
