"""Records the moments at which a roll call has proved things absent, so that a later silence does not undo them."""

from rollcall.model.protocol.agent import Report
from rollcall.model.protocol.gateway import Answered, Batch, Said
from rollcall.replica.facts import entries
from rollcall.replica.facts.proofs import NO_PROOF
from rollcall.replica.facts.rows.reported import JUDGED
from rollcall.replica.rules.cover.absences import HOLDERS, anywhere, proof_now
from rollcall.replica.rules.world import World

SUBNETS_PER_ENTRY = 200  # About 2 ms, which a provision pays at each of its steps.


def remember(world: World, entry: entries.Entry | None) -> None:
    """Call after each entry. It looks for the fleet's proofs whenever a read could first show one, and for those of
    subnets once all who can have answered a new call, and after a decision.

    What it waits for does not depend on how far keys are judged, so every replica looks at the same entries.
    """
    state = world.state
    decided = state.audit.decisions[-1].index if state.audit.decisions else 0
    news = _has_answers(entry) or (decided == state.index and (state.epoch.has_settled or not state.granting))
    if state.reports_count and state.fleet.round and news:
        _prove_tables(world)
    if not _may_prove(world):
        return
    everyone = world.cover.progress()
    occasion = (everyone.round, everyone.unfenced, decided)
    if occasion != state.evidence.proofs_sought:
        # Subnets are many, and a roll call that follows no departure or return proves nothing new of them.
        moved = max(state.fleet.removed_index, state.fleet.round_wanted, decided) >= state.evidence.proofs_sought[0]
        state.evidence.proofs_sought = occasion
        _prove_tables(world)
        if state.evidence.proofs.get("ips", NO_PROOF).index == state.index:  # That is newer than any subnet's own.
            state.evidence.subnet_proofs, state.evidence.subnets_due = {}, (0, 0)
        elif moved:
            state.evidence.subnets_due = state.evidence.subnets_due[0], len(world.topology.subnet_names())
    if state.evidence.subnets_due[1]:
        _prove_some_subnets(world)


def _has_answers(entry: entries.Entry | None) -> bool:
    """To a roll call."""
    if not isinstance(entry, Batch):
        return False
    said = (item.message if isinstance(item, Said) else item for item in entry.items)
    return any(isinstance(each, Answered | Report) and each.round for each in said)


def is_due(world: World) -> bool:
    """Whether `remember` has work left that waits only for another entry."""
    return bool(world.state.evidence.subnets_due[1]) and _may_prove(world)


def _may_prove(world: World) -> bool:
    state = world.state
    return state.epoch.has_settled and state.reports_count and world.cover.progress().answered()


def _prove_tables(world: World) -> None:
    roll = world.cover.roll()
    for table in JUDGED:
        if not world.state.epoch.has_settled and not all(map(roll.has_answered, HOLDERS[table])):  # A quick no.
            continue
        windows = anywhere(world, table)
        if windows.whole() and (not windows.unfenced or table in ("ips", "volumes")):
            world.state.evidence.proofs[table] = proof_now(world, windows)


def _prove_some_subnets(world: World) -> None:
    state, names = world.state, world.topology.subnet_names()
    first, left = state.evidence.subnets_due
    some = names[first : first + min(left, SUBNETS_PER_ENTRY)]
    for subnet in filter(None, map(world.topology.subnet, some)):
        if (windows := world.cover.reach(subnet)).whole():
            state.evidence.subnet_proofs[subnet.name] = proof_now(world, windows)
    state.evidence.subnets_due = ((first + len(some)) % len(names) if some else 0), (left - len(some) if names else 0)


def forget_proofs(world: World) -> None:
    """After a rollback: the entries that were lost may have shown anything again."""
    world.state.evidence.proofs, world.state.evidence.subnet_proofs = {}, {}
    for source in world.state.fleet.sources.values():
        source.windows = []
