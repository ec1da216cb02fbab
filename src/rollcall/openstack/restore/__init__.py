"""Loads dumps into a MariaDB or MySQL server, over several connections. See journal/restoring-side-by-side.md."""
