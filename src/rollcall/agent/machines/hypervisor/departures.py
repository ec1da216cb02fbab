"""Says which rows left a hypervisor since the last scan, and why."""

from collections.abc import Iterator

from rollcall.model.machine import STOPPED_BY, TRANSIENT, Change, Why
from rollcall.model.tables import Row, Tables, make_row, row_fields, row_key


def changes(
    before: Tables, between: list[Tables], now: Tables | None, why: Why, destination: str = ""
) -> Iterator[Change]:
    """For one domain: its rows at the last scan, at each event since, and now (None if it has gone)."""
    staying = {_identity(table, row) for table, rows in (now or {}).items() for row in rows}
    left: dict[tuple[str, ...], Row] = {}
    for tables in [*between, before]:  # What the store was told comes last, and so prevails.
        left |= {_identity(table, row): row for table, rows in tables.items() for row in rows}
    removed: Tables = {}
    passing: Tables = {}
    for (table, *identity), row in left.items():
        if (table, *identity) not in staying:
            removed.setdefault(table, []).append(row)
            if row not in before.get(table, ()):
                passing.setdefault(table, []).append(row)
    if passing:
        yield Change(added=passing)
    if removed:
        why = why if now is None else "detached"
        yield Change(removed=removed, why=why, destination=destination if why == "migrated" else "")


def ending(before: Tables, cause: str) -> Change:
    """Returns the change by which a transient domain's guest shut down. Its departure then tells of the cause."""
    marks = {"power": "stopped", STOPPED_BY: cause, TRANSIENT: "true"}
    ended = [make_row("vms", row_fields("vms", row) | marks) for row in before["vms"]]
    return Change(removed={"vms": before["vms"]}, added={"vms": ended})


def _identity(table: str, row: Row) -> tuple[str, ...]:
    """An address goes by its port, not its subnet: learning its network does not make it leave."""
    return (table, *(row[1:3] if table == "ips" else row_key(table, row)))
