"""Volumes with two ids. Storage knows one by its `backend_id` or its path, and only the backup says so."""

from collections.abc import Iterable

import numpy as np

from rollcall.model.tables import COLUMNS, Key, unpack_attributes
from rollcall.replica.columns.hashing import hash_text
from rollcall.replica.columns.tables import Columns

BY_VOLUME = ("volumes", "attachments", "exports")


def backend_ids(backup: Columns) -> list[tuple[str, str]]:
    """Returns each volume of the backup that has a `backend_id`, with that id."""
    texts, places = backup.values("volumes", len(COLUMNS["volumes"]))
    rows = np.flatnonzero(np.array(["backend_id" in text for text in texts], np.bool_)[places])
    pairs = ((row[0], unpack_attributes(row[-1]).get("backend_id", "")) for row in backup.rows("volumes", rows))
    return [(volume, stored) for volume, stored in pairs if stored not in ("", volume)]


class VolumeNames:
    def __init__(self, pairs: Iterable[tuple[str, str]] = ()) -> None:
        """Volumes that share an id are one, since nothing tells which of them an image belongs to."""
        self.groups: dict[str, tuple[str, ...]] = {}  # By each id. The first is the one that the ledger goes by.
        self.hashes: set[int] = set()
        for pair in sorted(pairs):
            self.add(pair)

    def add(self, pair: tuple[str, str]) -> tuple[str, ...]:
        """Makes these two ids one volume's, and returns all of its ids."""
        group = tuple(dict.fromkeys(name for each in pair for name in self.all(each)))
        self.groups |= dict.fromkeys(group, group)
        self.hashes.update(map(hash_text, pair))
        return group

    def all(self, volume: str) -> tuple[str, ...]:
        return self.groups.get(volume, (volume,))

    def own(self, table: str, key: Key) -> Key:
        """Returns the one key under which a row with this key is judged."""
        return (self.groups[key[0]][0], *key[1:]) if key[0] in self.groups and table in BY_VOLUME else key
