# A backup is refused for a checksum, README or log beside it that has an ordinary name

**Found by** an independent tester (a model), part: the fixes to the OpenStack repair and to reading backups.

**How it showed.** A folder with `checksums.txt`, `md5sum.txt`, `x.sha256sum`, `README.rst` or `backup.log.1` is refused, and
0.3.0's code read it. docs/backups.md allows "a README, a log or a checksum". The message says what to do.

**Cause.** `folder._ASIDE` knows only a few names.

In tests/openstack/test_second_look.py: test_a_readme_a_log_or_a_checksum_may_lie_beside_a_backup.

**Fix.** The pattern takes the usual names of checksums, of READMEs and of rotated logs. A dump under such a name is still known
by its content, and the files that are not read are still listed in a note.
