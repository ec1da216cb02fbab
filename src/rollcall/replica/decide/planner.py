"""What only the leader does: it watches the ledger and its own clock, and proposes what should happen next."""

from dataclasses import dataclass
from math import inf
from random import Random
from typing import Literal

from rollcall.replica.decide import history, outlasted
from rollcall.replica.decide.calls import regulars
from rollcall.replica.decide.calls.laggards import Laggards
from rollcall.replica.decide.operator import chores
from rollcall.replica.decide.provision.placement import RETRY_S, Calls, IsBusy, Placement
from rollcall.replica.decide.provision.reservations import Watch
from rollcall.replica.decide.rulings import Rulings, together
from rollcall.replica.facts import entries
from rollcall.replica.facts.effects import Ruling
from rollcall.replica.facts.fleet.state import Source
from rollcall.replica.rules.cover import proving
from rollcall.replica.rules.world import JUDGED_KEYS, World

CALM_S = 0.03  # While agents are connecting, a roll call of everyone waits this long for the next.
ROUND_GAP_S = 0.25  # Such calls come this far apart on average, and two at most in a row.
STRAGGLER_S = 1.0  # Agents that have not reported hold one up until none of them has for this long.
FEW_OWING = 0.01  # Of all hosts. Once it is only these, each further report holds it up no longer.
REGULARS_PAUSES = 3  # Between calls that follow only the end of some hosts' silence.
PREPARE_S = 10.0  # A chore waits this long at most for what would make its first slice short.
LONGEST_RETRY_S = 4.0  # Rulings may be as large as a whole plan, so a slow log gets them again ever more seldom.
REMOVAL_GAP_S = 1.5  # The pace of roll calls that only confirm removals.
CHORES_EVERY_S = 0.25
VOUCH_S = 6.0  # After a cold start, provisions wait this long at most for the agents that were reachable before it.
HOSTS_AT_FULL_PACE = 8000  # In a larger fleet a roll call of everyone takes longer, and the pauses grow with it.


def is_settled(world: World) -> bool:
    state = world.state
    unplaced = any(not newcomer.quiet for newcomers in world.newcomers.values() for newcomer in newcomers)
    ready = state.epoch.ordered and state.backup.is_in and not (state.history.rolled_back or state.granting or unplaced)
    return ready and (is_covered(world) or regulars.only_they_lag(world))


def is_covered(world: World) -> bool:
    return not world.cover.awaits_reports() and world.cover.progress().answered()


@dataclass(slots=True)
class _Wanted:
    """A roll call of everyone that waits for baselines."""

    fewest: int  # That were owed at any time since.
    since: float  # When that last fell.
    connected: int
    connected_at: float  # When that last rose.


