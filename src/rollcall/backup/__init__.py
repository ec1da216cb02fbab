"""Reading backups and rosters: tables as people save them in, canonical rows and blocks out."""

from rollcall.backup.read import Backup, Head, read_backup, read_rows, read_table

__all__ = ["Backup", "Head", "read_backup", "read_rows", "read_table"]
