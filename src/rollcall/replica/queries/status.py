"""The state of the rebuild, and of each host."""

from collections import Counter
from collections.abc import Iterable, Iterator
from itertools import chain, compress, islice
from operator import attrgetter, not_

from rollcall.model.machine import AGENT_VERSION
from rollcall.model.made_up import attribute
from rollcall.model.signed import Generation, contents
from rollcall.model.tables import COLUMNS, Row, unpack_attributes
from rollcall.model.views import HostView, Phase, ReplicaView, Status
from rollcall.replica.decide.planner import is_covered, is_settled
from rollcall.replica.facts.fleet import versions
from rollcall.replica.facts.fleet.state import TRACES
from rollcall.replica.facts.fleet.topology import unsure_of
from rollcall.replica.queries import handback
from rollcall.replica.queries.scopes import Scopes
from rollcall.replica.rules.cover.controllers import free_controllers
from rollcall.replica.rules.cover.roll import NEVER, host_status, is_fenced
from rollcall.replica.rules.grants import checks, room
from rollcall.replica.rules.verdicts import foreign, verdicts
from rollcall.replica.rules.world import World

HOSTS_PER_SLICE = 10_000
MOST_DESCRIBED = 3000  # Hosts that `host_view` describes in one step.


def lacking(world: World, host: str) -> list[str]:
    """The kinds of thing that a new run of its kernel lacked, and that have not turned up."""
    if not (records := world.state.map.displaced.get(host)):
        return []
    tables = set(world.topology.displaced_tables(host))
    for table, name in (thing for record in records for thing in record.travellers):
        if not world.claims.current(table, (name,)) and (name,) in world.troubles_of(table, (name,)).found[table]:
            tables.add(table)
    nouns = {"vms": "VMs", "ports": "ports", "volumes": "volumes", "ips": "bindings", TRACES: "bindings or exports"}
    return [noun for table, noun in nouns.items() if table in tables]


def why_unsure(row: Row) -> str:
    """Of a host or a VM."""
    why = unpack_attributes(row[-1]).get("unsure_why", "")[:500].rstrip(".")
    return f"may have more {', '.join(unsure_of(row))} than are reported" + f": {why}" * bool(why)


def why_waiting(gap_s: float) -> str:
    return f"waits for VMs that may have left unseen, until it has watched for {gap_s:g} s (its source's `gap_s`)"


def _rereading(world: World) -> list[str]:
    counts = world.topology.rereading
    return sorted({host for count in counts.by_owner for host in counts[count] if world.topology.answers(host)})


def _waits(world: World) -> list[str]:
    moves, sources = world.state.moves, world.state.fleet.sources
    agents = filter(None, map(world.topology.agent, world.topology.unsure))
    holders = (sources[each.source] for own in moves.holds.values() for each in own)
    gaps_s = {
        "Agents that wait for VMs which may have left unseen": [
            source.holding.gap_s for source in agents if source.holding.is_unsure and source.reachable
        ],
        "Attested or retired hosts that a VM may just have left": [wait.gap_s for wait in moves.waits.values()],
        "Departures that are held": [each.holding.gap_s for each in holders if each.reachable],
    }
    return [f"{what}: {len(own):,}, for at most {max(own):g} s (`gap_s`)." for what, own in gaps_s.items() if own]


def _can_be_fenced(world: World) -> bool:
    return bool(world.state.epoch.signed) and not free_controllers(world)


def host_view(world: World, name: str) -> HostView:
    return _host_view(world, name, _can_be_fenced(world))


