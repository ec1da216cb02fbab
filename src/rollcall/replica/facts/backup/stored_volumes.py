"""Finds the backup's volumes among those that storage nodes list under ids of their own.

The backup ties a volume to its image by a path. The node's id then becomes a second name of that volume, as a
`backend_id` does, so that orders still carry the id that the node knows.
"""

import numpy as np

from rollcall.model.rows import VolumeRow
from rollcall.replica.columns.column import view
from rollcall.replica.columns.tables import Columns
from rollcall.replica.facts.facts import Facts
from rollcall.replica.facts.rows.reported import FORGOTTEN
from rollcall.replica.facts.switches import Switch


def follow(facts: Facts) -> None:
    """Joins the rows that have come since the last entry. To look at a row twice changes nothing."""
    backup, claims, joins = facts.state.backup, facts.claims, facts.joins
    if backup.missing or not facts.since(Switch.STORED_BY_PATH) or not facts.backup.columns.layout:
        return
    numbering, listed, first = facts.stored_seen
    first = first if numbering == claims.numbering and listed == backup.index else 0
    facts.stored_seen = claims.numbering, backup.index, claims.length("volumes")
    if first == claims.length("volumes") or not joins.has_paths:
        return
    rows = map(VolumeRow._make, claims.columns.rows("volumes", _unlisted(facts, facts.backup.columns, first)))
    found = {(volume, row.volume) for row in rows if len(ids := joins.stored(row)) == 1 for volume in ids}
    if new := sorted(pair for pair in found if pair[1] not in claims.names.all(pair[0])):
        backup.stored_as += new
        claims.join_volumes(new)
        facts.state.raise_barrier()


def _unlisted(facts: Facts, listed: Columns, first: int) -> np.ndarray:
    """Returns the rows of volumes, from `first` on, whose ids the backup lacks."""
    keys, status = view(facts.claims.columns.keys["volumes"])[first:], view(facts.claims.status["volumes"])[first:]
    return first + np.flatnonzero((listed.index["volumes"].newest(keys) < 0) & (status != FORGOTTEN))
