"""Reads the tables of an export in CSV."""

import csv
from collections.abc import Iterator
from pathlib import Path
from sys import intern

from rollcall.model.errors import BadInput
from rollcall.model.tables import MAX_FIELD_BYTES


def csv_rows(folder: Path, table: str) -> Iterator[list[str]]:
    """Yields the header, and then each row."""
    csv.field_size_limit(max(csv.field_size_limit(), MAX_FIELD_BYTES))
    try:
        with (folder / f"{table}.csv").open(encoding="utf-8", newline="") as file:
            rows = csv.reader(file)
            header = next(rows, [])
            if "state" not in header:
                raise BadInput(f"{folder / table}.csv has no state column, so it is not an export")
            yield list(map(intern, header))
            for row in rows:
                if len(row) != len(header):
                    raise ValueError(f"line {rows.line_num} does not have {len(header)} values")
                yield row
    except (OSError, ValueError, csv.Error) as error:
        raise BadInput(f"cannot read {folder / table}.csv: {error}") from error
