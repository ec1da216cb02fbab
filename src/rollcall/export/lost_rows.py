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
_BLOCK_BYTES = 16 << 20  # A row must fit.


def first_lost(earlier: Path, new: Path) -> str:
    """A row that is not `absent` in the earlier folder, and that the new one lacks or has only from a backup that puts
    it elsewhere. Empty if there is none. Raises ArrowException for a table that cannot be read."""
    for table, place in _PLACES.items():
        key = list(COLUMNS[table][: KEY_WIDTH[table]])
        for path in (path for path in new.glob(f"{table}.*") if (earlier / path.name).exists()):
            was, now = (_read(each, [*key, place, "state", "source"]) for each in (earlier / path.name, path))
            judged = now.filter((pc.field("source") != "backup") | (pc.field("state") == "absent"))
            lost = was.filter(pc.field("state") != "absent").join(judged, key, join_type="left anti")
            if len(lost := lost.join(now, [*key, place], join_type="left anti")):
                first = lost.sort_by([(name, "ascending") for name in key])
                return f"{' '.join(first[name][0].as_py() for name in key)[:200]!r} in {path.name}"
    return ""


def first_lost_in_sql(database: sqlite3.Connection) -> str:
    """The same for the databases `earlier` and `main`."""
    for table, place in _PLACES.items():
        key = ", ".join(COLUMNS[table][: KEY_WIDTH[table]])
        lost = database.execute(
            f"SELECT {key} FROM (SELECT {key}, {place} FROM earlier.{table} WHERE state != 'absent'"
            f" EXCEPT SELECT {key}, {place} FROM main.{table})"
            f" EXCEPT SELECT {key} FROM main.{table} WHERE source IS NOT 'backup' OR state = 'absent'"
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
    parsing = pyarrow.json.ParseOptions(explicit_schema=schema, unexpected_field_behavior="ignore")
    rows = pyarrow.json.read_json(path, pyarrow.json.ReadOptions(block_size=_BLOCK_BYTES), parsing)
    return pa.table({name: rows[name].fill_null("") for name in names})