class Planner:
    """Lives for one term of leadership."""

    def __init__(self, random: Random, now: float, is_busy: IsBusy = lambda host, subnet: False) -> None:
        self._placement, self._reservations = Placement(random, is_busy), Watch()
        self._laggards = Laggards(now)
        self._began_at = self._chores_at = now
        self._calling: dict[str, tuple[float, int]] = {}
        self._everyone_at = now - REMOVAL_GAP_S
        self._everyone_round = -1  # The ledger's round when that call was proposed.
        self._paid_at = now - REMOVAL_GAP_S  # When the last call would have come, had each waited for the gap.
        self._wanted: _Wanted | None = None
        self._settled_at = self._waited_at = -inf
        self._rulings, self._sweeper = Rulings(), history.Sweeper()
        self._judged, self._judged_at, self._prepared_at, self._horizon = -1, now, now, 0
        self._retry_s, self._may_be_outlasted = RETRY_S, True
        self._doubts: dict[tuple[str, str, str], int] = {}

    def plan(self, world: World, now: float) -> list[entries.Planned]:
        calls = Calls()
        # If every disk is old, the one agent that ran a later command may be the only one to know.
        state = world.state
        doubted = state.awaits_vouching and not state.history.rolled_back and now < self._began_at + VOUCH_S
        planned: list[entries.Planned] = []
        if state.awaits_vouching and not doubted and now > self._waited_at + RETRY_S:
            self._waited_at = now
            planned.append(entries.Waited(state.history.cold))
        if now >= self._chores_at + CHORES_EVERY_S:
            self._chores_at = now
            self._placement.note_silence(world, now)
            planned += self._withdrawals(world, calls) + self._laggards.plan(world, now, _slowness(world))
            if before := history.due(world):
                self._horizon = before
                calls.everyone = max(calls.everyone, before)  # Nothing is forgotten until a call has followed it.
        first = state.reports_count and not state.epoch.has_settled and state.fleet.round_wanted > 0
        called = state.fleet.round > state.fleet.round_wanted or (
            state.fleet.round > state.operator.written_off and _is_large(world)
        )
        if first and called and now > self._settled_at + RETRY_S and is_settled(world):
            self._settled_at = now
            planned.append(entries.Warm(state.epoch.generation))
        judged = self._judge(world, now, None if doubted else calls)
        return [*judged, *planned, *self._rounds(world, now, calls), *self._sweeper.plan(world, now)]

    def _judge(self, world: World, now: float, calls: Calls | None) -> list[entries.Planned]:
        """One such entry is on its way at a time, since it voids all that were judged before it was applied.

        Without `calls`, provisions wait."""
        is_awaited = world.state.news.barrier <= self._judged
        if is_awaited and now < self._judged_at + self._retry_s:
            return []
        refusals = outlasted.refusals(world) if self._may_be_outlasted else []
        self._may_be_outlasted = bool(refusals)
        rulings = refusals or self._rule(world, now, calls)
        if not (rulings or proving.is_due(world)):
            return []
        self._retry_s = min(2 * self._retry_s, LONGEST_RETRY_S) if is_awaited else RETRY_S
        self._judged, self._judged_at = world.state.index, now
        return [together(world, rulings)]

    def _rule(self, world: World, now: float, calls: Calls | None) -> list[Ruling]:
        rulings = self._rulings.routine(world) + (self._placement.plan(world, now, calls) if calls else [])
        rulings += self._reservations.plan(world, now, calls) if calls else []
        if last := self._rulings.last(world) or self._next_slice(world, now) or self._sweep(world):
            rulings.append(last)
        return rulings

    def _next_slice(self, world: World, now: float) -> Ruling | None:
        if not chores.prepare(world):
            self._prepared_at = now
        elif now < self._prepared_at + PREPARE_S:
            return None
        return chores.next_slice(world) if world.state.operator.chores else None

    def _sweep(self, world: World) -> Ruling | None:
        before, self._horizon = self._horizon, 0
        return self._sweeper.turn(world, before)

    def _withdrawals(self, world: World, calls: Calls) -> list[entries.Planned]:
        """Evidence against a registrar or a reach becomes final once both sides have rescanned and it still stands."""
        state, topology = world.state, world.topology
        if not (state.epoch.has_settled and world.judge(JUDGED_KEYS)):  # Or else it looks again soon.
            return []
        calls.hosts |= world.troubles.calls() | calls.hosts
        found: dict[tuple[Literal["registrar", "reach"], str, str], list[Source]] = {}
        for name, addresses in sorted(world.troubles.unbound.items()):
            if name not in state.evidence.untrusted_registrars:
                ip = min(addresses)
                sides = [state.fleet.sources[source] for source in (addresses[ip], *sorted(topology.registrars[name]))]
                found["registrar", name, f"{sides[0].host} claims {ip}, which the registrar never held"] = sides
        for name, stray in sorted(world.claimants.strays(), key=lambda each: each[0]):
            if name not in state.evidence.untrusted_reaches:
                found["reach", name, f"{stray.host} claims one of its addresses from outside its reach"] = [stray]
        self._doubts = {doubt: self._doubts.get(doubt, state.index) for doubt in found}
        planned: list[entries.Planned] = []
        for (trust, name, evidence), sides in found.items():
            # A side that restarted may have lost the events that would explain it, so the other must answer again too.
            since = max(self._doubts[trust, name, evidence], *(side.baseline for side in sides))
            if all(side.round > since for side in sides):
                planned.append(entries.Withdraw(state.epoch.generation, name, trust, evidence))
            calls.hosts |= {side.host: since for side in sides if side.round <= since}
        return planned

    def _rounds(self, world: World, now: float, calls: Calls) -> list[entries.Planned]:
        state = world.state
        if self._everyone_due(world, now, calls.everyone):
            self._everyone_at, self._everyone_round, self._wanted = now, state.fleet.round, None
            gap_s = ROUND_GAP_S * _slowness(world)
            self._paid_at = max(min(self._paid_at, now) + gap_s, now)
            return [entries.CallRound(None)]
        hosts = []
        for host, after in calls.hosts.items():
            source = world.topology.agent(host)
            if (
                not source
                or not source.reachable
                or max(source.called, state.fleet.round) > max(after, source.baseline)
            ):
                continue
            at, index = self._calling.get(host, (0.0, -1))
            if index < max(after, source.baseline) or now > at + RETRY_S:
                self._calling[host] = (now, state.index)
                hosts.append(host)
        return [entries.CallRound(hosts)] if hosts else []

    def _everyone_due(self, world: World, now: float, for_request: int) -> bool:
        state = world.state
        if state.fleet.round == self._everyone_round and now < self._everyone_at + RETRY_S:
            return False
        waited, gap_s = now - self._everyone_at, ROUND_GAP_S * _slowness(world)
        if state.fleet.round_wanted >= max(state.fleet.round, 1):
            if not self._has_baselines(world, now) or now < self._paid_at:
                return False
            # Each call wakes the whole fleet, and where machines are overloaded that makes more hosts miss a heartbeat.
            needed = max(for_request, state.recall_from, world.cover.progress().baseline) >= state.fleet.round
            return needed or waited >= REGULARS_PAUSES * gap_s or not _is_large(world)
        if for_request >= state.fleet.round:
            return waited >= gap_s or world.cover.progress().round >= state.fleet.round
        return state.fleet.removed_index >= max(state.fleet.round, 1) and waited >= REMOVAL_GAP_S

    def _has_baselines(self, world: World, now: float) -> bool:
        """A call that comes before the last baseline must be made again. Once none is owed, there is no other wait."""
        state = world.state
        owed = world.cover.roll().owing
        connected = sum(len(gateway.connections) for gateway in state.fleet.gateways.values())
        wanted = self._wanted = self._wanted or _Wanted(owed, now, connected, -inf)
        if connected > wanted.connected:
            wanted.connected_at = now
        progress = state.granting or connected > wanted.connected or owed < wanted.fewest
        if progress and owed > FEW_OWING * len(world.topology.hosts):
            wanted.fewest, wanted.since = owed, now
        wanted.connected = max(wanted.connected, connected)
        calm = not (owed or state.granting) and now >= wanted.connected_at + CALM_S
        if calm or now >= wanted.since + STRAGGLER_S * _slowness(world):
            return True
        return now >= wanted.since + STRAGGLER_S and not state.granting and regulars.only_they_owe(world)


def _is_large(world: World) -> bool:
    return regulars.FEW * len(world.topology.hosts) >= 1


def _slowness(world: World) -> float:
    return max(1, len(world.topology.hosts) / HOSTS_AT_FULL_PACE)
