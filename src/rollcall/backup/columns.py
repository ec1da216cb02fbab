"""`make_row` and `blocks.build` for whole columns.

The rules stay in `model.tables`. They are applied once to each distinct value that could need them; the patterns here
only recognise values that certainly do not. Every call into Arrow hands the interpreter lock to another thread, which
costs more than most kernels do, so the usual path makes few calls, on many rows.
"""

import re
from typing import Literal, cast

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from rollcall.backup.exported import is_exported
from rollcall.backup.limits import with_limits
from rollcall.backup.sheet import COUNTS, ORIGIN, Piece
from rollcall.backup.text import EMPTY, join, number, text_bytes
from rollcall.model import blocks
from rollcall.model.address_shapes import GROUP, GROUPS, IPV4
from rollcall.model.addresses import GATEWAYS, address_words, canonical_ip
from rollcall.model.errors import BadInput
from rollcall.model.tables import (
    ATTRIBUTE_SEPARATOR,
    CANONICAL,
    COLUMNS,
    KEY_WIDTH,
    MAX_FIELD_BYTES,
    RESERVED_CHARACTERS,
    VALUE_SEPARATOR,
    check_text,
)

TARGET_BLOCK_BYTES = 16 << 20  # Uncompressed. Rows with long attributes go into smaller blocks.
_MOST_ROWS = {"hosts": 4096, "subnets": 4096}  # The store takes a block of these in one step, row by row.

_ADDRESS = rf"\A(?:{IPV4}|{GROUPS}(?:::(?:{GROUPS})?|:(?:0:)?{GROUP}))\z"
_RESERVED = np.frombuffer(RESERVED_CHARACTERS.encode(), np.uint8)


def canonical_columns(piece: Piece, part: pa.Table) -> list[pa.DictionaryArray]:
    """The fields of the canonical rows of `part`, which is some of the piece's cells."""
    known = COLUMNS[piece.sheet.table]
    if piece.sheet.table == "subnets":
        part = with_limits(piece, part)
    columns = [_column(piece, part, name) for name in known]
    for name, column in zip(known[: KEY_WIDTH[piece.sheet.table]], columns, strict=False):
        if pc.any(pc.equal(column.dictionary, EMPTY)).as_py():
            raise _error(piece, part, name, "", "it is empty, but every row needs one")
    return [*columns, _attributes(piece, part, sorted(set(part.column_names) - {*known, ORIGIN}))]


def encode_part(piece: Piece, part: pa.Table) -> list[bytes]:
    if len(part) > (most := _MOST_ROWS.get(piece.sheet.table, len(part))):
        return [block for first in range(0, len(part), most) for block in encode_part(piece, part.slice(first, most))]
    remarks = piece.remarks.copy()
    columns = canonical_columns(piece, part)
    values = pa.concat_arrays([column.dictionary for column in columns])
    pool = text_bytes(join(values, "\0"))
    size = len(pool) + 4 * len(columns) * len(part)
    if size > TARGET_BLOCK_BYTES and len(part) > 1:
        half, piece.remarks = len(part) // 2, remarks
        return encode_part(piece, part.slice(0, half)) + encode_part(piece, part.slice(half))
    if size > TARGET_BLOCK_BYTES:
        raise piece.sheet.error(part[ORIGIN][0].as_py(), f"the row is over {TARGET_BLOCK_BYTES} bytes")
    firsts = np.cumsum([0, *(len(column.dictionary) for column in columns[:-1])], dtype="<u4")
    codes = np.empty((len(part), len(columns)), "<u4")
    for place, column in enumerate(columns):
        indices = column.indices  # Read from their buffer, since `to_numpy` would hand over the lock once more.
        np.add(
            np.frombuffer(indices.buffers()[1], "<u4", len(part), 4 * indices.offset), firsts[place], codes[:, place]
        )
    # As views, since copying megabytes would hold the interpreter lock.
    return [blocks.pack(blocks.Block(cast(bytes, pool.data), {piece.sheet.table: cast(bytes, codes.data)}))]


