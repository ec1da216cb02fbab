"""SQL that gives a recovered cloud, while it is in use, what binary logs know and no machine does.

It merges three versions: the dump, the dump with the logs replayed, and the live database. A statement acts only where
the last still has what the repair left, so whatever a customer has set since stays. See journal/binary-logs.md.
"""

import hashlib
import json
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

import msgspec

from rollcall.backup.openstack import schema
from rollcall.backup.openstack.dump.databases import Database, Databases
from rollcall.model.errors import BadInput
from rollcall.openstack.repair import revoked
from rollcall.openstack.repair.nova.flavors import no_key_pairs
from rollcall.openstack.repair.sql import NOW, SESSION, Raw, condition, literal, name, one_line

TITLE = "-- Rollcall's merge of replayed binary logs"
_PER_COMMIT = 100  # The services wait for the rows of a transaction.
_ONLY_FILLED = ("locked_by", "project_id", "user_id")  # One that is there may be the repair's, or an operator's.
_Row = dict[str, str]


@dataclass(frozen=True)
class _Table:
    service: str
    table: str
    key: str  # Its columns, as are the values.
    values: str
    owner: str = ""  # The table and column that the key's first column refers to.
    is_soft: bool = False  # A deleted row stays, with a mark.
    fresh: tuple[tuple[str, Raw], ...] = (("created_at", NOW),)  # What else a new row needs.

    def rows(self, database: Database, kind: type[schema.Record]) -> dict[tuple[str, ...], _Row]:
        rows = map(msgspec.structs.asdict, database.rows(kind))
        current = (row for row in rows if not self.is_soft or row["deleted"] in ("0", ""))
        current = (row for row in current if "quotas" not in self.table or row[self.values])  # NULL sets none.
        keys, values = self.key.split(), self.values.split()
        return {tuple(row[each] for each in keys): {each: row[each] for each in values} for row in current}

    def finding(self, key: tuple[str, ...]) -> str:
        return condition(dict(zip(self.key.split(), key, strict=True))) + " AND deleted = 0" * self.is_soft


# Of these only the values are merged. The repair has settled which rows there are.
_COLUMNS = (
    _Table(
        "nova",
        "instances",
        "uuid",
        "display_name display_description key_name key_data user_data locked_by",
        is_soft=True,
    ),
    _Table("nova", "instance_extra", "instance_uuid", "keypairs", is_soft=True),
    *(
        _Table("cinder", each, "id", "display_name display_description project_id user_id", is_soft=True)
        for each in ("volumes", "snapshots")
    ),
    *(_Table("neutron", each, "id", "name") for each in ("networks", "subnets", "ports", "routers", "securitygroups")),
)
_ROWS = (
    _Table("nova_api", "key_pairs", "user_id name", "fingerprint public_key type"),
    _Table("nova", "tags", "resource_id tag", "", "instances uuid", fresh=()),
    _Table("nova", "instance_metadata", "instance_uuid key", "value", "instances uuid", is_soft=True),
    _Table("cinder", "volume_metadata", "volume_id key", "value", "volumes id", is_soft=True),
    _Table("nova_api", "quotas", "project_id resource", "hard_limit"),
    _Table("nova_api", "project_user_quotas", "project_id user_id resource", "hard_limit"),
    _Table("cinder", "quotas", "project_id resource", "hard_limit", is_soft=True),
    _Table("neutron", "quotas", "project_id resource", "limit", fresh=(("id", Raw("UUID()")),)),
)


def _kinds() -> dict[str, type[schema.Record]]:
    """Returns the usual records by table, with our columns after their own. Services share some tables' names."""
    kinds = {kind.table: kind for kind in schema.TABLES}
    for each in (*_COLUMNS, *_ROWS):
        base = kinds.get(each.table, schema.Record)
        new = sorted({"deleted", *each.key.split(), *each.values.split()} - set(base.__struct_fields__))
        fields = [(column, str, "") for column in new]
        kinds[each.table] = msgspec.defstruct(each.table, fields, bases=(base,), namespace={"table": each.table})  # type: ignore[assignment]
    return kinds


