"""A subnet's gateways and pools in columns of other names. Passed over, what they rule out would be given out.

Such a column stays an attribute, and its addresses are added to the one that the store acts on.
"""

import re
from collections.abc import Callable
from contextlib import suppress
from functools import partial

import pyarrow as pa

from rollcall.backup.exported import is_exported
from rollcall.backup.header import plain
from rollcall.backup.sheet import ORIGIN, Piece
from rollcall.model.addresses import GATEWAYS, address_words, canonical_ip
from rollcall.model.errors import BadInput
from rollcall.model.gateways import GATEWAY_NAME, like_addresses, read_gateways
from rollcall.model.pools import NO_POOL, read_kept_back, read_pools, respell
from rollcall.model.tables import MAX_FIELD_BYTES

_POOLS = "allocation_pools"
_EVERYTHING = ["0.0.0.0-255.255.255.255", "::-" + ":".join(["ffff"] * 8)]
_UNREAD = (
    "of its pools cannot be read, and so allow few addresses or none. "
    f"Write each as FIRST-LAST in {_POOLS}, and rebuild with --replace-backup"
)
_POOL = re.compile(r"((alloc(ation)?|ip(v[46])?|address)?pools?(ranges?)?|alloc(ation)?ranges?)v?\d*")
_POOL_END = re.compile(r".*(pool|alloc).*(start|end|first|last|from|to)(ip)?\d*")
# The ends of addresses, as in `20-99`: in the documented column, in one of another name, and in one for a pool's end.
_ANY_NUMBER = re.compile(r"(?<![\w-])\d+\b")
_NUMBER_RANGE = re.compile(r"(?<![\w-])\d{1,3}\s*([-\u2013\u2014]|to|\.\.)\s*\.?\d{1,3}(?![\w-])")
_END_NUMBER = re.compile(r"^\s*\.?\d{1,3}(\.\d{1,3})?\s*$")


def with_limits(piece: Piece, part: pa.Table) -> pa.Table:
    """`part` is some of the piece's cells, and of subnets."""
    others = [name for name in part.column_names if name not in (*GATEWAYS, _POOLS)]
    gateways, pools, ends = (
        [n for n in others if kind.fullmatch(plain(n))] for kind in (GATEWAY_NAME, _POOL, _POOL_END)
    )
    if not (gateways or pools or ends):
        return part
    found: dict[str, list[str]] = {GATEWAYS[0]: [], _POOLS: []}
    whole, halves = partial(_pools, piece, _NUMBER_RANGE), partial(_pools, piece, _END_NUMBER)
    named = _readable_gateways if is_exported(piece.sheet) else read_gateways
    for row in part.to_pylist():
        try:
            own = row.get(GATEWAYS[0], "")
            more = [word for word in _read(row, gateways, named) if word not in address_words(own)]
            found[GATEWAYS[0]].append(" ".join(filter(None, (own, *more))))
            found[_POOLS].append(row.get(_POOLS) or " ".join(_read(row, pools, whole) or _read(row, ends, halves)))
        except BadInput as error:
            raise piece.sheet.error(row[ORIGIN], error.message) from None
    for name, values in found.items():
        part = part.drop_columns([name] if name in part.column_names else [])
        part = part.append_column(name, pa.array(values, pa.string()))
    return part


def _readable_gateways(text: str) -> list[str]:
    """An export is never refused: an agent's attribute may only look like a gateway, as a firmware's version does."""
    found = []
    for word in like_addresses(text):
        with suppress(BadInput):
            found.append(canonical_ip(word))
    return found


def check_pools(piece: Piece) -> None:
    """The store takes a word that it cannot read for a pool with no address, so none may reach it by a slip."""
    _rewrite(piece, _POOLS, partial(_allowed, piece))
    _rewrite(piece, "kept_back", partial(_kept_back, piece))
    for name in GATEWAYS:
        _rewrite(piece, name, partial(_listed_gateways, piece))


def _rewrite(piece: Piece, name: str, read: Callable[[str], list[str]]) -> None:
    if name not in piece.names:
        return
    cells = []
    for text, origin in zip(piece.cells[name].to_pylist(), piece.cells[ORIGIN].to_pylist(), strict=True):
        try:
            cells.append(" ".join(_read({name: text}, [name], read)))
        except BadInput as error:
            raise piece.sheet.error(origin, error.message) from None
    piece.cells = piece.cells.set_column(piece.cells.column_names.index(name), name, pa.array(cells, pa.string()))


def _allowed(piece: Piece, text: str) -> list[str]:
    if text.strip() in NO_POOL:
        return [text]
    if text.strip().lower() in NO_POOL and not is_exported(piece.sheet):
        raise BadInput("write `none` if no address may be given out, or nothing if any may")
    pools = _pools(piece, _ANY_NUMBER, text)
    if is_exported(piece.sheet) and len(spelled := " ".join(pools)) > MAX_FIELD_BYTES:
        piece.remarks[f"{piece.sheet.path.name}:", "of its pools are too many, and so only the first count"] += 1
        return spelled[:MAX_FIELD_BYTES].split()[:-1] or [NO_POOL[0]]
    return pools


def _kept_back(piece: Piece, text: str) -> list[str]:
    """An export is never refused, since earlier releases passed on any text. It then keeps everything back."""
    if (found := read_kept_back(text)) is not None:
        return found
    if is_exported(piece.sheet):
        piece.remarks[f"{piece.sheet.path.name}:", "of its kept_back cannot be read, and so allow no address"] += 1
        return _EVERYTHING
    raise BadInput("write each as an address or as FIRST-LAST, with a space between two")


def _listed_gateways(piece: Piece, text: str) -> list[str]:
    """An export is never refused, since earlier releases passed a range on."""
    try:
        read_gateways(text)
    except BadInput:
        if not is_exported(piece.sheet):
            raise
        piece.remarks[f"{piece.sheet.path.name}:", "of its gateways may be ranges, but only their ends count"] += 1
    return [text]


def _read(row: dict[str, str], names: list[str], read: Callable[[str], list[str]]) -> list[str]:
    words = []
    for name in names:
        try:
            words += read(row[name])
        except BadInput as error:
            raise BadInput(f"{name}: {error.message[:200]}") from None
    return list(dict.fromkeys(words))


def _pools(piece: Piece, numbers: re.Pattern[str], text: str) -> list[str]:
    """A cell with no address and no such `numbers`, such as a pool's name, limits nothing.

    An export is never refused for a pool: 0.3.0 passed on any text, and it may be the only backup."""
    if not (like_addresses(text) or numbers.search(text)):
        return []
    is_export, is_end = is_exported(piece.sheet), numbers is _END_NUMBER
    if not is_end and (pools := read_pools(respell(text) if is_export else text)):
        return pools
    if is_export:
        piece.remarks[f"{piece.sheet.path.name}:", _UNREAD] += 1
        return [NO_POOL[0]] if is_end else address_words(text)
    if numbers is _ANY_NUMBER:
        raise BadInput("write each pool as FIRST-LAST, with a space between two pools")
    raise BadInput(f"write each pool as FIRST-LAST in a column {_POOLS}, or rename this column if it is none")
