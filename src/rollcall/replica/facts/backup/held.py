"""The backup's addresses that say for which VM they are held."""

from weakref import WeakKeyDictionary

import numpy as np

from rollcall.model.tables import COLUMNS, Row
from rollcall.replica.columns.tables import Columns

_found = WeakKeyDictionary[Columns, list[Row]]()  # A backup's columns never change.


def held_rows(backup: Columns) -> list[Row]:
    if backup not in _found:
        texts, places = backup.values("ips", len(COLUMNS["ips"]))
        marked = np.array(["held_for" in text for text in texts], np.bool_)[places]
        _found[backup] = backup.rows("ips", np.flatnonzero(marked))
    return _found[backup]
