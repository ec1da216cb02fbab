"""MariaDB and MySQL. Dumps load over several connections: see journal/restoring-side-by-side.md."""
