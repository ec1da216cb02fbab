# Sound dumps and physical backups were refused

An independent tester (a model) took these from other projects' reports. Each of our samples had come from one MariaDB with default settings.

| Input | What happened | Cause | Now |
| --- | --- | --- | --- |
| A database `#mysql50#lost+found` | `--aside` passed, and the move into place failed for good | The name is valid only behind our prefix | Every `#mysql50#` name is left out, and listed |
| MySQL with GTIDs | "has a view, sequence, trigger or routine" | `SET @MYSQLDUMP_TEMP_LOG_BIN` was on no list, so it counted as a definition in a database named after the file | It is left out with the other lines on the log |
| `mariadb-backup --compress` | "is cut off" | The last file is `xtrabackup_info.qp` | It is decompressed if `qpress` is there, and else that is asked for |
| Two system tablespaces, or 8 KiB pages | The scratch server did not start, and the advice was about TMPDIR | backup-my.cnf was not read | Its four settings on the files' layout are passed on. No other is, since the file could name a plugin or a path |
| A site with only MySQL | "Install MariaDB", whose package removes MySQL | One message for all | The `mysql` client serves for `restore` and `handback`, and the advice for the scratch server is another machine or the tarball |

The four tests failed before the fixes. Neither Debian 12 nor conda-forge has `qpress`, so the decompression itself has never run.
OpenStack's scratch server is still MariaDB only.
