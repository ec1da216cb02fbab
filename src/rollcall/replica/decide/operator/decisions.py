"""Giving each decision its one outcome, whichever kind it is."""

from collections.abc import Callable

from rollcall.model import requests
from rollcall.model.errors import RollcallError
from rollcall.model.views import AuditRecord, Decided, Problem
from rollcall.replica.decide.operator import lateness, volumes
from rollcall.replica.decide.operator.abandon import abandon
from rollcall.replica.decide.operator.approvals import apply_plan
from rollcall.replica.decide.operator.common import Result
from rollcall.replica.decide.operator.hosts import attest, readmit, retire
from rollcall.replica.decide.operator.match import match
from rollcall.replica.decide.operator.order import revoke, set_epoch
from rollcall.replica.decide.operator.release import release_addresses
from rollcall.replica.decide.operator.roster import confirm_roster
from rollcall.replica.decide.operator.subnets import add_subnet, seal
from rollcall.replica.facts.bounded import remember
from rollcall.replica.facts.fleet import sessions
from rollcall.replica.facts.operator import Chore
from rollcall.replica.rules.world import World

MAX_DECIDED = 10_000
_BAD_APPROVALS = ("bad-plan", "plan-lapsed", "plan-used")


def decide(world: World, id: str, who: str, why: str, act: Callable[[], Result | Chore], secret: bytes) -> None:
    state = world.state
    if id in state.operator.decided:
        world.effects.finished.append(id)
        return
    if not any(chore.id == id for chore in state.operator.chores):
        carry_out(world, id, who, why, act, secret)


def carry_out(world: World, id: str, who: str, why: str, act: Callable[[], Result | Chore], secret: bytes) -> None:
    """It is answered now, unless it leaves a chore.

    The secret begins with a generation, so that whoever remembers that generation has a receipt.
    """
    state, generation = world.state, world.state.epoch.generation
    try:
        result = act()
    except RollcallError as error:
        world.effects.finished.append(id)
        problem = Problem(code=error.code, message=error.message, evidence=error.evidence, next_step=error.next_step)
        remember(state.operator.decided, id, (None, problem), MAX_DECIDED)
        if error.code in _BAD_APPROVALS:
            world.audit(AuditRecord(index=state.index, at=state.at, kind="turned-away", who=who, what=error.message))
    else:
        if isinstance(result, Chore):
            result.id, result.who, result.why, result.secret = id, who, why, secret
            state.operator.chores.append(result)
        else:
            _conclude(world, id, who, why, result)
    if state.epoch.generation != generation:
        state.epoch.secret = state.epoch.secret or secret


def _conclude(world: World, id: str, who: str, why: str, result: Result) -> None:
    state, (summary, count) = world.state, result
    world.effects.finished.append(id)
    remember(state.operator.decided, id, (Decided(index=state.index, summary=summary, count=count), None), MAX_DECIDED)
    world.audit(AuditRecord(index=state.index, at=state.at, kind="decision", who=who, what=summary, why=why))


def act(world: World, decision: requests.Decision) -> Result | Chore:
    lateness.admit(world, decision)
    match what := decision.what:
        case requests.Epoch():
            return set_epoch(world, what.generation)
        case requests.Attest():
            return attest(world, what)
        case requests.Readmit():
            return readmit(world, what)
        case requests.Retire():
            return retire(world, what)
        case requests.Roster():
            return confirm_roster(world, what)
        case requests.Seal():
            return seal(world, what)
        case requests.Release():
            return release_addresses(world, what)
        case requests.AddSubnet():
            return add_subnet(world, what)
        case requests.Revoke():
            return revoke(world, what)
        case requests.Abandon():
            return abandon(world, what.vm)
        case requests.Match():
            return match(world, what)
        case requests.VolumeKind():
            return volumes.set_kind(world, what)
        case requests.ReleaseVolumes():
            return volumes.release(world, what)
        case requests.Apply():
            return apply_plan(world, what)
        case _:
            sessions.call(world, None)
            return "Called the roll", 0
