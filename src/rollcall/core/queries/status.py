"""The state of the rebuild, and of each host."""

from collections import Counter
from collections.abc import Iterable

from rollcall.core.ledger import proofs, verdicts
from rollcall.core.ledger.cover import NEVER, host_status, is_fenced
from rollcall.core.ledger.world import World
from rollcall.core.queries.scopes import Scopes
from rollcall.core.store.planner import is_settled
from rollcall.model.signed import Generation, contents
from rollcall.model.tables import COLUMNS
from rollcall.model.views import HostView, Phase, ReplicaView, Status


def host_view(world: World, name: str) -> HostView:
    known, sources = world.topology.hosts.get(name), world.topology.sources.get(name, [])
    if not known:
        return HostView(host=name, kind="", rack="", status="retired", fenced=False)
    view = HostView(
        host=name,
        kind=known.kind,
        rack=known.rack,
        status=host_status(sources),
        fenced=bool(world.state.signed) and is_fenced(sources),
        attested=name in world.state.attested,
    )
    for source in sources:
        view.vms += world.state.map.usage.get(source.id, (0,))[0]
        view.free_vcpus, view.free_ram_mb = proofs.room(world, source)
        if source.trouble and not source.sees_again:
            view.detail = source.trouble
        elif source.legacy:
            view.detail = f"{', '.join(source.legacy)} could still act"
        elif source.reachable and world.state.signed and not source.obeys:
            view.detail = "takes no commands until the epoch is renewed"
    if not sources:
        view.detail = f"never heard from; known from the {known.source}"
    if not world.topology.answers(name) and (doubt := world.cover.misplacement(name)):
        view.detail = f"{view.detail or view.status}; {doubt}"
    return view


def hosts(world: World) -> list[HostView]:
    return [host_view(world, name) for name in sorted({*world.topology.hosts, *world.state.map.retired})]


def scope_counts(world: World) -> dict[str, int]:
    return count_states(view.state for view in Scopes(world).all())


def count_states(states: Iterable[str]) -> dict[str, int]:
    return {"blocked": 0, "open": 0, "complete": 0} | Counter(states)


def _phase(world: World) -> Phase:
    state = world.state
    if state.rolled_back or not state.ordered:
        return "rolled-back" if state.rolled_back else "empty"
    return "observing" if not state.signed else "settled" if is_settled(world) else "rebuilding"


def _notices(world: World, counts: dict[str, int]) -> list[str]:
    state, notices = world.state, []
    if state.rolled_back:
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
    if state.ordered and state.first_rules:
        notices.append("Not every replica has run version 0.3.0 yet. Until all have, the earlier version's rules hold.")
    if state.signed and state.unsaved_parts:
        notices.append(f"{len(state.unsaved_parts)} parts of the backup are to come. If it stopped, run it again.")
    if state.counting and not state.roster and not state.map.backup_hosts:
        notices.append("Nothing lists the hosts. Check `rollcall hosts`, then run `rollcall roster confirm`.")
    if unfenced := world.cover.everyone().unfenced:
        notices.append(
            f"{len(unfenced)} hosts are not fenced, because old management daemons could still act there "
            f"({', '.join(unfenced[:5])}). Run `rollcall plan hold`."
        )
    return notices


def status(world: World, replica: ReplicaView, stale: bool, scopes: dict[str, int]) -> Status:
    state, everyone = world.state, world.cover.everyone()
    counts = dict(world.cover.statuses())
    counts |= {"expected": len(world.topology.hosts), "fenced": counts.get("fenced", 0) if state.signed else 0}
    roots = world.troubles.roots
    return Status(
        replica=replica,
        stale=stale,
        index=state.index,
        store=state.store,
        phase=_phase(world),
        settled=is_settled(world),
        generation=state.generation,
        generation_signed_at=contents(state.signed, Generation).signed_at if state.signed else 0,
        highest_generation=state.highest_generation,
        backup=state.backup,
        backup_parts=state.backup_parts,
        backup_missing=sorted(state.unsaved_parts),
        hosts=counts,
        rows={table: world.claims.count(table) for table in COLUMNS},
        scopes=scopes,
        cloud=Scopes(world).get("cloud").state,
        conflicts=roots["conflict"],
        moving=roots["moving"] + roots["half-moving"] * verdicts.halves_count(world),
        provisioning=len(state.jobs),
        gateways=len(state.gateways),
        round=state.round,
        answered=state.round if everyone.round == NEVER else everyone.round,
        changed_index=state.changed_index,
        notices=_notices(world, counts),
    )
