"""Ids for new rows. The lost database went on counting after the dump, so every counter leaps past what it gave out."""

from collections.abc import Mapping
from dataclasses import dataclass, field

from rollcall.database.session import Counter, Session
from rollcall.maps.cloud import Reading
from rollcall.maps.identity import Ids, is_uuid
from rollcall.maps.leaps import BLIND
from rollcall.maps.mapfile import ID, MARK, Map, Section
from rollcall.maps.plan import Plan
from rollcall.maps.reading import blaming
from rollcall.model.ids import LEAP, as_uuid

_OF_THE_MAP = "rc_leap.leap"


@dataclass(slots=True)
class Numbering:
    ids: Ids = field(default_factory=lambda: {column: {} for column in ID.values()})  # Empty if the map must choose.
    leaps: dict[Counter, int] = field(default_factory=dict)  # The last number that each counts as given out.
    last: dict[str, int] = field(default_factory=dict)  # The same, for each read that says where its ids are from.
    is_idle: bool = False  # For the check that stages nothing, not even a leap.
    leap: int = LEAP  # For the counters that only the map knows.

    def reached(self) -> dict[str, int]:
        """Returns all leaps, by the name of a counter or a read."""
        reads = {f"read {table}": last for table, last in self.last.items()}
        return reads | {_OF_THE_MAP: self.leap} | {counter.name: last for counter, last in self.leaps.items()}


def is_number(id: str) -> bool:
    """Returns whether an id is a whole number."""
    return id.isascii() and id.isdigit()


def number(map: Map, plan: Plan, dump: Reading, session: Session, reached: Mapping[str, int]) -> Numbering:
    """Returns an id for each new row, in the form of the dump's, and how far each counter leaps.

    None leaps from below what earlier repairs have `reached`."""
    blind = reached.get(BLIND, 0)
    numbering, counters = (
        Numbering(leap=reached.get(_OF_THE_MAP, 0) + blind + LEAP),
        [with_its_rows(each, session) for each in session.counters()],
    )

    def leapt(name: str, last: int, limit: int) -> int:
        start = max(last, min(reached.get(name, last), limit))
        start += min(blind, max(limit - start, 0) // 2)
        numbering.leap = max(numbering.leap, start - last + LEAP)
        # A narrow column keeps most of its room, even if the export is run many times.
        return start + min(LEAP, max(limit - start, 0) // (4 if start == last else 16))

    for counter in counters:
        numbering.leaps[counter] = leapt(counter.name, counter.last, counter.limit)
    for table, column in ID.items():
        if not (section := map.reads.get(table)):
            continue
        old, new = dump.rows[table], [row[column] for row in plan.added(table)]
        if section.ids_from:
            own = next((each for each in counters if (each.table, each.column) == section.ids_from), None)
            seen = [int(id) for id in (*old, *new) if is_number(id)]
            highest = max(*seen, highest_id(map, section, session), own.last if own else 0)
            last = leapt(own.name if own else f"read {table}", highest, own.limit if own else 2**63)
            for id in new:
                last += not is_number(id)
                numbering.ids[column][id] = id if is_number(id) else str(last)
            numbering.last[table] = last
            numbering.leaps |= {own: last} if own else {}
        elif old and all(is_number(id) for id in old):
            if table == "vms":
                heading = f"{MARK} read vms, ids from TABLE.COLUMN"
                raise map.wrong(section, f"its ids are numbers, so it must say what counts them: `{heading}`")
            numbering.ids[column] = {id: id * is_number(id) for id in new}
        else:
            are_uuids = all(is_uuid(id) for id in old)
            numbering.ids[column] = {id: as_uuid(id) if are_uuids and not is_uuid(id) else id for id in new}
    return numbering


def with_its_rows(counter: Counter, session: Session) -> Counter:
    """Returns the counter, raised to any higher id that the application or a step has chosen."""
    if not counter.table:
        return counter
    table = ".".join(map(session.name, counter.table.split(".")))
    highest = session.value(f"SELECT max({session.name(counter.column)}) FROM {table}")
    return counter._replace(last=max(counter.last, int(highest))) if is_number(highest) else counter


def highest_id(map: Map, section: Section, session: Session) -> int:
    """Returns the highest value in the column that a read's ids are from."""
    assert section.ids_from
    table, column = section.ids_from
    if not ((known := session.tables().get(table)) and column in known.columns):
        raise map.wrong(section, f"the dump has no column {table}.{column}")
    with blaming(map, section):
        highest = session.value(f"SELECT coalesce(max({session.name(column)}), 0) FROM {known.sql}")
    if not is_number(highest):
        raise map.wrong(section, f"{table}.{column} holds no whole numbers. For other ids, leave out `ids from`")
    return int(highest)
