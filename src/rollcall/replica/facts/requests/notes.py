"""What agents keep on disk for a store that has lost its history.

A reservation lies on its own host, and with further *keepers*, since that host may be lost along with the history.
What it said of its VM lies on whichever host has the VM, if that host cannot know it.
"""

from collections.abc import Iterable, Iterator
from itertools import islice
from typing import Literal

import msgspec

from rollcall.model.errors import BadInput
from rollcall.model.made_up import as_reported, made_up_columns
from rollcall.model.protocol.agent import MAX_NOTES
from rollcall.model.rows import VmRow
from rollcall.model.tables import check_text, make_row
from rollcall.replica.facts.facts import Facts
from rollcall.replica.facts.fleet.sessions import connection_of
from rollcall.replica.facts.fleet.state import Source
from rollcall.replica.facts.requests.state import Given, Reservation

KEEPERS = 2  # In its subnets' reach, and as many anywhere. One will do, so a silent one holds up nothing.
OF_A_VM = "\x1f"  # Before its id, in the name of its note. No request's id has that character.
# The format comes first.
_RESERVATION = msgspec.json.Decoder(tuple[Literal[1, 2], Reservation])  # Format 1 has no keepers.
_GIVEN = msgspec.json.Decoder(tuple[Literal[2], Given])


def _can_keep(facts: Facts, source: Source) -> bool:
    return source.reachable and source.obeys and len(facts.reserved.copies_on(source.host)) < MAX_NOTES


def _rack(facts: Facts, host: str) -> str:
    return known.row.rack if (known := facts.topology.hosts.get(host)) else ""


def _reach(facts: Facts, held: Reservation) -> set[str]:
    """The racks that all its subnets reach. Empty: any."""
    subnets = (facts.topology.subnet(port.subnet) for port in held.request.all_ports)
    reaches = [set(each.racks) for each in subnets if each and each.racks]
    return set.intersection(*reaches) if reaches else set()


def _spread(facts: Facts, host: str, sources: Iterable[Source | None]) -> list[str]:
    """The first that can keep a copy, in other racks if there are any."""
    racks, far, near = {_rack(facts, host)}, list[str](), list[str]()
    for other in (each.host for each in sources if each and each.host != host and _can_keep(facts, each)):
        (near if (rack := _rack(facts, other)) in racks else far).append(other)
        racks.add(rack)
        if len(far) == KEEPERS:
            break
    return list(dict.fromkeys(far + near))[:KEEPERS]


def choose_keepers(facts: Facts, held: Reservation) -> list[str]:
    """Returns the further hosts that are to keep a copy of the reservation, taking hosts in turn.

    Some must be in its reach, since a store that has lost it awaits no other host.
    """
    fleet, topology, turn = facts.state.fleet, facts.topology, facts.state.index
    everyone = (fleet.sources.get((turn + n) % fleet.last_source + 1) for n in range(fleet.last_source))
    hosts = sorted(host for rack in _reach(facts, held) for host in topology.racks.get(rack, ()))
    first = turn % (len(hosts) or 1)
    reached = (each for host in hosts[first:] + hosts[:first] for each in topology.sources.get(host, ()))
    return list(dict.fromkeys(_spread(facts, held.host, reached) + _spread(facts, held.host, everyone)))


def _needed_keepers(facts: Facts, held: Reservation) -> list[str]:
    """One of these must have its copy before the caller is told. None if it was recovered: it has no caller to tell,
    and its keepers, however late, may have the only other copies."""
    if not held.era:
        return []
    reach = _reach(facts, held)
    return [host for host in held.keepers if _rack(facts, host) in reach] or held.keepers


def _needs_a_keeper(facts: Facts, held: Reservation) -> bool:
    """Also while none can be chosen, unless its host is the only one with an agent."""
    return bool(held.era) and any(host != held.host and own for host, own in facts.topology.sources.items())


def has_lost_its_keepers(facts: Facts, held: Reservation) -> bool:
    needed = _needed_keepers(facts, held)
    sources = (each for host in needed for each in facts.topology.sources.get(host, ()))
    return (bool(needed) or _needs_a_keeper(facts, held)) and not any(_can_keep(facts, each) for each in sources)


