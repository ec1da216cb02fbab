"""What the backup holds for VMs that no agent will see: shelved ones, and those of a host that was skipped.

No roll call can show that such a VM has let go of anything. If it is reported after all, its own rows say what it has.
"""

from collections.abc import Sequence
from weakref import WeakKeyDictionary

import numpy as np

from rollcall.model.tables import COLUMNS, Key, Row
from rollcall.replica.columns.tables import Columns
from rollcall.replica.facts.fleet import ranges
from rollcall.replica.rules.world import World

_held_addresses = WeakKeyDictionary[Columns, list[Row]]()  # A backup's columns never change.


def holder(world: World, listed: Sequence[Row]) -> str:
    """A VM for which one of these rows of the backup is held."""
    vms = (vm for row in listed for vm in ranges.listed(row, "held_for"))
    return next((vm for vm in vms if not world.claims.current("vms", (vm,))), "")


def held_rows(world: World) -> list[Row]:
    if (backup := world.backup.columns) not in _held_addresses:
        texts, places = backup.values("ips", len(COLUMNS["ips"]))
        marked = np.array(["held_for" in text for text in texts], np.bool_)[places]
        _held_addresses[backup] = backup.rows("ips", np.flatnonzero(marked))
    return _held_addresses[backup]


def addresses(world: World) -> list[Key]:
    return [row[:2] for row in held_rows(world) if holder(world, [row])]
