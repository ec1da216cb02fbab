"""What provisions with no outcome yet hold. No report may name it, and yet an export must not show it as free."""

import numpy as np

from rollcall.model.tables import COLUMNS, KEY_WIDTH, Key
from rollcall.replica.ledger import verdicts
from rollcall.replica.ledger.chains import within
from rollcall.replica.ledger.hashing import hash_keys
from rollcall.replica.ledger.world import World
from rollcall.replica.queries import census


def _keys(world: World, table: str) -> list[Key]:
    if table == "attachments":
        wanted = (request for requests in world.reserved.hosts.values() for request in requests.values())
        return sorted({world.claims.names.own(table, (each.volume, each.vm)) for each in wanted if each.volume})
    return sorted(world.reserved.addresses) if table == "ips" else []


def take_over(world: World, found: census.Survey) -> list[dict[str, str]]:
    """A row for each that the survey lacks or calls absent. The absent ones are removed from it."""
    rest, rows = found.rest, {}
    for key in _keys(world, table := rest.table):
        verdict = verdicts.judge(world, table, key)
        if verdict.state == "absent" or not verdict.row:
            rows[key] = dict(zip(COLUMNS[table], key, strict=False)) | {"state": "unknown", "reason": "unconfirmed"}
    if rows:
        found.rest = rest.only(~within(rest.hashes(world, range(KEY_WIDTH[table])), np.unique(hash_keys(list(rows)))))
    return list(rows.values())
