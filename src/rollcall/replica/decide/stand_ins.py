"""A machine that reports under a silent host's name takes nothing over. It is a source of its own, as a clone is.

So each keeps all that it last reported, and the host counts as silent, until only one is left. The operator retires
the other, unless it turns up under a name of its own once the first is back.
"""

from collections.abc import Iterator

from rollcall.model.places import Place
from rollcall.model.tables import row_key
from rollcall.replica.decide.operator import hosts
from rollcall.replica.facts.effects import Ruling
from rollcall.replica.facts.fleet.state import Source
from rollcall.replica.facts.rows.reported import JUDGED
from rollcall.replica.rules.world import World


def retire_renamed(world: World, since: int) -> Ruling | None:
    """Nothing was to be done at the index `since`."""
    for source in map(world.state.fleet.sources.__getitem__, world.state.map.stand_ins):
        peers = world.topology.sources.get(source.host, [])
        if peers[1:] == [source] and peers[0].reachable and not source.gateway:
            is_back = max(peers[0].round, _reported_at(peers[0])) > since
            if _is_renamed(world, source, 0 if is_back else since):
                hosts.retire_some(world, [source.host], ruling := Ruling())
                return ruling
    return None


def _reported_at(source: Source) -> int:
    return source.last_report.log_index if source.last_report else 0


def _is_renamed(world: World, source: Source, since: int) -> bool:
    """A newer host, in its very place, reports all that it had. Anywhere else those may be twins."""
    place, others = Place.parse(source.place), world.state.fleet.sources.values()
    return any(
        other.id > source.id
        and _reported_at(other) > since
        and world.topology.agent(other.host) is other
        and place.is_same_machine(Place.parse(other.place))
        and all(other.host in holders for holders in _other_holders(world, source))
        for other in others
    )


def _other_holders(world: World, source: Source) -> Iterator[set[str]]:
    """For each thing that it last reported, the other hosts that report it now."""
    claims = world.claims
    for table in (*JUDGED, "exports"):
        for number in claims.numbers_of(table, source):
            (own,) = claims.at(table, [int(number)])
            alike = claims.current(table, own.row[:1] if table == "exports" else row_key(table, own.row))
            same = (c for c in alike if c.role == own.role and (table != "exports" or c.row[2] == own.row[2]))
            yield {claim.source.host for claim in same} - {source.host}
