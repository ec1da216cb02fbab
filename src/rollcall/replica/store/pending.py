"""What open provisions and reservations hold. No report may name it, and yet an export must not show it as free."""

import numpy as np

from rollcall.model.tables import COLUMNS, KEY_WIDTH, Key
from rollcall.model.views import ScopeView
from rollcall.replica.columns.hashing import hash_keys
from rollcall.replica.facts.requests.state import Reservation
from rollcall.replica.facts.rows.chains import within
from rollcall.replica.queries import census, reservations
from rollcall.replica.queries.scopes import Scopes
from rollcall.replica.rules.grants.reservations import port_with
from rollcall.replica.rules.verdicts import verdicts
from rollcall.replica.rules.world import World


def _unshown(world: World, table: str) -> dict[Key, dict[str, str]]:
    """Each with its state. A reservation is sure to hold what no report has."""
    found = {}
    for key in reservations.promised(world, table):
        verdict, held = verdicts.judge(world, table, key), reservations.holding(world, table, key)
        if port := _unseen_port(world, key, verdict, held) if table == "ips" else "":
            found[key] = {"state": "reserved", "source": f"reservation:{held[0].request.request}", "port": port}
            found[key] |= {"state": "unknown", "reason": verdict.reason} if verdict.state == "unknown" else {}
        elif held and verdict.state == "absent":
            found[key] = {"state": "reserved", "source": f"reservation:{held[0].request.request}"}
        elif verdict.state == "absent" or not verdict.row:
            found[key] = {"state": "unknown", "reason": "unconfirmed"}
    return found


def _unseen_port(world: World, key: Key, verdict: verdicts.Verdict, held: list[Reservation]) -> str:
    """For an address that nothing else ties to its card. With no port, the next rebuild could release it."""
    if any(each.row.port and not each.ending for each in verdict.shown) or verdict.state == "live":
        return ""
    return next(filter(None, (port_with(world, each, key[0], key[1]) for each in held)), "")


def _unknown(world: World, table: str) -> list[Key]:
    return [key for key, fields in _unshown(world, table).items() if fields["state"] == "unknown"]


def scopes(world: World) -> list[ScopeView]:
    """Those in which `take_over` puts an unknown row are not complete."""
    held, hosts = set[str](), world.topology.hosts
    for name, _ in _unknown(world, "ips"):
        subnet = world.topology.subnet(name)
        overlapping = [each.name for each in world.spaces.possible_neighbours(subnet)] if subnet else []
        held |= {"cloud", *(f"subnet:{each}" for each in (name, *overlapping))}
    for volume, _ in _unknown(world, "attachments"):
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
    rest, table = found.rest, found.rest.table
    rows = {key: dict(zip(COLUMNS[table], key, strict=False)) | own for key, own in _unshown(world, table).items()}
    if rows:
        found.rest = rest.only(~within(rest.hashes(world, range(KEY_WIDTH[table])), np.unique(hash_keys(list(rows)))))
    return list(rows.values())
