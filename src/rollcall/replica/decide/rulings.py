"""The leader's rulings on what is under way: plans, orders, the operator's decisions, and its own housekeeping."""

from rollcall.replica.decide import batches, incidents, stand_ins
from rollcall.replica.decide.lost_rows import LostRows
from rollcall.replica.decide.operator import chores
from rollcall.replica.decide.plans import runs
from rollcall.replica.decide.plans.last_calls import LastCall
from rollcall.replica.decide.provision import jobs
from rollcall.replica.facts import effects, entries, news
from rollcall.replica.facts.effects import Ruling
from rollcall.replica.facts.fleet import sessions
from rollcall.replica.rules.world import World


def together(world: World, rulings: list[Ruling]) -> entries.Judged:
    """None was judged with another in view. So of two that share a name, the second is left for the next entry."""
    taken, networks, kept = set[str](), dict[str, list[list[str]]](), []
    for ruling in rulings:
        rivals = [each for address in ruling.addresses for each in networks.get(address, ())]
        if (
            taken.isdisjoint((*ruling.names, *ruling.addresses))
            and networks.keys().isdisjoint(ruling.names)
            and not any(news.may_meet(ruling.networks, each) for each in rivals)
        ):
            taken.update(ruling.names)
            for address in ruling.addresses:
                networks.setdefault(address, []).append(ruling.networks)
            kept.append(ruling)
    return entries.Judged(sessions.position(world.state), kept)


class Rulings:
    """Lives for one term of leadership."""

    def __init__(self) -> None:
        self._last_calls: dict[str, LastCall] = {}
        self._stand_ins_at = 0
        self._watches, self._lost_rows = batches.Watches(), LostRows()
        self._looked_at: object = None

    def routine(self, world: World) -> list[Ruling]:
        plans, proved = world.state.plans, world.proofs.of("vms").round
        self._last_calls = {plan: self._last_calls.get(plan) or LastCall() for plan in plans.running}
        found = [
            each for plan, call in self._last_calls.items() for each in runs.advance(world, plans.runs[plan], call)
        ]
        found += filter(None, (jobs.carry_on(world, vm) for vm in world.state.requests.due))
        return found + [Ruling([effects.Proved(proved)])] * (proved > world.state.evidence.proved)

    def last(self, world: World) -> Ruling | None:
        """One that may change anything, so it must come last in its entry."""
        if ruling := stand_ins.retire_renamed(world, self._stand_ins_at):
            return ruling
        self._stand_ins_at = world.state.index
        ruling = chores.urgent(world) or batches.advance(world, self._watches)
        return ruling or self._lost_rows.narrow(world) or self._in_standby(world)

    def _in_standby(self, world: World) -> Ruling | None:
        """Once for each backup and reading."""
        standby = world.state.standby
        if (inputs := (standby.arrivals[-1:], standby.samples[-1:], world.state.backup.is_in)) == self._looked_at:
            return None
        ruling = incidents.in_standby(world)
        self._looked_at = None if ruling else inputs
        return ruling
