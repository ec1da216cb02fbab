"""Which volume a backup leads to which image. A machine shows the image, but never whose data is in it."""

from collections.abc import Iterator
from typing import NamedTuple

import numpy as np

from rollcall.model.made_up import attribute
from rollcall.model.tables import COLUMNS, Row
from rollcall.replica.facts.backup.joins import paths_of
from rollcall.replica.rules.world import World


class Images(NamedTuple):
    places: dict[str, set[str]]  # By volume, the paths and the `backend_id` that its rows give.
    joined: list[tuple[str, str]]  # Each volume with a node's id for it, while that node lists it.


def on_record(world: World) -> Images:
    listed, places = world.backup.columns, dict[str, set[str]]()
    texts, numbers = listed.values("volumes", len(COLUMNS["volumes"]))
    has_place = np.array([bool(_places((text,))) for text in texts], np.bool_)[numbers]
    for row in listed.rows("volumes", np.flatnonzero(has_place)):
        places.setdefault(row[0], set()).update(_places(row))
    pairs = world.state.backup.stored_as
    return Images(places, [pair for pair in pairs if world.claims.current("volumes", pair[1:])])


def mixed_up(copy: World, before: Images) -> Iterator[tuple[str, str]]:
    """Yields each volume that the copy's backup parts from its image or leads to another volume's, and why."""
    for volume, image in sorted(before.joined):
        if image not in copy.claims.names.all(volume):
            yield volume, f"the store has its data in {image}, and the database does not lead to that"
    owners = {place: volume for volume, places in sorted(before.places.items()) for place in places}
    for volume, places in sorted(on_record(copy).places.items()):
        for place in sorted(places - before.places.get(volume, places)):
            if place in owners:
                yield volume, f"the database has it at {place}, where the store has volume {owners[place]}"


def _places(row: Row) -> list[str]:
    return list(filter(None, (*paths_of(row), attribute(row, "backend_id"))))