@dataclass(frozen=True)
class Merge:
    database: str  # In which the script notes what it has tried.
    changes: list[str]  # Statements that end in their conditions.
    unrevoked: list[str]  # Of keystone and glance, those that a dump lacks.

    def script(self) -> Iterator[str]:
        """Yields its lines. Each change is tried only once, so a second run undoes nothing that was done since."""
        yield from (TITLE, "-- It may hold secrets, in servers' user data and keystone's credentials.", *SESSION)
        tried = f"{name(self.database)}.rollcall_merged"
        yield from (f"CREATE TABLE IF NOT EXISTS {tried} (digest CHAR(32) PRIMARY KEY);", "SET autocommit = 0;")
        for count, change in enumerate(self.changes, 1):
            digest = hashlib.sha256(change.encode()).hexdigest()[:32]
            yield f"INSERT IGNORE INTO {tried} VALUES ('{digest}'); SET @is_new = ROW_COUNT(); {change} AND @is_new;"
            if count % _PER_COMMIT == 0 or count == len(self.changes):
                yield "COMMIT;"


def merge(dumps: list[Path], replayed: list[Path]) -> Merge:
    """Returns what the replayed dumps have and the others lack."""
    kinds = _kinds()
    before, after = (Databases(files, [*kinds.values(), *revoked.KINDS]) for files in (dumps, replayed))
    if not before.one("nova_api").name:
        raise BadInput(
            "the dump has no database nova_api", next_step="Give the dumps that the repair was written from."
        )
    if _latest(after) < _latest(before):
        raise BadInput("the replayed dump is older than the dump", next_step="Give the newer one as --replayed.")
    lines, unrevoked = revoked.revocations(before, after)
    for each in (*_COLUMNS, *_ROWS):
        olds, news = ({database.name: database for database in side.all(each.service)} for side in (before, after))
        if olds.keys() != news.keys():
            raise BadInput(one_line(f"only one of the dumps has the database {min(olds.keys() ^ news.keys())}"))
        for database in sorted(olds):
            old, new = (each.rows(side[database], kinds[each.table]) for side in (olds, news))
            lines += (_set_columns if each in _COLUMNS else _set_rows)(each, name(database), old, new)
    return Merge(before.one("nova_api").name, lines, unrevoked)


def _latest(databases: Databases) -> str:
    times = (time for cell in databases.all("nova") for time in cell.column(schema.Instance, "updated_at"))
    return max(times, default="")


def _is(column: str, *values: str) -> str:
    """Returns the test that it has one of these values, letter for letter. A dump's NULL reads as empty."""
    return f"CAST(COALESCE({name(column)}, '') AS BINARY) IN ({', '.join(map(literal, values))})"


def _set_columns(
    table: _Table, database: str, old: dict[tuple[str, ...], _Row], new: dict[tuple[str, ...], _Row]
) -> Iterator[str]:
    for key, row in new.items():
        stand_ins = "", f"recovered-{key[0][:8]}", json.dumps(no_key_pairs())  # What the repair gives a newer row.
        for column, value in row.items():
            left = (old[key][column],) if key in old else stand_ins
            if value in left or (table.table, value) == ("securitygroups", "default"):  # neutron reserves that name.
                continue
            change = "locked = 1, " * (column == "locked_by") + f"{name(column)} = {literal(value)}"
            is_unchanged = _is(column, "") if column in _ONLY_FILLED else _is(column, *left)
            if value or column not in _ONLY_FILLED:
                yield f"UPDATE {database}.{table.table} SET {change} WHERE {table.finding(key)} AND {is_unchanged}"


def _set_rows(
    table: _Table, database: str, old: dict[tuple[str, ...], _Row], new: dict[tuple[str, ...], _Row]
) -> Iterator[str]:
    target = f"{database}.{table.table}"
    for key, row in old.items():  # First, since the server may take a new key for an old one in other letters.
        unchanged = " AND ".join([table.finding(key), *(_is(*each) for each in row.items())])
        if key not in new:
            yield f"DELETE FROM {target} WHERE {unchanged}"
        elif new[key] != row:
            changes = ", ".join(f"{name(column)} = {literal(value)}" for column, value in new[key].items())
            yield f"UPDATE {target} SET {changes} WHERE {unchanged}"
    for key in sorted(new.keys() - old.keys()):
        values = [*zip(table.key.split(), key, strict=True), *new[key].items(), *table.fresh]
        values += [("deleted", "0")] * table.is_soft
        columns, literals = ", ".join(name(each) for each, _ in values), ", ".join(literal(each) for _, each in values)
        tests = [f"NOT EXISTS (SELECT 1 FROM {target} WHERE {table.finding(key)})"]
        if table.owner:
            owners, column = table.owner.split()
            tests.append(
                f"EXISTS (SELECT 1 FROM {database}.{owners} WHERE {column} = {literal(key[0])} AND NOT deleted)"
            )
        yield f"INSERT INTO {target} ({columns}) SELECT {literals} FROM DUAL WHERE {' AND '.join(tests)}"
