"""Tries a map's `handback` sections on the scratch server, so that the night does not find a mistake in them."""

from itertools import pairwise

from rollcall.client.scripted_plane import Item
from rollcall.database.session import Scratch, Session
from rollcall.maps.checks.side_effects import Snapshot
from rollcall.maps.cloud import Reading
from rollcall.maps.handback import given_to, require_sections
from rollcall.maps.mapfile import MARK, VERBS, Map, Section
from rollcall.maps.numbering import is_number
from rollcall.maps.reading import blaming
from rollcall.model.ids import as_uuid

_WHOLE_NUMBERS = ("smallint", "integer", "bigint")


def check(map: Map, scratch: Scratch, dump: Reading) -> list[str]:
    """Fails if a section is missing, is refused by the database, or plainly misleads. Returns what is unproven."""
    require_sections(map)
    sections = {section.name: section for section in map.all("handback")}
    with_vms = {vm["host"] for vm in dump.rows["vms"].values()} - {""}
    hosts = sorted(with_vms.union(dump.rows["hosts"]))
    batch: list[Item] = [{"host": host, "within_s": 60} for host in sorted(with_vms) or hosts or ["host"]]
    unproven = _check_scheduling(map, sections["close"], sections["open"], scratch, batch, bool(hosts))
    for section in (sections[verb] for verb in ("at-work", "first-round") if verb in sections):
        with scratch.connect() as session, blaming(map, section):
            names_others = _names_no_host(section, session, _run(section, session, batch), hosts)
        if names_others:
            raise map.wrong(section, f"its first column must have hosts' names, such as {hosts[0]}")
    if asked := sections.get("asked"):
        change: Item = {"id": "1", "table": "vms", "change": "changed", "fields": ["power"], "lasts": False}
        change |= batch[0] | {"row": {"power": "stopped"}, "vms": [_unused_id(dump)] if dump.rows["vms"] else []}
        with scratch.connect() as session, blaming(map, asked):
            excused = _run(asked, session, [change])
        if "1" in excused:
            raise map.wrong(asked, "it excuses the stop of a VM that no customer has, so no harm would end a hand-back")
    return unproven


def _run(section: Section, session: Session, items: list[Item]) -> set[str]:
    """Returns the first column of what the section selects."""
    table, types, rows, creating = given_to(section.name, items)
    session.execute(creating)
    for statement in session.filling(table, types, rows):
        session.execute(*statement)
    if section.name not in VERBS[:2]:
        return {row[0] for row in session.texts(section.statements[0])}
    for text in section.statements:
        session.execute(text)
    return set()


def _check_scheduling(
    map: Map, closing: Section, opening: Section, scratch: Scratch, batch: list[Item], are_real: bool
) -> list[str]:
    """Closes each half of the hosts, opens none of them, opens them all, and then closes and opens them once more."""

    def state() -> Snapshot:
        with scratch.connect() as session:
            return Snapshot.of(session, (), ())

    def run(section: Section, hosts: list[Item]) -> None:
        with scratch.connect() as session, blaming(map, section):
            _run(section, session, hosts)

    states = [state()]
    for half in filter(None, (batch[::2], batch[1::2])):
        run(closing, half)
        states.append(state())
    changes = [one != other for one, other in pairwise(states)]
    run(opening, [])
    before = state()
    run(opening, batch)
    opened = state()
    if any(changes) and opened == before:
        raise map.wrong(opening, "it must open the hosts of rc_batch that `close` has closed, and no others")
    if "scheduler" in map.never:
        return []
    run(closing, batch)
    if are_real and state() == opened:
        problem = f"it closes no host that is open. If your application places no VMs, say `{MARK} never scheduler`"
        raise map.wrong(closing, problem, [f"no row of host {each['host']} changes" for each in batch[:5]])
    run(opening, batch)
    return ["`handback close` changes no row for half of the hosts, so a scheduler may use them."] * (not all(changes))


def _names_no_host(section: Section, session: Session, named: set[str], hosts: list[str]) -> bool:
    """Returns whether the section names something else. An old dump may give it no row, and then its type tells."""
    if named or not hosts:
        return bool(hosts) and named.isdisjoint(hosts)
    query, columns = section.statements[0], session.columns(section.statements[0])
    is_numeric = len(columns) == 1 and session.type_of(query, session.name(columns[0])).lower() in _WHOLE_NUMBERS
    return is_numeric and not any(is_number(host) for host in hosts)


def _unused_id(dump: Reading) -> str:
    """Returns one that no VM has, in the form of the dump's."""
    numbers = [int(id) for id in dump.rows["vms"] if is_number(id)]
    return "0" if numbers and 0 not in numbers else str(max(numbers) + 1) if numbers else as_uuid("rehearsal of no VM")
