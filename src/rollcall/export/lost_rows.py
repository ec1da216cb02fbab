"""What one export has and another lacks."""

import sqlite3
from pathlib import Path

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.csv
import pyarrow.json

from rollcall.model.tables import COLUMNS, KEY_WIDTH

# By table, the column that says where a thing is, or whose.
_PLACES = {"vms": "host", "ips": "port", "ports": "host", "volumes": "host", "attachments": "host"}
_PLACES |= {"subnets": "cidr", "hosts": "rack"}
_LIMITS = ("gateway_ip", "allocation_pools", "kept_back")
_ATTRIBUTES = ("last_project", *_LIMITS)
# By table, what perhaps only a backup or a request gave, and guards a customer's data or addresses.
_RECORDED = {"vms": ("name", "project"), "volumes": ("project",), "subnets": _LIMITS}
_BLOCK_BYTES = 16 << 20  # A row must fit.


def first_lost(earlier: Path, new: Path) -> str:
    """A row that is not `absent` in the earlier folder, and that the new one lacks or has only from a backup that puts
    it elsewhere; or whose owner, name or limits it lacks in the same way. Empty if there is none.

    Raises ArrowException for a table that cannot be read."""
    for table, place in _PLACES.items():
        key, recorded = list(COLUMNS[table][: KEY_WIDTH[table]]), _RECORDED.get(table, ())
        for path in (path for path in new.glob(f"{table}.*") if (earlier / path.name).exists()):
            names = [*key, place, "state", "source", *recorded, *("from_backup", "last_project") * bool(recorded)]
            was, now = (_with_owners(_read(each, names)) for each in (earlier / path.name, path))
            was = was.filter(pc.field("state") != "absent")
            is_gone, is_reported = pc.field("state") == "absent", pc.field("source") != "backup"
            parts = [_unmatched(was, now, key, place, is_gone | is_reported)]
            for name in recorded:
                is_seen = is_reported & (pc.field(name) != "") & ~pc.match_substring(pc.field("from_backup"), name)
                parts.append(_unmatched(was.filter(pc.field(name) != ""), now, key, name, is_gone | is_seen))
            if len(lost := pa.concat_tables(parts)):
                first = lost.sort_by([(name, "ascending") for name in key])
                return f"{' '.join(first[name][0].as_py() for name in key)[:200]!r} in {path.name}"
    return ""


def _with_owners(rows: pa.Table) -> pa.Table:
    if "project" not in rows.column_names:
        return rows
    owners = pc.if_else(pc.equal(rows["project"], ""), rows["last_project"], rows["project"])
    return rows.drop_columns(["project"]).append_column("project", owners)


def _unmatched(was: pa.Table, now: pa.Table, key: list[str], column: str, is_newer: pc.Expression) -> pa.Table:
    return was.join(now.filter(is_newer), key, join_type="left anti").join(now, [*key, column], join_type="left anti")


def first_lost_in_sql(database: sqlite3.Connection) -> str:
    """The same for the databases `earlier` and `main`."""
    values = {name: f"json_extract(attributes, '$.{name}')" for name in _ATTRIBUTES}
    values |= {"name": "name", "project": f"coalesce(project, {values['last_project']})"}
    for table, place in _PLACES.items():
        key, checks = ", ".join(COLUMNS[table][: KEY_WIDTH[table]]), [(place, "1", "1")]
        for name in _RECORDED.get(table, ()):
            is_given = f"{values[name]} IS NOT NULL"
            checks.append((values[name], is_given, f"{is_given} AND NOT instr(coalesce(from_backup, ''), '{name}')"))
        for value, is_given, is_seen in checks:
            lost = database.execute(
                f"SELECT {key} FROM (SELECT {key}, {value} FROM earlier.{table} WHERE state != 'absent' AND {is_given}"
                f" EXCEPT SELECT {key}, {value} FROM main.{table})"
                f" EXCEPT SELECT {key} FROM main.{table} WHERE source IS NOT 'backup' AND {is_seen} OR state = 'absent'"
            ).fetchone()
            if lost:
                return f"{' '.join(lost)[:200]!r} in {table}"
    return ""


def _read(path: Path, names: list[str]) -> pa.Table:
    schema = pa.schema([(name, pa.string()) for name in names])
    if path.suffix == ".csv":
        return pyarrow.csv.read_csv(
            path,
            pyarrow.csv.ReadOptions(block_size=_BLOCK_BYTES),
            pyarrow.csv.ParseOptions(newlines_in_values=True),
            pyarrow.csv.ConvertOptions(column_types=schema, include_columns=names, include_missing_columns=True),
        )
    if not path.stat().st_size:
        return schema.empty_table()
    nested = schema.append(pa.field("attributes", pa.struct([(name, pa.string()) for name in _ATTRIBUTES])))
    parsing = pyarrow.json.ParseOptions(explicit_schema=nested, unexpected_field_behavior="ignore")
    rows = pyarrow.json.read_json(path, pyarrow.json.ReadOptions(block_size=_BLOCK_BYTES), parsing).flatten()
    return pa.table({name: rows["attributes." * (name in _ATTRIBUTES) + name].fill_null("") for name in names})