def _empty(rows: int) -> pa.DictionaryArray:
    codes = pa.Array.from_buffers(pa.int32(), rows, [None, pa.py_buffer(bytes(4 * rows))])
    return pa.DictionaryArray.from_arrays(codes, pa.array([""], pa.string()), safe=False)


def _column(piece: Piece, part: pa.Table, name: str) -> pa.DictionaryArray:
    column = pc.dictionary_encode(part[name].combine_chunks()) if name in part.column_names else _empty(len(part))
    rule = CANONICAL.get(name) if name in COLUMNS[piece.sheet.table] else None
    if piece.sheet.table == "subnets" and name in GATEWAYS and not is_exported(piece.sheet):
        rule = _check_gateways
    if (doubtful := _doubtful(column.dictionary, name if rule else "")) is None:
        return column
    written = (column.dictionary if doubtful is True else column.dictionary.filter(doubtful)).to_pylist()
    spelled = []
    for value in written:
        try:
            spelled.append(check_text(rule(without_point(value) if name in COUNTS else value) if rule else value))
        except BadInput as error:
            raise _error(piece, part, name, value, error.message) from None
    if spelled == written:
        return column
    values = pa.array(spelled, pa.string())
    if doubtful is not True:
        values = pc.replace_with_mask(column.dictionary, doubtful, values)
    return pc.dictionary_encode(values).take(column.indices)


def _check_gateways(text: str) -> str:
    """The store skips a word that is no address. That is right for `none`, but not for a slip.

    An export has what agents told, and may be the only backup."""
    for word in address_words(text):
        if any(map(str.isdigit, word)):
            canonical_ip(word.partition("/")[0])
    return text


def without_point(count: str) -> str:
    """A data frame writes 4.0 in a column that has a gap. With three zeros, the point might mark thousands."""
    return match[1] if (match := re.fullmatch(r"\s*(\d+)\.00?\s*", count)) else count


def _error(piece: Piece, part: pa.Table, name: str, value: str, cause: str) -> BadInput:
    if name not in part.column_names:
        return piece.sheet.error(part[ORIGIN][0].as_py(), f"the row needs a {name}, but the header has no such column")
    return piece.sheet.error(part[ORIGIN][pc.index(part[name], value).as_py()].as_py(), f"{name}: {cause[:200]}")


def _doubtful(values: pa.StringArray, typed: str) -> pa.BooleanArray | Literal[True] | None:
    """Which values the rules have to see: those of a mask, all, or none."""
    if typed:
        return pc.invert(is_canonical_address(values)) if typed == "ip" else True
    data = text_bytes(values)
    if data.min(initial=0xFF) <= _RESERVED.max() and np.isin(data, _RESERVED).any():
        return True
    return True if len(data) > MAX_FIELD_BYTES and pc.max(pc.binary_length(values)).as_py() > MAX_FIELD_BYTES else None


def is_canonical_address(values: pa.StringArray) -> pa.BooleanArray:
    """True only for an address that `canonical_ip` would leave as it is; false for a few rare ones that it would."""
    shaped = pc.match_substring_regex(values, _ADDRESS)
    colons = pc.count_substring(values, ":")
    unshortened = pc.is_in(colons, pa.array([0, 7], pa.int32()))
    whole = pc.if_else(pc.match_substring(values, "::"), pc.less_equal(colons, number(6)), unshortened)
    return pc.and_(shaped, whole)


def _attributes(piece: Piece, part: pa.Table, names: list[str]) -> pa.DictionaryArray:
    if not names:
        return _empty(len(part))
    pairs = []
    for name in names:
        column = _column(piece, part, name)
        pair = join(ATTRIBUTE_SEPARATOR + name + VALUE_SEPARATOR, column.dictionary)
        pairs.append(pc.if_else(pc.equal(column.dictionary, EMPTY), EMPTY, pair).take(column.indices))
    packed = pc.dictionary_encode(join(*pairs))
    return pa.DictionaryArray.from_arrays(packed.indices, pc.ascii_ltrim(packed.dictionary, ATTRIBUTE_SEPARATOR))
