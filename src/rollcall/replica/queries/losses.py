"""What goes with hosts that are retired, or are about to be."""

from collections.abc import Collection
from typing import NamedTuple

import numpy as np

from rollcall.model.tables import row_fields
from rollcall.model.views import Losses
from rollcall.replica.columns.column import view
from rollcall.replica.columns.hashing import among, hash_text
from rollcall.replica.decide.operator.hosts import is_silent
from rollcall.replica.facts.backup import blanks
from rollcall.replica.facts.rows.chains import Flags
from rollcall.replica.facts.rows.reported import JUDGED
from rollcall.replica.queries import aftermath, census, readings
from rollcall.replica.rules.cover import absences
from rollcall.replica.rules.verdicts.whereabouts import HOST_COLUMN
from rollcall.replica.rules.world import World

MAX_LISTED = 10_000
_NOT_LIVE = tuple(label for label in range(len(census.LABELS)) if label != census.LIVE)
_GONE = (census.ABSENT, census.RESERVED, census.ONCE_PROVEN)  # What is unknown may yet turn up on another host.


class Written(NamedTuple):
    """Those who are written off."""

    hosts: list[str]
    sources: list[int]
    unheard: set[str]  # The hosts of which the backup is the last that is known.
    labels: tuple[int, ...]  # Those that what they held may have.


def _written(world: World, hosts: Collection[str], sources: list[int], labels: tuple[int, ...]) -> Written:
    reporters = (source for source in world.state.fleet.sources.values() if source.last_report) if hosts else ()
    heard = {source.host for source in reporters if not absences.predates_the_backup(world, source)}
    return Written(sorted(hosts), sources, set(hosts) - heard, labels)


def retired(world: World) -> Written:
    state = world.state
    return _written(
        world, state.map.retired, [source.id for source in state.fleet.sources.values() if source.retired], _GONE
    )


def to_be_retired(world: World, hosts: list[str]) -> Written:
    sources = (source for host in hosts for source in world.topology.sources.get(host, ()))
    return _written(world, hosts, [source.id for source in sources if is_silent(source)], _NOT_LIVE)


def _not_live(world: World, table: str, written: Written) -> census.Census:
    if not (written.hosts or written.sources):
        return census.Census(table, np.zeros(0, np.int64), np.zeros(0, np.int64), np.zeros(0, np.uint8))
    found = census.take(world, table, *written.labels)
    return found.only(held_by(world, found, written))


def held_by(world: World, found: census.Census, written: Written) -> Flags:
    """The entries that these hosts had to the last. An address goes with its port."""
    table, claims, held = found.table, world.claims, np.zeros(len(found.label), np.bool_)
    if not (written.hosts or written.sources):
        return held
    if table == "ips":
        held[among(found.hashes(world, 2), set(_not_live(world, "ports", written).hashes(world, 0).tolist()))] = True
        return held & np.isin(found.label, written.labels)
    held[among(found.hashes(world, HOST_COLUMN[table]), set(map(hash_text, written.unheard)))] = True
    at = np.flatnonzero(found.claim >= 0)
    at = at[np.isin(view(claims.source[table])[found.claim[at]], written.sources)]
    held[at] = [not row.ending or row.ending.why == "retired" for row in claims.at(table, found.claim[at].tolist())]
    return held & np.isin(found.label, written.labels)


def may_be_lost(world: World, written: Written) -> int:
    """Returns how many of their VMs are in no count of losses only because no roll call has shown them to be gone."""
    if census.UNCONFIRMED in written.labels:
        return 0
    return len(_not_live(world, "vms", written._replace(labels=(census.UNCONFIRMED,))).label)


def losses(world: World, written: Written, racks: Collection[str] = ()) -> Losses:
    found = {table: _not_live(world, table, written) for table in JUDGED}
    vms = found["vms"].only(np.arange(min(len(found["vms"].label), MAX_LISTED)))
    reported = world.claims.columns.rows("vms", vms.claim[vms.claim >= 0])
    rows = [blanks.completed("vms", row, next(iter(world.backup.find("vms", row[:1])), None)) for row in reported]
    rows += world.backup.columns.rows("vms", vms.backup[vms.claim < 0])
    listed = [row_fields("vms", row) for row in sorted(rows, key=lambda row: (row[3], row[2], row[0]))]
    return Losses(
        hosts=written.hosts,
        racks=[rack for rack in racks if set(written.hosts).issuperset(world.topology.racks.get(rack, ()))],
        unheard=len(written.unheard),
        counts={readings.KIND[table]: len(each.label) for table, each in found.items()},
        vms=[{name: fields[name] for name in ("vm", "name", "project", "host")} for fields in listed],
        may_be_lost=may_be_lost(world, written),
    )


def of_the_retired(world: World) -> Losses:
    with aftermath.with_the_incidents_proofs(world):
        return losses(world, retired(world))
