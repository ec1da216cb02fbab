"""The conflicts and differences, as SQL that every relational peer takes."""

from collections.abc import Iterator

from benchmarks.peers.workload import COMPARED
from rollcall.model.tables import COLUMNS, KEY_WIDTH

FLAGS = ("shared", "multiattach")
_TWO_HOSTS = "SELECT count(DISTINCT {0}) FROM live_{0}s a JOIN live_{0}s b USING ({0}) WHERE a.host < b.host"
CONFLICTS = {
    # Self-joins, because PostgreSQL runs them in parallel. It cannot do that for millions of groups.
    "ips": "SELECT count(*) FROM (SELECT DISTINCT subnet, ip FROM live_ips a JOIN live_ips b USING (subnet, ip)"
    " WHERE a.port <> '' AND a.port < b.port AND NOT (a.shared AND b.shared)) found",
    "ports": _TWO_HOSTS.format("port"),
    "vms": _TWO_HOSTS.format("vm"),
    "volumes": "SELECT count(DISTINCT volume) FROM live_volumes JOIN live_attachments a USING (volume)"
    " JOIN live_attachments b USING (volume) WHERE NOT multiattach AND a.vm < b.vm",
}


def questions() -> Iterator[str]:
    """Each gives rows of (answer's name, count)."""
    for table, columns in COMPARED.items():
        key = ", ".join(COLUMNS[table][: KEY_WIDTH[table]])
        first = COLUMNS[table][0]
        differs = " OR ".join(f"l.{name} <> b.{name}" for name in columns)
        if table == "ips":
            differs = f"(({differs}) AND NOT (l.shared AND b.shared))"
        yield (
            f"SELECT '{table} ' || change, count(*) FROM (SELECT DISTINCT {key},"
            f" CASE WHEN b.{first} IS NULL THEN 'created' WHEN l.{first} IS NULL THEN 'gone' ELSE 'changed' END"
            f" AS change FROM live_{table} l FULL JOIN backup_{table} b USING ({key})"
            f" WHERE b.{first} IS NULL OR l.{first} IS NULL OR {differs}) found GROUP BY change"
        )
    yield from (f"SELECT '{table} in conflict', ({sql})" for table, sql in CONFLICTS.items())
