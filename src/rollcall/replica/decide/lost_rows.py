"""A registrar or storage node has rebooted, and lacks a binding or an export. It may have lost unreported ones too.

So its list proves nothing until every host that could use such a row has answered a later call. Whatever they use is
then known by name, and the doubt shrinks to what the list is known to lack. See journal/narrow-doubts.md.
"""

from rollcall.model.machine import FREEING
from rollcall.model.places import Place
from rollcall.model.tables import Key
from rollcall.replica.facts import effects, news
from rollcall.replica.facts.effects import Ruling
from rollcall.replica.facts.fleet.state import TRACES, Displaced
from rollcall.replica.facts.rows.claim import Claim, last_mention
from rollcall.replica.rules.cover.cover import Windows
from rollcall.replica.rules.moves import traces
from rollcall.replica.rules.world import World

_OF_USES = {"ips", "attachments"}  # The doubts that the users' own answers can end.


class LostRows:
    """Looks once for each step of a roll call and each decision, and lives for one term of leadership."""

    def __init__(self) -> None:
        self._looked_at = 0, 0, 0

    def narrow(self, world: World) -> Ruling | None:
        """Returns a ruling on one such doubt, if the answers allow any."""
        state = world.state
        if not (state.map.displaced and (state.reports_count or state.stands_by)):
            return None
        decided = state.audit.decisions[-1].index if state.audit.decisions else 0
        if (inputs := (state.fleet.round, world.cover.progress().round, decided)) == self._looked_at:
            return None
        for host, records in state.map.displaced.items():
            for record in records:
                if _has_rebooted(world, host, record) and _users_have_answered(world, host, record):
                    narrowed = effects.DoubtNarrowed(host, record.index, _still_in_doubt(world, record))
                    return Ruling([narrowed], hosts=news.presence(world, [host]), racks=None)
        self._looked_at = inputs
        return None


def _has_rebooted(world: World, host: str, record: Displaced) -> bool:
    """Returns whether the very same machine is back, without rows that the record can name."""
    if record.is_interim or not record.awaited or _OF_USES.isdisjoint(record.tables):
        return False
    source = world.topology.agent(host)
    if not (source and source.covered):
        return False
    return bool(Place.parse(record.place).is_same_machine(Place.parse(source.place)))


def _users_have_answered(world: World, host: str, record: Displaced) -> bool:
    cover, topology, users = world.cover, world.topology, list[Windows]()
    if "attachments" in record.tables:
        users.append(cover.anywhere("hypervisor", table="attachments"))
    if "ips" in record.tables:
        subnets = filter(None, map(topology.subnet, topology.subnet_names()))
        lacking = {key[0] for table, key in record.awaited if table == "ips"}
        users += (cover.reach(each) for each in subnets if each.registrar == host and each.name not in lacking)
        users += (cover.reach(topology.subnet(name)) for name in sorted(lacking))
    return all(
        each.answered(record.index) and not each.attested and all(_only_lacks_rows(world, h) for h in each.missing)
        for each in users
    )


def _only_lacks_rows(world: World, host: str) -> bool:
    """Returns whether the host counts as missing only for such a doubt. Two of them must not wait for each other."""
    topology = world.topology
    is_heard = topology.answers(host) and not (topology.unsure_guests[host] or host in topology.needs_witness)
    return is_heard and bool(topology.displaced_tables(host)) and not topology.told_doubts(host)


def _still_in_doubt(world: World, record: Displaced) -> list[str]:
    """Returns the doubts that stay: of a missing volume, and by name of a row whose use nobody saw end."""
    lacks_volumes = any(table == "volumes" and not world.claims.current(table, key) for table, key in record.awaited)
    lacks_traces = not all(_was_left_over(world, table, key) for table, key in record.awaited if table != "volumes")
    return ["volumes"] * lacks_volumes + [TRACES] * lacks_traces


def _was_left_over(world: World, table: str, key: Key) -> bool:
    """Returns whether the binding's port, or the export's attachment, was seen to end, and no VM may yet bring it.

    A row that may be newer than that end, or an export to another host, may await another VM."""
    claims = world.claims
    uses: list[Claim] = claims.find("ports", key[2:]) if table == "ips" else claims.find("attachments", key[:1])
    if not (uses and all(claim.ending for claim in uses)):
        return False
    last = max(uses, key=lambda claim: last_mention([claim]))
    if not (last.ending and last.ending.why in FREEING):
        return False
    if table == "exports" and world.topology.hosts_named(key[2]) != [last.source.host]:
        return False
    lost = [claim for claim in claims.find(table, key[: 2 if table == "ips" else 1]) if claim.row[:3] == key]
    if not lost or any(claims.provenance(table, claim).log_index > last.ending.after for claim in lost):
        return False
    vms = {claim.row.vm for claim in uses}
    vms |= traces.owners(world, key[2]) if table == "ips" else {r.vm for r in world.backup.find("attachments", key[:1])}
    return not any(traces.is_flying(world, vm) or traces.holders_to_ask(world, vm) for vm in vms - {""})
