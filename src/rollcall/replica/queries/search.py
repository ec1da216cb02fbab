"""From whatever a ticket quotes to the VM. It scans columns, so it belongs in a forked child."""

import re
from collections.abc import Iterator
from contextlib import suppress
from itertools import islice

from rollcall.model.addresses import canonical_ip
from rollcall.model.errors import BadInput
from rollcall.model.requests import Ref
from rollcall.model.tables import COLUMNS, Key
from rollcall.model.views import MAX_FOUND, Reading
from rollcall.replica.queries import readings, related
from rollcall.replica.rules.world import World

_UUID = re.compile(r"[0-9a-f]{8}(-?[0-9a-f]{4}){3}-?[0-9a-f]{12}", re.IGNORECASE)
_MAC = re.compile(r"([0-9a-f]{2}[:.-]?){5}[0-9a-f]{2}", re.IGNORECASE)


def _spellings(text: str) -> list[str]:
    """Ids and names are opaque, so only hexadecimal ones are also tried in the other case."""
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
    yield from ((table, (text,)) for table in ("vms", "ports", "volumes"))
    with suppress(BadInput):
        ip, sides = canonical_ip(text.strip()), (world.claims.columns, world.backup.columns)
        keys = {key for columns in sides for key in columns.rows("ips", columns.scan("ips", 1, ip), 2)}
        yield from (("ips", key) for key in sorted(keys))
    for table, column in [("ports", "mac")] * bool(_MAC.fullmatch(text)) + [("vms", "name"), ("vms", "project")]:
        for columns in (world.claims.columns, world.backup.columns):
            rows = columns.scan(table, COLUMNS[table].index(column), text)
            yield from ((table, columns.row(table, number)[:1]) for number in rows.tolist())


def _matches(world: World, text: str) -> Iterator[Ref]:
    seen = set[tuple[str, Key]]()
    for spelling in _spellings(text):
        yield from _places(world, spelling)
        for name in _candidates(world, spelling):
            if name not in seen and (world.claims.find(*name) or world.backup.find(*name)):
                seen.add(name)
                yield readings.ref_of(*name)


def search(world: World, text: str) -> list[Reading]:
    refs = list(islice(_matches(world, text), MAX_FOUND))
    found = [readings.read(world, ref) for ref in refs]
    owners = dict.fromkeys(vm for reading in found for vm in related.owners(world, reading) if vm not in refs)
    return found + [readings.read(world, vm) for vm in islice(owners, MAX_FOUND - len(found))]
