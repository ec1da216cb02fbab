"""What a read's `ids from` names must be what counts its ids, and a repair must leave every counter ahead."""

from collections.abc import Iterator
from typing import NamedTuple

from rollcall.database.session import Session
from rollcall.maps.cloud import Reading
from rollcall.maps.mapfile import ID, Map, Section
from rollcall.maps.numbering import Numbering, highest_id, is_number, with_its_rows

_ADVICE = "Name the counter from which your application takes these ids"


class Standing(NamedTuple):
    """A read's ids in one dump, and the counter that it names."""

    ids: set[int]
    counter: int
    is_theirs: bool  # It is the sequence or auto-increment of a column that holds them all.


Standings = dict[str, Standing]


def standings(map: Map, dump: Reading, session: Session) -> Standings:
    """Returns one for each read that says where its ids are from."""
    return {table: _standing(map, section, dump, table, session) for table, section in _counted(map)}


def _counted(map: Map) -> Iterator[tuple[str, Section]]:
    return ((table, section) for table, section in map.reads.items() if section.ids_from)


def _standing(map: Map, section: Section, dump: Reading, table: str, session: Session) -> Standing:
    ids, highest = {int(id) for id in dump.rows[table] if is_number(id)}, highest_id(map, section, session)
    if not (own := next((each for each in session.counters() if (each.table, each.column) == section.ids_from), None)):
        return Standing(ids, highest, False)
    held = {id for (id,) in session.rows(f"SELECT {session.name(own.column)} FROM {session.tables()[own.table].sql}")}
    return Standing(ids, max(highest, own.last), held.issuperset(str(id) for id in ids))


def _name(section: Section) -> str:
    return ".".join(section.ids_from or ())


def check_one_dump(map: Map, now: Standings) -> None:
    """Fails if a read names a counter that is behind its ids."""
    for table, section in _counted(map):
        ids, counter, _ = now[table]
        if counter < (highest := max(ids, default=0)):
            evidence = [f"{_name(section)} is {counter}, and {ID[table]} {highest} exists"]
            raise map.wrong(section, f"its counter is behind its ids. {_ADVICE}", evidence)


def check_two_dumps(map: Map, now: Standings, earlier: Standings) -> set[str]:
    """Fails if a read's counter has given out none of its newer ids. Returns the reads that have such ids."""
    borne_out = set()
    for table, section in _counted(map):
        (ids, counter, _), then = now[table], earlier[table]
        newest = max(then.ids, default=0)
        if new := sorted(id for id in ids if id > newest):
            if then.counter == counter or not any(then.counter <= id <= counter for id in new):
                evidence = [f"{_name(section)} went from {then.counter} to {counter}, and {ID[table]} {new[0]} is new"]
                raise map.wrong(section, f"its counter did not give out the newer dump's ids. {_ADVICE}", evidence)
            borne_out.add(table)
    return borne_out


def unproven(map: Map, borne_out: set[str], repaired: Standings) -> list[str]:
    """Returns a sentence for each counter that neither the dumps nor the repair's new rows bear out."""
    return [
        f"Nothing shows that {_name(section)} counts the ids of {table}, with no --earlier dump that has fewer."
        for table, section in _counted(map)
        if not (table in borne_out or repaired[table].is_theirs)
    ]


def check_ahead(map: Map, numbering: Numbering, session: Session) -> None:
    """Fails unless each id that the repair or the lost database may have given out is behind whatever counts it."""
    counters = session.counters()
    lasts = {(each.table, each.column): each.last for each in counters}
    for table, last in numbering.last.items():
        section = map.reads[table]
        assert section.ids_from
        if (now := max(highest_id(map, section, session), lasts.get(section.ids_from, 0))) < last:
            problem = f"the application could reuse an id. A repair step must raise it to rc_leap.last_{ID[table]}"
            raise map.wrong(section, problem, [f"{_name(section)} is {now}, and not {last}"])
    for counter in counters:
        if (highest := with_its_rows(counter, session).last) > counter.last:
            column = f"{counter.table}.{counter.column}"
            problem = f"the application could reuse an id. Let the database choose it, or use `ids from {column}`"
            evidence = [f"{column} has {highest}, and its counter is at {counter.last}"]
            raise map.wrong(map.steps_with(counter.table), problem, evidence)
