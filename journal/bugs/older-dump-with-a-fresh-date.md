# An older dump with a fresh date made a standby forget a shelved VM's address

**Found by** a developer (a model), reading the guard against a stale copy. Fixed where a running VM shows it.

**How it showed.** A job gave the standby an older dump than the last, with a new file's date. Two nights later the store forgot an address that the true database still held.

**Cause.** The guard knew only the same backup given again.

**Fix.** A backup that lacks a reported VM which the last one had may be older, and outlives no row. That lasts until another backup comes.

**Cost.** If a database drops a VM that still runs, history ages a night later.

**The dump's own date.** An independent tester (a model) pointed out that a file's date is nobody's word, since `cp` sets it, and that most dumps have a date inside. `standby` now reads mysqldump's closing line, that of `pg_dump --verbose`, and the header of pg_dump's custom and directory formats.
Those are in some machine's local time, so the backup's date is the earlier of its file's and that time plus 12 h. It is never too early, and last night's dump is refused as older. It costs one more pass over a dump of text.
Rows' own times were not used: on a quiet cloud the newest may be days older than the dump.

**What remains.** An older backup with no date inside, or one that is only hours older, cannot be told from a newer one if it has every running VM.

**Test.** tests/standby/test_backups_that_pass.py. It has not been run on real processes. tests/standby/test_dumps_own_date.py has the dates.
