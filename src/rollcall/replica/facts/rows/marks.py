"""The VMs and ports in agents' rows, by the id of the request that made them. It catches up when it is asked."""

from rollcall.model.request_ids import DERIVED_LENGTH, MADE_WITH, VERSION_AT, made_with, mark_in, mark_of
from rollcall.model.tables import COLUMNS
from rollcall.replica.columns.column import view
from rollcall.replica.facts.rows.claims import Claims

_COLUMN = {"vms": 0, "ports": 0, "ips": COLUMNS["ips"].index("port")}
_AT_ONCE = 1 << 16


class Marks:
    def __init__(self, claims: Claims) -> None:
        self._claims, self._numbering = claims, claims.numbering
        self._known = dict.fromkeys(_COLUMN, 0)
        self._ids: dict[str, tuple[str, ...]] = {}

    def find(self, request_id: str) -> list[str]:
        """Returns the ids of the VMs and ports that this request has made.

        Some may have no row left, and not on every replica alike, so look each one up.
        """
        if self._numbering != self._claims.numbering:
            self._numbering, self._known, self._ids = self._claims.numbering, dict.fromkeys(_COLUMN, 0), {}
        for table in _COLUMN:
            while (first := self._known[table]) < (length := self._claims.length(table)):
                self._known[table] = min(first + _AT_ONCE, length)
                self._take(table, slice(first, self._known[table]))
        return sorted(self._ids.get(mark_of(request_id), ()))

    def _take(self, table: str, rows: slice) -> None:
        """Few of a cloud's ids are derived, so the others are sifted out before any is spelled."""
        columns = self._claims.columns
        codes, offsets = columns.matrix(table)[rows, _COLUMN[table]], view(columns.offsets)
        codes = codes[offsets[codes + 1] - offsets[codes] == DERIVED_LENGTH + 1]  # Each text ends in a NUL.
        for code in codes[view(columns.pool)[offsets[codes] + VERSION_AT] == ord("8")].tolist():
            self._note(mark_in(id := columns.text(code)), id)
        if table == "vms":
            texts, places = columns.values(table, len(COLUMNS[table]), rows)
            marks = {place: mark_in(made_with(text)[0]) for place, text in enumerate(texts) if MADE_WITH in text}
            for number, place in enumerate(places.tolist() if marks else (), rows.start):
                if place in marks:
                    self._note(marks[place], columns.row(table, number)[0])

    def _note(self, mark: str, id: str) -> None:
        if mark and id not in (ids := self._ids.get(mark, ())):
            self._ids[mark] = (*ids, id)
