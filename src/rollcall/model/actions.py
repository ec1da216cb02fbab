"""What each action touches. The planner shows these rows to the operator; the agent compares them with a fresh scan."""

from collections.abc import Callable, Iterable, Mapping
from operator import not_

from rollcall.model.made_up import attribute
from rollcall.model.signed import Changing
from rollcall.model.tables import COLUMNS, Row, Tables

# find(table, column number, value) gives one host's current rows that have the value in that column.
Find = Callable[[str, int, str], Iterable[Row]]

# The actions that can be undone, each with the one that does it.
UNDONE_BY: dict[Changing, Changing] = {"stop": "start", "link-down": "link-up", "hold": "unhold"}
UNDONE_BY |= {undoing: action for action, undoing in UNDONE_BY.items()}
ON_LINKS = ("link-down", "link-up")
STARTS_AT_BOOT = "starts_at_boot"  # An attribute of a stopped VM that its host's next boot would start.
LINK_DOWN = "link_down"  # An attribute of a port. It keeps its addresses, but has no traffic, as with its cable pulled.


def starts_at_boot(vm: Row) -> bool:
    return attribute(vm, STARTS_AT_BOOT) == "true"


def is_link_down(port: Row) -> bool:
    return attribute(port, LINK_DOWN) == "true"


def _power(vm: Row) -> str:
    return vm[COLUMNS["vms"].index("power")]


def once_stopped(rows: Tables) -> Tables:
    """A VM's rows with only its power changed. A real machine may also show less of a VM that does not run."""
    at = COLUMNS["vms"].index("power")
    return rows | {"vms": sorted((*vm[:at], "stopped", *vm[at + 1 :]) for vm in rows.get("vms", ()))}


def has_run(vm: Row) -> bool:
    """Whether this row proves it. A guest is paused before its first instruction, and a change may give only an id."""
    return _power(vm) not in ("stopped", "paused", "")


def _is_on(vms: list[Row]) -> bool:
    return any(_power(vm) not in ("stopped", "") for vm in vms)


# What each action leaves behind: by table, a test of the rows that its machine then has for each thing that it names.
RESULTS: dict[str, dict[str, Callable[[list[Row]], bool]]] = {
    "create": {"vms": _is_on, "ports": bool, "ips": bool, "attachments": bool},
    "bind": {"ips": bool},
    "export": {"exports": bool},
    "start": {"vms": _is_on},
    "stop": {"vms": lambda vms: set(map(_power, vms)) == {"stopped"} and not any(map(starts_at_boot, vms))},
    "link-down": {"ports": lambda ports: set(map(is_link_down, ports)) == {True}},
    "link-up": {"ports": lambda ports: set(map(is_link_down, ports)) == {False}},
    "delete": dict.fromkeys(("vms", "ports", "ips", "attachments"), not_),
    "unplug": dict.fromkeys(("ports", "ips"), not_),
    "detach": {"attachments": not_},
    "unassign": {"ips": not_},
    "unbind": {"ips": not_},
    "unexport": {"exports": not_},
}


def shows_result(action: str, table: str, rows: list[Row]) -> bool:
    """`rows` are those of one thing. An action leaves its further tables as they are."""
    return table not in RESULTS[action] or RESULTS[action][table](rows)


def subject(action: Changing, target: Mapping[str, list[Row]], find: Find) -> Tables:
    """All that `action` would change on a host, sorted. Only the identifying columns of `target` are read.

    `stop` and `start` change a VM's power, and `link-down` and `link-up` a port's link. Their further rows are what
    that puts into use or out of it. A `reboot` leaves its VM's row as it is, and `hold` and `unhold` touch none.
    Every other action removes exactly these rows.
    """
    found: Tables = {}
    if action in ("stop", "start", "reboot", "delete"):
        for vm, *_ in target.get("vms", ()):
            found["vms"] = list(find("vms", 0, vm))
            if action in ("start", "delete"):
                found["ports"] = list(find("ports", 2, vm))
                found["ips"] = [row for port in found["ports"] for row in find("ips", 2, port[0])]
                found["attachments"] = list(find("attachments", 1, vm))
    elif action in ("unplug", *ON_LINKS):
        for port, *_ in target.get("ports", ()):
            found = {"ports": list(find("ports", 0, port)), "ips": list(find("ips", 2, port))}
    elif action in _SINGLE_ROW:
        table, column, identifying = _SINGLE_ROW[action]
        for wanted in target.get(table, ()):
            rows = find(table, column, wanted[column])
            found[table] = [row for row in rows if row[:identifying] == wanted[:identifying]]
    return {table: sorted(rows) for table, rows in found.items() if rows}


# action: (table, the column to search by, how many leading columns identify the row)
_SINGLE_ROW = {
    "detach": ("attachments", 0, 2),
    "unassign": ("ips", 1, 3),
    "unbind": ("ips", 1, 3),
    "unexport": ("exports", 0, 3),
}
