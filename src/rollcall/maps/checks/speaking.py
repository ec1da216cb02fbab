"""Runs a map's `handback` sections once on the scratch server, so that the night does not find a mistake in them."""

from rollcall.client.scripted_plane import Item
from rollcall.database.session import Scratch
from rollcall.maps.cloud import Reading
from rollcall.maps.handback import given_to, require_sections
from rollcall.maps.mapfile import VERBS, Map
from rollcall.maps.reading import blaming


def check(map: Map, scratch: Scratch, dump: Reading) -> None:
    """Fails if a section is missing, or the database refuses one."""
    require_sections(map)
    vm = next(iter(dump.rows["vms"].values()), None)
    host: Item = {"host": (vm and vm["host"]) or "host", "within_s": 60}
    change: Item = {"id": "1", "table": "vms", "change": "changed", "fields": ["power"], "row": {}, "lasts": False}
    change |= host | {"vms": [vm["vm"]] if vm else []}
    for section in map.all("handback"):
        table, types, rows, creating = given_to(section.name, [change if section.name == "asked" else host])
        with scratch.connect() as session, blaming(map, section):
            session.execute(creating)
            for statement in session.filling(table, types, rows):
                session.execute(*statement)
            for text in section.statements:
                session.execute(text) if section.name in VERBS[:2] else session.texts(text)
