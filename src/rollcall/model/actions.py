"""What each action touches. The planner shows these rows to the operator; the agent compares them with a fresh scan."""

from collections.abc import Callable, Iterable, Mapping

from rollcall.model.signed import Changing
from rollcall.model.tables import Row, Tables

# find(table, column number, value) gives one host's current rows that have the value in that column.
Find = Callable[[str, int, str], Iterable[Row]]


def subject(action: Changing, target: Mapping[str, list[Row]], find: Find) -> Tables:
    """All that `action` would change on a host, sorted. Only the identifying columns of `target` are read.

    `stop` changes its VM's power. `hold` and `unhold` touch no row. Every other action removes exactly these rows.
    """
    found: Tables = {}
    if action in ("stop", "delete"):
        for vm, *_ in target.get("vms", ()):
            found["vms"] = list(find("vms", 0, vm))
            if action == "delete":
                found["ports"] = list(find("ports", 2, vm))
                found["ips"] = [row for port in found["ports"] for row in find("ips", 2, port[0])]
                found["attachments"] = list(find("attachments", 1, vm))
    elif action == "unplug":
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
