"""From whatever a ticket quotes to the VM. It scans columns, so it belongs in a forked child."""

import re
from collections.abc import Callable, Iterator
from contextlib import suppress
from itertools import islice

import numpy as np

from rollcall.model.addresses import canonical_ip
from rollcall.model.errors import BadInput
from rollcall.model.requests import Ref
from rollcall.model.tables import COLUMNS, Key
from rollcall.model.views import MAX_FOUND, Reading
from rollcall.replica.queries import readings, related, reservations, set_apart
from rollcall.replica.rules.world import World

SHORTEST_BEGINNING = 4
_WITH_IDS = ("vms", "ports", "volumes")
_UUID = re.compile(r"[0-9a-f]{8}(-?[0-9a-f]{4}){3}-?[0-9a-f]{12}", re.IGNORECASE)
_MAC = re.compile(r"([0-9a-f]{2}[:.-]?){5}[0-9a-f]{2}", re.IGNORECASE)


def _spellings(text: str) -> list[str]:
    if _MAC.fullmatch(text):
        usual = bytes.fromhex(re.sub("[:.-]", "", text)).hex(":")
    elif _UUID.fullmatch(text):
        usual = text.lower()
    else:
        return [text]
    return list(dict.fromkeys([text, usual, usual.upper()]))


def _places(world: World, text: str) -> Iterator[Ref]:
    topology = world.topology
    if text in topology.hosts:
        yield Ref(kind="host", id=text)
    if topology.subnet(text):
        yield Ref(kind="subnet", id=text)
    kind, _, name = text.partition(":")
    if text == "cloud" or (kind in ("rack", "subnet", "storage") and name):
        yield Ref(kind="scope", id=text)
    elif text and text in topology.racks:
        yield Ref(kind="scope", id=f"rack:{text}")


def _candidates(world: World, text: str) -> Iterator[tuple[str, Key]]:
    """The closest matches come first, so that a large project pushes nothing else off the list."""
    yield from ((table, (text,)) for table in _WITH_IDS)
    with suppress(BadInput):
        ip, sides = canonical_ip(text.strip()), (world.claims.columns, world.backup.columns)
        keys = {key for columns in sides for key in columns.rows("ips", columns.scan("ips", 1, ip), 2)}
        keys.update(key for key in reservations.promised(world, "ips") if key[1] == ip)
        yield from (("ips", key) for key in sorted(keys))
    for table, column in [("ports", "mac")] * bool(_MAC.fullmatch(text)) + [("vms", "name"), ("vms", "project")]:
        for columns in (world.claims.columns, world.backup.columns):
            rows = columns.scan(table, COLUMNS[table].index(column), text)
            yield from ((table, columns.row(table, number)[:1]) for number in rows.tolist())
    for held in reservations.listing(world):
        of_ports = (name for port in held.ports for name in (port.mac, port.port))
        if text.casefold() in map(str.casefold, (held.name, held.project, held.request, *of_ports)):
            yield "vms", (held.vm,)


def _where(world: World, table: str, column: str, fits: Callable[[str], bool]) -> Iterator[tuple[str, Key]]:
    for columns in (world.claims.columns, world.backup.columns):
        values, places = columns.values(table, COLUMNS[table].index(column))
        rows = np.flatnonzero(np.array([fits(value.casefold()) for value in values], np.bool_)[places])
        yield from ((table, columns.row(table, number)[:1]) for number in rows.tolist())


def _matches(world: World, text: str) -> Iterator[Ref]:
    seen, folded = set[tuple[str, Key]](), text.casefold()

    def new(names: Iterator[tuple[str, Key]]) -> Iterator[Ref]:
        for name in names:
            is_held = reservations.holding(world, *name) or set_apart.holder(world, *name)
            if name not in seen and (is_held or world.claims.find(*name) or world.backup.find(*name)):
                seen.add(name)
                yield readings.ref_of(*name)

    places = [place for spelling in _spellings(text) for place in _places(world, spelling)]
    yield from places
    for spelling in _spellings(text):
        yield from new(_candidates(world, spelling))
    for column in ("name", "project"):
        yield from new(_where(world, "vms", column, lambda value: value == folded))
    if not (places or seen) and len(text) >= SHORTEST_BEGINNING:
        for table in _WITH_IDS:
            yield from new(_where(world, table, COLUMNS[table][0], lambda value: value.startswith(folded)))


def search(world: World, text: str) -> list[Reading]:
    refs = list(islice(_matches(world, text), MAX_FOUND))
    found = [readings.read(world, ref) for ref in refs]
    listed, room, paired = set(refs), MAX_FOUND - len(found), list[Reading]()
    for reading in found:  # An address may be in many subnets, so each is followed by its own VM.
        owners = [vm for vm in dict.fromkeys(related.owners(world, reading)) if vm not in listed][:room]
        paired += [reading, *(readings.read(world, vm) for vm in owners)]
        listed.update(owners)
        room -= len(owners)
    return paired
