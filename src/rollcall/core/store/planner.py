"""What only the leader does: it watches the ledger and its own clock, and proposes what should happen next.

Nothing here decides anything. Each proposal is checked again when it is applied, so a deposed leader does no harm.
"""

from random import Random
from typing import Literal

from rollcall.core.ledger import entries, history
from rollcall.core.ledger.state import Source
from rollcall.core.ledger.world import World
from rollcall.core.store.admission import Admission
from rollcall.core.store.placement import RETRY_S, Calls, Placement

CALM_S = 0.03  # A roll call of everyone waits this long for further baselines,
ROUND_GAP_S = 0.25  # follows the last one by at least this,
STRAGGLER_S = 1.0  # and is held up by an agent that has not reported for at most this.
REMOVAL_GAP_S = 1.5  # The pace of roll calls that only confirm removals.
CHORES_EVERY_S = 0.25
VOUCH_S = 6.0  # After a cold start, provisions wait this long at most for the agents that were reachable before it.
HOSTS_AT_FULL_PACE = 8000  # In a larger fleet a roll call of everyone takes longer, and the gaps grow with it.


def is_settled(world: World) -> bool:
    state = world.state
    unplaced = any(not newcomer.quiet for newcomers in world.newcomers.values() for newcomer in newcomers)
    ready = state.ordered and not (state.backup_missing or state.lobby or state.rolled_back or unplaced)
    return ready and not world.cover.awaits_reports() and world.cover.everyone().answered()


class Planner:
    """Lives for one term of leadership."""

    def __init__(self, random: Random, now: float) -> None:
        self._placement = Placement(random)
        self._admission = Admission()
        self._began_at = self._chores_at = now
        self._calling: dict[str, tuple[float, int]] = {}
        self._everyone_at = now - REMOVAL_GAP_S
        self._everyone_round = -1  # The ledger's round when that call was proposed.
        self._wanted = (0, now)  # The latest `round_wanted`, and when it appeared.
        self._wanted_since: float | None = None
        self._newcomer_index = 0
        self._doubts: dict[tuple[str, str, str], int] = {}

    def plan(self, world: World, now: float) -> list[entries.Planned]:
        calls = Calls()
        # If every disk is old, the one agent that ran a later command may be the only one to know.
        doubted = world.state.unvouched and not world.state.rolled_back and now < self._began_at + VOUCH_S
        planned = [] if doubted else self._placement.plan(world, now, calls)
        if now >= self._chores_at + CHORES_EVERY_S:
            self._chores_at = now
            self._placement.note_silence(world, now)
            planned += self._withdrawals(world, calls)
            if before := history.due(world):
                planned.append(entries.Forget(before))
                calls.everyone = max(calls.everyone, before)  # Nothing is forgotten until a call has followed it.
        state = world.state
        if state.counting and not state.warm and state.round > state.round_wanted > 0 and is_settled(world):
            planned.append(entries.Warm(state.generation))
        return planned + self._rounds(world, now, calls) + self._admission.plan(world, now)

    def _withdrawals(self, world: World, calls: Calls) -> list[entries.Planned]:
        """Evidence against a registrar or a reach becomes final once both sides have rescanned and it still stands."""
        state, topology = world.state, world.topology
        if not state.warm:
            return []
        world.catch_up()
        found: dict[tuple[Literal["registrar", "reach"], str, str], list[Source]] = {}
        for name, addresses in sorted(world.troubles.unbound.items()):
            if name not in state.untrusted_registrars:
                ip = min(addresses)
                sides = [state.sources[source] for source in (addresses[ip], *sorted(topology.registrars[name]))]
                found["registrar", name, f"{sides[0].host} claims {ip}, which the registrar never held"] = sides
        for name, stray in sorted(topology.strays(), key=lambda each: each[0]):
            if name not in state.untrusted_reaches:
                found["reach", name, f"{stray.host} claims one of its addresses from outside its reach"] = [stray]
        self._doubts = {doubt: self._doubts.get(doubt, state.index) for doubt in found}
        planned: list[entries.Planned] = []
        for (trust, name, evidence), sides in found.items():
            since = self._doubts[trust, name, evidence]
            if all(side.round > since and not side.tickets for side in sides):
                planned.append(entries.Withdraw(state.generation, name, trust, evidence))
            calls.hosts |= {side.host: since for side in sides if side.round <= since}
        return planned

    def _rounds(self, world: World, now: float, calls: Calls) -> list[entries.Planned]:
        state = world.state
        if self._everyone_due(world, now, calls.everyone):
            self._everyone_at, self._everyone_round, self._wanted_since = now, state.round, None
            return [entries.CallRound(None)]
        hosts = []
        for host, after in calls.hosts.items():
            source = world.topology.agent(host)
            if not source or not source.reachable or max(source.called, state.round) > max(after, source.baseline):
                continue
            at, index = self._calling.get(host, (0.0, -1))
            if index < max(after, source.baseline) or now > at + RETRY_S:
                self._calling[host] = (now, state.index)
                hosts.append(host)
        return [entries.CallRound(hosts)] if hosts else []

    def _everyone_due(self, world: World, now: float, for_request: int) -> bool:
        state = world.state
        if state.round == self._everyone_round and now < self._everyone_at + RETRY_S:
            return False
        waited, slower = now - self._everyone_at, max(1, len(world.topology.hosts) / HOSTS_AT_FULL_PACE)
        if state.round_wanted >= max(state.round, 1):
            if state.round_wanted != self._wanted[0]:
                self._wanted = (state.round_wanted, now)
            if self._wanted_since is None or state.newcomer_index != self._newcomer_index:  # A storm is not over.
                self._wanted_since, self._newcomer_index = now, state.newcomer_index
            calm = now >= self._wanted[1] + CALM_S and waited >= ROUND_GAP_S and not world.cover.awaits_reports()
            return calm or now >= self._wanted_since + STRAGGLER_S * slower
        if for_request >= state.round:
            return waited >= ROUND_GAP_S * slower or world.cover.everyone().round >= state.round
        return state.removed_index >= max(state.round, 1) and not state.lobby and waited >= REMOVAL_GAP_S
