"""Records the moments at which a roll call has proved things absent, so that a later silence does not undo them."""

from rollcall.replica.facts.proofs import Proofs
from rollcall.replica.facts.rows.reported import JUDGED
from rollcall.replica.facts.switches import Switch
from rollcall.replica.rules.cover.absences import HOLDERS, anywhere, proof_now
from rollcall.replica.rules.world import World

SUBNETS_PER_ENTRY = 200  # About 2 ms, which a provision pays at each of its steps.


def remember(world: World) -> None:
    """Saves the proofs of absence that this entry has completed.

    Call it after each entry. It looks for the fleet's proofs whenever a read could first show one, and for those of
    subnets once all who can have answered a new call, and after a decision.

    What it waits for does not depend on how far keys are judged, so every replica looks at the same entries.
    """
    state = world.state
    if state.index in (state.evidence.lost, state.evidence.given_up):
        old, is_kept = world.proofs, state.index != state.evidence.lost and world.since(Switch.REPORTS_KEEP_PROOFS)
        last = Proofs(old.tables, old.subnets) if old.tables or old.subnets else old.handed_back
        world.proofs = Proofs(handed_back=last if is_kept else None)
    decided = state.audit.decisions[-1].index if state.audit.decisions else 0
    news = _has_answers(world) or (decided == state.index and (state.epoch.has_settled or not state.granting))
    if state.reports_count and state.fleet.round and news:
        _prove_tables(world)
    if not _may_prove(world):
        return
    everyone = world.cover.progress()
    occasion = (everyone.round, everyone.unfenced, decided)
    if occasion != world.proofs.sought:
        # Subnets are many, and a roll call that follows no departure or return proves nothing new of them.
        moved = max(state.fleet.removed_index, state.fleet.round_wanted, decided) >= world.proofs.sought[0]
        world.proofs.sought = occasion
        _prove_tables(world)
        if world.proofs.of("ips").index == state.index:  # That is newer than any subnet's own.
            world.proofs.subnets, world.proofs.subnets_due = {}, (0, 0)
        elif moved:
            world.proofs.subnets_due = world.proofs.subnets_due[0], len(world.topology.subnet_names())
    if world.proofs.subnets_due[1]:
        _prove_some_subnets(world)


def _has_answers(world: World) -> bool:
    return world.answered_at == world.state.index


def is_due(world: World) -> bool:
    """Returns whether `remember` has work left that waits only for another entry."""
    return bool(world.proofs.subnets_due[1]) and _may_prove(world)


def _may_prove(world: World) -> bool:
    state = world.state
    return state.epoch.has_settled and state.reports_count and world.cover.progress().answered()


def _prove_tables(world: World) -> None:
    roll = world.cover.roll()
    for table in JUDGED:
        if not all(map(roll.has_answered, HOLDERS[table])):  # A quick no, which lists no host.
            continue
        windows = anywhere(world, table)
        if windows.whole() and (not windows.unfenced or table in ("ips", "volumes")):
            world.proofs.tables[table] = proof_now(world, windows)


def _prove_some_subnets(world: World) -> None:
    names = world.topology.subnet_names()
    first, left = world.proofs.subnets_due
    some = names[first : first + min(left, SUBNETS_PER_ENTRY)]
    for subnet in filter(None, map(world.topology.subnet, some)):
        if (windows := world.cover.reach(subnet)).whole():
            world.proofs.subnets[subnet.name] = proof_now(world, windows)
    world.proofs.subnets_due = ((first + len(some)) % len(names) if some else 0), (left - len(some) if names else 0)
