"""Ids that were spoiled when a person saved the file, which would make a second thing of one."""

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from rollcall.backup.text import text_bytes

_COLUMNS = ("host", "rack", "subnet", "network", "registrar", "vm", "project", "port", "mac", "volume", "backend_id")
# Unicode's white space, and the characters of no width that come along with pasted text.
_SPACES = "".join(filter(str.isspace, map(chr, range(0x20, 0x3001)))) + "\t\n\v\f\r\u200b\u200e\u200f\u2060\ufeff"
_COLOUR = r"\x1b\[[0-9;]*[mK]"  # As `grep --color=always` leaves. A terminal shows nothing of it either.
_AS_A_NUMBER = r"^(\d+\.0|\d(\.\d+)?E\+\d+)$"  # As pandas and spreadsheets write a column that they took for numbers.
_SAMPLED_ROWS = 200


def spaced_ids(cells: pa.Table) -> dict[str, pa.ChunkedArray]:
    """For each column of ids that has any with a space around it, which rows those are."""
    names = [name for name in cells.column_names if name in _COLUMNS and not _is_printable_ascii(cells[name])]
    spaced = {name: pc.not_equal(cells[name], _bare(cells[name])) for name in names}
    return {name: rows for name, rows in spaced.items() if pc.any(rows).as_py()}


def ids_as_numbers(cells: pa.Table) -> dict[str, pa.ChunkedArray]:
    """For each column of ids whose first rows have one such as `12.0` or `1.2E+11`, which rows have such an id."""
    firsts = {name: cells[name][:_SAMPLED_ROWS] for name in cells.column_names if name in _COLUMNS}
    return {
        name: pc.match_substring_regex(cells[name], _AS_A_NUMBER)
        for name, ids in firsts.items()
        if pc.any(pc.match_substring_regex(ids, _AS_A_NUMBER)).as_py()
    }


def trimmed(cells: pa.Table, name: str) -> pa.Table:
    return cells.set_column(cells.column_names.index(name), name, _bare(cells[name]))


def _bare(ids: pa.ChunkedArray) -> pa.ChunkedArray:
    return pc.utf8_trim(pc.replace_substring_regex(ids, _COLOUR, ""), _SPACES)


def _is_printable_ascii(column: pa.ChunkedArray) -> bool:
    """Far quicker than trimming, and true of nearly every column of ids."""
    return all(text_bytes(chunk).view(np.int8).min(initial=0x7F) > 0x20 for chunk in column.chunks if len(chunk))