def is_saved(facts: Facts, held: Reservation) -> bool:
    """Returns whether the reservation's host has its copy on disk, and a keeper too if it needs one."""

    def is_on(host: str) -> bool:
        sources = facts.topology.sources.get(host, ())
        return any(held.request.request in facts.state.requests.noted.get(each.id, ()) for each in sources)

    return is_on(held.host) and (any(map(is_on, _needed_keepers(facts, held))) or not _needs_a_keeper(facts, held))


def _is_only_record(facts: Facts, vm: VmRow) -> bool:
    return bool(made_up_columns(as_reported("vms", vm))) and not facts.backup.find("vms", (vm.vm,))


def _due(facts: Facts, source: Source) -> Iterator[tuple[str, Reservation | Given]]:
    """The most needed first."""
    copies = facts.reserved.copies_on(source.host)
    for held in sorted(copies, key=lambda each: (each.host != source.host, each.built, each.request.request)):
        yield held.request.request, held
    known = facts.state.requests
    if known.given and facts.state.backup.meets_made_up_ids:
        for row in sorted(each.row for each in facts.claims.at("vms", facts.claims.numbers_of("vms", source).tolist())):
            said, name = known.given.get(row.vm, ()), OF_A_VM + row.vm
            takes_it = source.obeys or name in known.noted.get(source.id, ())
            if len(said) == 1 and takes_it and _is_only_record(facts, row):
                yield name, said[0]


def _may_erase(facts: Facts, source: Source) -> bool:
    """Another store may need the note, if this one has never had a generation or the agent has obeyed another since."""
    state, epoch = facts.state, facts.state.epoch
    if epoch.signed or not epoch.last_generation:
        return bool(epoch.signed)
    hello = connection.hello if (connection := connection_of(state, source)) else None
    return not hello or hello.store in ("", state.store) or hello.generation <= epoch.last_generation


def send(facts: Facts, *hosts: str) -> None:
    """Works out which notes these hosts should add or erase, and has their gateways told."""
    known = facts.state.requests
    for source in (each for host in hosts for each in facts.topology.sources.get(host, ())):
        kept, due = set(known.noted.get(source.id, ())), dict(islice(_due(facts, source), MAX_NOTES))
        known.to_note.pop(source.id, None)
        if changes := sorted(kept ^ due.keys() if _may_erase(facts, source) else due.keys() - kept):
            notes = {id: msgspec.json.encode((2, due[id])).decode() if id in due else "" for id in changes}
            known.to_note[source.id] = notes
        facts.notify(source.gateway, source.connection)


def read_reservation(id: str, note: str) -> Reservation | None:
    """Returns the reservation in an agent's note, or None if that is damaged.

    Every replica applies what an agent sends, so that is checked like a row.
    """
    try:
        _, held = _RESERVATION.decode(note)
        addresses = [make_row("ips", {"subnet": subnet, "ip": ip})[:2] for subnet, ip in held.addresses]
        for text in (*held.ips, *held.volume_ids, *held.keepers, held.host, held.who, held.project, held.request.name):
            check_text(text)
    except (msgspec.DecodeError, BadInput):
        return None
    is_whole = 0 < len(held.request.all_ports) == len(held.ips) == len(held.proofs) and addresses == held.addresses
    is_whole &= len({*held.keepers} - {held.host}) == len(held.keepers) <= 2 * KEEPERS
    return held if is_whole and held.request.request == id and held.request.vm else None


def read_given(note: str) -> Given | None:
    """Returns what an agent's note says of a reserved VM, or None if the note is damaged."""
    try:
        _, said = _GIVEN.decode(note)
        make_row("vms", {"vm": said.request, "name": said.name, "project": said.project})
        for subnet, ip, port in said.ports:
            make_row("ips", {"subnet": subnet, "ip": ip or "::", "port": port})
    except (msgspec.DecodeError, BadInput):
        return None
    return said
