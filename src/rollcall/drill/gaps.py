"""The `gap_s` that each simulated machine declares. Unless hosts.csv gives it, it follows from the estate's events."""

from collections import defaultdict
from collections.abc import Iterable

from rollcall.drill.events import HostChange
from rollcall.model.errors import BadInput
from rollcall.model.machine import MAX_GAP_S
from rollcall.model.made_up import attribute
from rollcall.model.tables import Key, Row, Tables, row_key
from rollcall.model.travellers import travellers

SLACK_S = 2.0
_Name = tuple[str, Key]


def declared(hosts: list[Row], changes: Iterable[HostChange]) -> dict[str, float]:
    """A host that is left out declares 0."""
    gaps = {host: min(longest_s + SLACK_S, MAX_GAP_S) for host, longest_s in _longest(changes).items()}
    return gaps | {row[0]: _seconds(row[0], text) for row in hosts if (text := attribute(row, "gap_s"))}


def _seconds(host: str, text: str) -> float:
    try:
        if 0 <= float(text) <= MAX_GAP_S:
            return float(text)
    except ValueError:
        pass
    raise BadInput(f"live/hosts.csv: the gap_s of {host} must be a number from 0 to {MAX_GAP_S:g}, not {text[:40]!r}")


def _longest(changes: Iterable[HostChange]) -> dict[str, float]:
    """From a departure to the end of any time, before the next, in which what left is on no host. So a twin that comes
    and is deleted meanwhile does not pass for its arrival."""
    longest: dict[str, float] = {}
    holders: dict[_Name, set[str]] = defaultdict(set)  # Those that were there from the start may be twins too.
    last_left: dict[_Name, HostChange] = {}
    for event in changes:
        change, added = event.change, _names(event.change.added)
        removed = _names(change.removed)
        for name in added - removed:
            if not holders[name] and (left := last_left.get(name)):
                longest[left.host] = max(longest.get(left.host, 0), event.at - left.at)
            holders[name].add(event.host)
        gone = removed if change.why == "migrated" else removed - added
        departs = change.why not in ("deleted", "detached") and travellers(change.removed)
        for name in gone:
            holders[name].discard(event.host)
            if departs:
                last_left[name] = event
                if holders[name]:  # Two hosts' events may be played a little out of order.
                    longest.setdefault(event.host, 0)
    return longest


def _names(tables: Tables) -> set[_Name]:
    return {(table, row_key(table, row)) for table in ("vms", "ports", "attachments") for row in tables.get(table, ())}
