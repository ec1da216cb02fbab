"""Filtered lists, and search."""

from contextlib import suppress

import numpy as np

from rollcall.core.ledger.columns import Columns
from rollcall.core.ledger.world import World
from rollcall.core.queries import census, readings
from rollcall.core.queries.scopes import Scopes
from rollcall.model.addresses import canonical_ip
from rollcall.model.errors import BadInput
from rollcall.model.requests import Filter, Ref
from rollcall.model.tables import COLUMNS, Key
from rollcall.model.views import Listing, Reading

MAX_FOUND = 100


def check(wanted: Filter) -> None:
    columns = COLUMNS.get(readings.TABLE.get(wanted.kind, f"{wanted.kind}s"), ())
    for name in ("host", "project", "subnet"):
        if getattr(wanted, name) and name not in columns:
            raise BadInput(f"A {wanted.kind} has no {name} to filter by.")
    states = ("blocked", "open", "complete") if wanted.kind == "scope" else sorted(set().union(*census.LABELS) - {""})
    if wanted.state and wanted.state not in states:
        raise BadInput(f"The state must be one of {', '.join(states)}.")


def listing(world: World, wanted: Filter) -> Listing:
    """`wanted.state` may also name a reason."""
    if wanted.kind not in readings.TABLE:
        return _list_few(world, wanted)
    table = readings.TABLE[wanted.kind]
    found = census.survey(world, table, census.standings(world))
    labels = [at for at, label in enumerate(census.LABELS) if not wanted.state or wanted.state in label]
    rows, rest = census.labelled(found.label, labels), census.labelled(found.rest.label, labels)
    for name in ("host", "project", "subnet"):
        if text := getattr(wanted, name):
            ours, listed = (_having(side.columns, table, name, text) for side in (world.claims, world.backup))
            claim, backup = found.rest.claim, found.rest.backup
            rows &= ours
            rest &= np.where(claim >= 0, census.at_rows(ours, claim), census.at_rows(listed, backup))
    total = int(np.count_nonzero(rows) + np.count_nonzero(rest))
    first = found.census(np.flatnonzero(rows)[: wanted.limit], rest)
    keys = sorted({first.key(world, entry) for entry in range(min(total, wanted.limit))})
    return Listing(total=total, readings=[readings.read(world, readings.ref_of(table, key)) for key in keys])


def _having(columns: Columns, table: str, column: str, text: str) -> census.Flags:
    found = np.zeros(len(columns.keys[table]), np.bool_)
    found[columns.scan(table, COLUMNS[table].index(column), text)] = True
    return found


def _list_few(world: World, wanted: Filter) -> Listing:
    if wanted.kind == "scope":
        scopes = [scope for scope in Scopes(world).all() if wanted.state in ("", scope.state)]
        found = [readings.scope_reading(world, scope) for scope in scopes]
    else:
        names = sorted(world.topology.hosts) if wanted.kind == "host" else world.topology.subnet_names()
        names = [name for name in names if (wanted.host or wanted.subnet) in ("", name)]
        found = [readings.read(world, Ref(kind=wanted.kind, id=name)) for name in names]
        found = [reading for reading in found if wanted.state in ("", reading.state, reading.reason)]
    return Listing(total=len(found), readings=found[: wanted.limit])


def search(world: World, text: str) -> list[Reading]:
    topology = world.topology
    candidates: list[tuple[str, Key]] = [(table, (text,)) for table in ("vms", "ports", "volumes")]
    with suppress(BadInput):
        ip = canonical_ip(text.strip())
        candidates += [("ips", (subnet, ip)) for subnet in {*topology.subnet_names(), *topology.map.claimers}]
    for columns in (world.claims.columns, world.backup.columns):
        candidates += [("vms", columns.row("vms", n)[:1]) for n in columns.scan("vms", 2, text)[:MAX_FOUND].tolist()]
    known = (name for name in candidates if world.claims.find(*name) or world.backup.find(*name))
    refs = [Ref(kind="host", id=text)] if text in topology.hosts else []
    refs += [Ref(kind="subnet", id=text)] if topology.subnet(text) else []
    kind, _, name = text.partition(":")
    if text == "cloud" or (kind in ("rack", "subnet", "storage") and name):
        refs.append(Ref(kind="scope", id=text))
    elif text and text in topology.racks:
        refs.append(Ref(kind="scope", id=f"rack:{text}"))
    refs += [readings.ref_of(*name) for name in sorted(set(known))]
    return [readings.read(world, ref) for ref in refs[:MAX_FOUND]]
