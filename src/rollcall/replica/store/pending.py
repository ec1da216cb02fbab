"""What provisions with no outcome yet hold. No report may name it, and yet an export must not show it as free."""

import numpy as np

from rollcall.model.tables import COLUMNS, KEY_WIDTH, Key
from rollcall.model.views import ScopeView
from rollcall.replica.columns.hashing import hash_keys
from rollcall.replica.facts.rows.chains import within
from rollcall.replica.queries import census
from rollcall.replica.queries.scopes import Scopes
from rollcall.replica.rules.verdicts import verdicts
from rollcall.replica.rules.world import World


def _keys(world: World, table: str) -> list[Key]:
    if table == "attachments":
        wanted = (request for requests in world.reserved.hosts.values() for request in requests.values())
        return sorted({world.claims.names.own(table, (each.volume, each.vm)) for each in wanted if each.volume})
    return sorted(world.reserved.addresses) if table == "ips" else []


def _unshown(world: World, table: str) -> list[Key]:
    judged = ((key, verdicts.judge(world, table, key)) for key in _keys(world, table))
    return [key for key, verdict in judged if verdict.state == "absent" or not verdict.row]


def scopes(world: World) -> list[ScopeView]:
    """Those in which `take_over` puts an unknown row are not complete."""
    held, hosts = set[str](), world.topology.hosts
    for name, _ in _unshown(world, "ips"):
        subnet = world.topology.subnet(name)
        overlapping = [each.name for each in world.spaces.possible_neighbours(subnet)] if subnet else []
        held |= {"cloud", *(f"subnet:{each}" for each in (name, *overlapping))}
    for volume, _ in _unshown(world, "attachments"):
        held |= {"cloud", *(f"storage:{each.source.host}" for each in world.claims.current("volumes", (volume,)))}
    held |= {
        f"rack:{hosts[host].rack}" for host, jobs in world.reserved.hosts.items() if held and jobs and host in hosts
    }
    return [
        _reopened(view) if view.scope in held and view.state == "complete" else view for view in Scopes(world).all()
    ]


def _reopened(view: ScopeView) -> ScopeView:
    """A complete scope gives a reason only if it takes no provisions."""
    because = view.because or "a provision in it has no outcome yet"
    return ScopeView(scope=view.scope, state="blocked" if view.because else "open", because=because)


def take_over(world: World, found: census.Survey) -> list[dict[str, str]]:
    """A row for each that the survey lacks or calls absent. The absent ones are removed from it."""
    rest, table, unknown = found.rest, found.rest.table, {"state": "unknown", "reason": "unconfirmed"}
    rows = {key: dict(zip(COLUMNS[table], key, strict=False)) | unknown for key in _unshown(world, table)}
    if rows:
        found.rest = rest.only(~within(rest.hashes(world, range(KEY_WIDTH[table])), np.unique(hash_keys(list(rows)))))
    return list(rows.values())