def _host_view(world: World, name: str, can_be_fenced: bool) -> HostView:
    known, sources = world.topology.hosts.get(name), world.topology.sources.get(name, [])
    if not known:
        rows = [*(claim.row for claim in world.claims.find("hosts", (name,))[::-1]), *world.state.map.listed(name)]
        kind, rack = next((row.kind for row in rows if row.kind), ""), next((row.rack for row in rows if row.rack), "")
        return HostView(host=name, kind=kind, rack=rack, status="retired", fenced=False)
    view = HostView(
        host=name,
        kind=known.kind,
        rack=known.rack,
        status=host_status(sources),
        fenced=can_be_fenced and is_fenced(sources),
        attested=name in world.state.operator.attested,
        version=attribute(known.row, AGENT_VERSION) if known.reported else "",
    )
    if view.status == "silent" and world.state.operator.attested.get(name) is False:
        view.attested, view.detail = (
            False,
            "silent, and was or may have been heard from since it was attested, so that no longer counts",
        )
    for source in sources:
        view.vms += world.state.map.usage.get(source.id, (0,))[0]
        view.free_vcpus, view.free_ram_mb = room.free(world, source)
        if source.lapse and not source.lapse.past:
            view.detail = source.lapse.why
        elif source.overdue and source.stage == "lapsed":
            view.detail = (
                "its agent does not finish a roll call: a scan or its disk may hang, or events keep being lost"
            )
        elif source.reachable and source.unfit:
            view.detail = f"takes no commands: {source.unfit}"
        elif source.legacy:
            view.detail = f"{', '.join(source.legacy)} could still act"
        elif source.reachable and world.state.epoch.signed and not source.obeys:
            view.detail = "takes no commands until the epoch is renewed"
    if len(sources) > 1 and (silent := sum(source.stage == "silent" for source in sources)):
        view.detail = f"{len(sources)} machines have reported under this name, with no answer now from {silent}"
    if world.topology.answers(name) and (words := " and ".join(lacking(world, name))):
        view.detail = f"it came back without some {words}, which another machine of this name may still have"
    if name in world.topology.unsure and world.topology.answers(name):
        if unsure_of(known.row):
            view.detail = "; ".join(filter(None, (view.detail, why_unsure(known.row))))
        view.detail = view.detail or why_waiting(sources[0].holding.gap_s)
    if not sources:
        view.detail = f"never heard from; known from the {known.source}"
    if view.status == "silent" and (version := versions.of_turned_away(world.state, name)):
        view.detail = f"its agent runs, but is turned away since it is of {version}"
    if not world.topology.answers(name) and (doubt := world.cover.misplacement(name)):
        view.detail = f"{view.detail or view.status}; {doubt}"
    elif known.kind == "hypervisor" and known.rack and (rivals := world.cover.rival_racks(name)):
        view.detail = "; ".join(filter(None, (view.detail, checks.describe_dispute(known.rack, rivals))))
    return view


def hosts(world: World) -> list[HostView]:
    return in_order(list(chain.from_iterable(hosts_in_slices(world))))


def hosts_in_slices(world: World) -> Iterator[list[HostView]]:
    """As they stand now, however late the slices are taken. Most come from a copy of the roll's columns."""
    state, roll = world.state, world.cover.roll()
    special, fenced = (
        {*state.operator.attested, *world.reserved.hosts, *world.cover.disputed(), *state.map.displaced},
        _can_be_fenced(world),
    )
    special.update(state.fleet.sources[source].host for source in room.sizeless(world))
    others = special.union(compress(roll.names, map(not_, roll.plain)), state.map.retired)
    described = [
        _host_view(world, name, fenced) for name in others if name in world.topology.hosts or name in state.map.retired
    ]
    columns = zip(roll.names[:], roll.racks[:], roll.each_status(), roll.plain[:], strict=True)

    def take() -> list[HostView]:
        return [
            HostView(
                host=name, kind=p[0], rack=rack, status=status, fenced=fenced,
                vms=p[1], free_vcpus=p[2], free_ram_mb=p[3], version=attribute(p[4], AGENT_VERSION),
            )
            for name, rack, status, p in islice(columns, HOSTS_PER_SLICE)
            if p and name not in special
        ]  # fmt: skip

    return chain([described], (take() for _ in range(0, len(roll.names), HOSTS_PER_SLICE)))


def in_order(views: list[HostView]) -> list[HostView]:
    return sorted(views, key=attrgetter("host"))


def hosts_are_quick(world: World) -> bool:
    """Whether `hosts` is short enough for one step."""
    special = len(world.cover.disputed()) + len(world.state.map.displaced)
    return world.cover.roll().plain.count(None) + special <= MOST_DESCRIBED


def count_states(states: Iterable[str]) -> dict[str, int]:
    return {"blocked": 0, "open": 0, "complete": 0} | Counter(states)


def _phase(world: World) -> Phase:
    state = world.state
    if state.history.rolled_back or not state.epoch.ordered:
        return "rolled-back" if state.history.rolled_back else "empty"
    if state.stands_by:
        return "standby"
    if state.handback.closed:
        return "handing-back"
    return "observing" if not state.epoch.signed else "settled" if is_settled(world) else "rebuilding"


def needs_roster(world: World) -> bool:
    """Whether waiting will not account for every rack. While reports are coming in, cables may yet turn up."""
    state = world.state
    if state.history.list_in_doubt:
        return not (state.history.suspension and world.cover.awaits_reports()) and not world.cover.hosts_whole()
    if state.operator.roster or not state.map.backup_hosts:
        return not state.operator.roster
    return (state.epoch.has_settled or not world.cover.awaits_reports()) and bool(world.cover.unlisted_racks())


def _awaiting_renewal(world: World) -> int:
    state = world.state
    return len(world.cover.roll().unsigned) if state.reports_count and not state.handback.release else 0


