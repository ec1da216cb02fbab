"""The SQL that SQLite and PostgreSQL share. It holds no user's text: rows only ever travel as data."""

from collections.abc import Mapping

from rollcall.backup.exported import count_column
from rollcall.backup.sheet import COUNTS
from rollcall.export.archive import TABLES, Manifest
from rollcall.export.tables import ATTRIBUTES, FLAGS, columns_of
from rollcall.model.errors import RollcallError
from rollcall.model.tables import KEY_WIDTH

_TYPES = dict.fromkeys(COUNTS, "bigint") | dict.fromkeys(FLAGS, "boolean")

# "Exactly once", checked again by a program that shares no code with the ledger. Run these after loading each table,
_INDEXES: dict[str, tuple[str, ...]] = {
    table: (f"CREATE UNIQUE INDEX {table}_live_once ON {table} ({{{columns_of(table)[0]}}}) WHERE state = 'live'",)
    for table in TABLES
    if KEY_WIDTH.get(table) == 1
} | {
    "scopes": ("CREATE UNIQUE INDEX scopes_once ON scopes ({scope})",),
    "ips": (
        "CREATE UNIQUE INDEX ips_live_once ON ips ({subnet}, ip) WHERE state = 'live' AND NOT shared",
        "CREATE UNIQUE INDEX ips_shared_once_a_port ON ips ({subnet}, ip, {port}) WHERE state = 'live' AND shared",
    ),
    "attachments": (),
}
# and these after the last.
_RECHECKS = (
    # An index sees one table only, so each attachment gets a copy of its volume's flag.
    "ALTER TABLE attachments ADD COLUMN multiattach boolean",
    "UPDATE attachments SET multiattach = volume IN (SELECT volume FROM volumes WHERE multiattach)"
    " WHERE volume IN (SELECT volume FROM volumes)",
    "CREATE UNIQUE INDEX attachments_live_once ON attachments ({volume}, {vm}) WHERE state = 'live'",
    "CREATE UNIQUE INDEX attachments_one_a_volume ON attachments ({volume})"
    " WHERE state = 'live' AND NOT multiattach AND NOT {shareable}",
    # A disk that every VM calls shareable may have several.
    "CREATE TEMPORARY TABLE recheck (found bigint CONSTRAINT attachments_shared_by_all_or_none CHECK (found = 0))",
    "INSERT INTO recheck SELECT count(*) FROM attachments WHERE state = 'live' AND NOT multiattach AND {shareable}"
    " AND volume IN (SELECT volume FROM attachments WHERE state = 'live' AND NOT {shareable})",
    "DROP TABLE recheck",
    # No unique index can say that an address is shared by all of its holders or by none.
    "CREATE TEMPORARY TABLE recheck (found bigint CONSTRAINT ips_shared_by_all_or_none CHECK (found = 0))",
    "INSERT INTO recheck SELECT count(*) FROM ips a WHERE a.state = 'live' AND a.shared AND EXISTS"
    " (SELECT 1 FROM ips b WHERE b.state = 'live' AND NOT b.shared AND b.subnet = a.subnet AND b.ip = a.ip)",
    "DROP TABLE recheck",
)


def _keys(key: str) -> dict[str, str]:
    return {name: key.format(id=name) for name in ("host", "subnet", "vm", "port", "volume", "scope")}


def indexes(table: str, key: str = "{id}") -> list[str]:
    """`key` is the database's expression for an id in an index."""
    return [statement.format_map(_keys(key)) for statement in _INDEXES[table]]


def rechecks(shareable: str, key: str = "{id}") -> list[str]:
    """`shareable` is the database's expression for that attribute's text."""
    return [
        statement.format(shareable=f"(coalesce({shareable}, '') = 'true')", **_keys(key)) for statement in _RECHECKS
    ]


def create_table(table: str, special_types: Mapping[str, str]) -> str:
    types, names = _TYPES | dict(special_types), (*columns_of(table), ATTRIBUTES)
    required = (*names[: KEY_WIDTH.get(table, 1)], "state", ATTRIBUTES)
    columns = (f"{name} {types.get(name, 'text')}{' NOT NULL' * (name in required)}" for name in names)
    return f"CREATE TABLE {table} ({', '.join(columns)})"


def create_tables(special_types: Mapping[str, str]) -> list[str]:
    columns = ("format", "log_index", "generation", *map(count_column, TABLES))
    manifest = f"CREATE TABLE manifest ({', '.join(f'{name} bigint' for name in columns)})"
    return [manifest, *(create_table(table, special_types) for table in TABLES)]


def insert_manifest(manifest: Manifest) -> str:
    values = (manifest.format, manifest.index, manifest.generation, *(manifest.rows[table] for table in TABLES))
    return f"INSERT INTO manifest VALUES ({', '.join(f'{value:d}' for value in values)})"


def recheck_failed(cause: object) -> RollcallError:
    return RollcallError(
        "The database found something that is live twice, so nothing was written.",
        code="not-exactly-once",
        evidence=str(cause).splitlines(),
        next_step="Export with --format csv and look at the rows named. This is a fault in Rollcall: please report it.",
    )
