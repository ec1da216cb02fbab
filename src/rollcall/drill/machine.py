"""A simulated machine, as a pure value: no clock, disk or socket. It does what it is told, without judging."""

from collections import Counter
from collections.abc import Iterable

from msgspec.structs import replace

from rollcall.model import builds
from rollcall.model.actions import LINK_DOWN, ON_LINKS
from rollcall.model.machine import Change, Why
from rollcall.model.signed import ON_DAEMONS, Action
from rollcall.model.tables import COLUMNS, Row, Tables, make_row, row_fields

_REGISTRAR = COLUMNS["subnets"].index("registrar")
_POWER = COLUMNS["vms"].index("power")
_CAUSES: dict[str, Why] = {"delete": "deleted", "detach": "detached"}


class Subnets:
    """The rows of live/subnets.csv, which belong to no host. Immutable, so that machines can share it."""

    def __init__(self, rows: Iterable[Row] = ()) -> None:
        self.rows = list(dict.fromkeys(rows))
        self.by_id: dict[str, list[Row]] = {}
        self.by_registrar: dict[str, set[str]] = {}
        for row in self.rows:
            self.by_id.setdefault(row[0], []).append(row)
            self.by_registrar.setdefault(row[_REGISTRAR], set()).add(row[0])

    def after(self, change: Change) -> "Subnets":
        if "subnets" not in change.removed and "subnets" not in change.added:
            return self
        rows = dict.fromkeys(self.rows)
        _remove(rows, change.removed.get("subnets", ()))
        return Subnets([*rows, *change.added.get("subnets", ())])


class Machine:
    def __init__(self, host: str, rows: Tables, subnets: Subnets) -> None:
        self.host = host
        self._subnets = subnets
        self._rows = {table: dict.fromkeys(rows.get(table, ())) for table in COLUMNS if table != "subnets"}
        self._addresses_in = Counter(row[0] for row in self._rows["ips"])

    def own_rows(self) -> Tables:
        return {table: list(rows) for table, rows in self._rows.items() if rows}

    def whole(self) -> Tables:
        """All that its agent can see: its own rows, and the subnets that it registers or holds an address of."""
        seen = self._seen(sorted({*self._addresses_in, *self._subnets.by_registrar.get(self.host, ())}))
        return self.own_rows() | ({"subnets": seen} if seen else {})

    def apply(self, change: Change) -> Change:
        """Returns what its agent sees change: no row that was missing or there already, but subnets too."""
        named = (tables.get(table, ()) for tables in (change.removed, change.added) for table in ("ips", "subnets"))
        touched = sorted({row[0] for rows in named for row in rows})
        seen_before = self._seen(touched)

        removed = {table: _remove(rows, change.removed.get(table, ())) for table, rows in self._rows.items()}
        added = {table: _add(rows, change.added.get(table, ())) for table, rows in self._rows.items()}
        self._addresses_in.subtract(row[0] for row in removed["ips"])
        self._addresses_in.update(row[0] for row in added["ips"])
        self._subnets = self._subnets.after(change)

        seen = self._seen(touched)
        removed["subnets"] = [row for row in seen_before if row not in seen]
        added["subnets"] = [row for row in seen if row not in seen_before]
        return replace(change, removed=_filled(removed), added=_filled(added))

    def _seen(self, subnets: Iterable[str]) -> list[Row]:
        return [
            row
            for subnet in subnets
            for row in self._subnets.by_id.get(subnet, ())
            if (row[_REGISTRAR] == self.host if row[_REGISTRAR] else self._addresses_in[subnet] > 0)
        ]


def effect(action: Action, rows: Tables) -> Change:
    """What an action that an agent lets through does to its machine."""
    if action in ("create", "bind", "export"):
        return Change(added=builds.split(rows)[0])
    if action in ("stop", "start"):
        vms, power = rows.get("vms", []), "stopped" if action == "stop" else "running"
        return Change({"vms": vms}, {"vms": [(*vm[:_POWER], power, *vm[_POWER + 1 :]) for vm in vms]})
    if action in ON_LINKS:
        ports, link = rows.get("ports", []), {LINK_DOWN: "true" if action == "link-down" else ""}
        return Change(
            {"ports": ports}, {"ports": [make_row("ports", row_fields("ports", row) | link) for row in ports]}
        )
    if action in (*ON_DAEMONS, "reboot"):
        return Change()
    return Change(removed=rows, why=_CAUSES.get(action, ""))


def _remove(held: dict[Row, None], named: Iterable[Row]) -> list[Row]:
    gone = []
    for row in named:
        if row not in held and not row[-1]:  # An event may leave out the further columns.
            row = next((other for other in held if other[:-1] == row[:-1]), row)
        if row in held:
            del held[row]
            gone.append(row)
    return gone


def _add(held: dict[Row, None], named: Iterable[Row]) -> list[Row]:
    new = [row for row in dict.fromkeys(named) if row not in held]
    held.update(dict.fromkeys(new))
    return new


def _filled(tables: Tables) -> Tables:
    return {table: rows for table, rows in tables.items() if rows}