def _notices(world: World, counts: dict[str, int]) -> list[str]:
    state, notices = world.state, []
    if state.history.rolled_back:
        notices.append(
            f"Provisioning has stopped: {verdicts.why_not_counting(world)}. If a newer copy of the store exists, use "
            "that. Otherwise run `rollcall epoch advance`: what the agents run is collected again, and decisions "
            "made since this copy are lost."
        )
    elif counts.get("declined"):
        notices.append(
            f"{counts['declined']} agents refuse this store (see `rollcall hosts`). If no newer store exists, run "
            "`rollcall epoch advance`."
        )
    if state.epoch.signed and state.backup.missing:
        notices.append(f"{len(state.backup.missing)} parts of the backup are to come. If it stopped, run it again.")
    if turned_away := versions.turned_away(state):
        notices.append(
            f"{len(turned_away)} hosts are not heard, because their agents are of another version "
            f"({', '.join(turned_away[:5])}). Run a new bundle on each: `rollcall enroll bundle`."
        )
    if state.handback.release:  # The rest would ask to hold what is being released.
        return notices
    if state.reports_count and needs_roster(world):
        notices.append(
            "Nothing proves the list of hosts whole. Check `rollcall hosts`, then run `rollcall roster confirm`."
        )
    if count := _awaiting_renewal(world):
        notices.append(
            f"{count} hosts take no commands and no new VM, because they were booted, enrolled or restored "
            "since the generation was signed. Unless this store was replaced, run `rollcall epoch renew`."
        )
    if state.epoch.signed and (controllers := free_controllers(world)):
        notices.append(
            f"No host is fenced, because neutron's server on {', '.join(controllers[:5])} could still change every "
            "network through OVN. Start an agent there and run `rollcall plan hold`, or retire a host that is gone."
        )
    if state.reports_count and world.cover.progress().unfenced:
        unfenced = world.cover.everyone().unfenced
        notices.append(
            f"{len(unfenced)} hosts are not fenced, because old management daemons could still act there "
            f"({', '.join(unfenced[:5])}). Run `rollcall plan hold`."
        )
    return notices


def replica_notices(replica: ReplicaView) -> list[str]:
    facts = [f"Replica {number} does not answer." for number in replica.silent]
    facts += [
        f"Replica {number} is rejoining, or cannot write, or its store cannot answer yet." for number in replica.unready
    ]
    if not facts:
        return []
    margin = f"{replica.can_fail} more can fail." if replica.can_fail else "No more can fail: the store would stop."
    return [" ".join([*facts, margin, "Run `rollcall doctor`."])]


def status(world: World, replica: ReplicaView, stale: bool, scopes: dict[str, int], exact: bool = True) -> Status:
    """Unless `exact`, conflicts and moves are counted as far as their keys have been judged."""
    state, everyone = world.state, world.cover.progress()
    counts = dict(world.cover.statuses())
    counts |= {"expected": len(world.topology.hosts), "fenced": counts.get("fenced", 0) * _can_be_fenced(world)}
    roots, misfit = (world.troubles if exact else world.troubles_so_far).roots, foreign.once_reported(world)
    return Status(
        replica=replica,
        stale=stale,
        index=state.index,
        store=state.store,
        era=state.history.era,
        phase=_phase(world),
        settled=is_settled(world),
        generation=state.epoch.generation,
        generation_signed_at=contents(state.epoch.signed, Generation).signed_at if state.epoch.signed else 0,
        highest_generation=state.epoch.highest_generation,
        backup=state.backup.id,
        backup_parts=state.backup.parts,
        backup_missing=sorted(state.backup.missing),
        backup_taken_at=state.backup.taken_at,
        next_backup=state.backup.next.id if state.backup.next else "",
        next_backup_lacks=state.backup.next.lacks if state.backup.next else [],
        next_backup_missing=state.backup.next.missing if state.backup.next else [],
        sample=state.standby.samples[-1] if state.stands_by and state.standby.samples else None,
        trial=state.standby.trial,
        hosts=counts,
        rows={table: world.claims.count(table) for table in COLUMNS},
        scopes=scopes,
        cloud=Scopes(world, hasty=not exact, brief=True).get("cloud").state,
        conflicts=roots["conflict"],
        conflicts_behind=not exact,
        moving=roots["moving"] + roots["half-moving"] * verdicts.halves_count(world),
        provisioning=len(state.requests.jobs),
        gateways=len(state.fleet.gateways),
        round=state.fleet.round,
        answered=state.fleet.round if everyone.round == NEVER else everyone.round,
        changed_index=state.fleet.changed_index,
        returning=is_settled(world) and not is_covered(world),
        hosts_whole=world.cover.hosts_whole(),
        backup_foreign=misfit,
        waits=_waits(world),
        handback=handback.stage(world) if state.handback.closed else "done" * state.awaits_a_backup,
        awaiting_renewal=_awaiting_renewal(world),
        rereading=_rereading(world),
        handed_back_at=state.operator.handed_back_at,
        needs_roster=_phase(world) not in ("empty", "rolled-back", "standby") and not misfit and needs_roster(world),
        notices=["The backup seems to be of another cloud. See `rollcall queue`."] * bool(misfit)
        + ["Conflicts are still being counted. Ask again in a few seconds."] * (not exact and is_settled(world))
        + handback.notices(world)
        + _notices(world, counts),
    )
