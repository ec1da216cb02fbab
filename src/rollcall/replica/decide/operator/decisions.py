"""Giving each decision its one outcome, whichever kind it is."""

from collections.abc import Callable
from functools import partial

from rollcall.model import requests
from rollcall.model.errors import RollcallError
from rollcall.model.views import Problem
from rollcall.replica.decide.operator import handback, lateness, standby, volumes
from rollcall.replica.decide.operator.abandon import abandon
from rollcall.replica.decide.operator.approvals import apply_plan
from rollcall.replica.decide.operator.assignments import assign
from rollcall.replica.decide.operator.common import Result, need_rebuild
from rollcall.replica.decide.operator.hosts import attest, readmit, retire
from rollcall.replica.decide.operator.match import match
from rollcall.replica.decide.operator.order import begin, revoke, set_epoch
from rollcall.replica.decide.operator.release import release_addresses
from rollcall.replica.decide.operator.roster import confirm_roster
from rollcall.replica.decide.operator.subnets import add_subnet, seal
from rollcall.replica.facts import effects
from rollcall.replica.facts.effects import Ruling
from rollcall.replica.facts.operator import Chore, Pending
from rollcall.replica.rules.world import World

_BAD_APPROVALS = ("bad-plan", "plan-lapsed", "plan-used")


def decide(world: World, id: str, pending: Pending) -> Ruling:
    return carry_out(id, pending.who, pending.decision.why if pending.decision else "", partial(_act, world, pending))


def carry_out(id: str, who: str, why: str, act: Callable[[Ruling], Result | Chore]) -> Ruling:
    """It is answered by this ruling, unless it leaves a chore. `act` adds its effects once it has nothing to refuse."""
    ruling = Ruling()
    try:
        result = act(ruling)
    except RollcallError as error:
        problem = Problem(code=error.code, message=error.message, evidence=error.evidence, next_step=error.next_step)
        ruling.effects.append(effects.Concluded(id, problem=problem))
        if error.code in _BAD_APPROVALS:
            ruling.effects.append(effects.Audited("turned-away", who, error.message))
        return Ruling(ruling.effects)
    if isinstance(result, Chore):
        result.id, result.who, result.why = id, who, why
        ruling.effects.append(effects.ChoreBegan(result))
    else:
        ruling.effects += effects.Concluded(id, *result), effects.Audited("decision", who, result[0], why)
    return ruling


def _act(world: World, pending: Pending, ruling: Ruling) -> Result | Chore:
    if pending.decision:
        standby.admit(world, pending.decision.what)
        lateness.admit(world, pending.decision, ruling)
    match what := pending.decision.what if pending.decision else pending.order:
        case requests.Rebuild():
            return begin(world, what, pending.secret, ruling)
        case requests.Epoch():
            return set_epoch(world, what.generation, pending.secret, ruling)
        case requests.Attest():
            return attest(world, what, ruling)
        case requests.Readmit():
            return readmit(world, what, ruling)
        case requests.Retire():
            return retire(world, what)
        case requests.Roster():
            return confirm_roster(world, what, pending.secret)
        case requests.Seal():
            return seal(world, what, ruling)
        case requests.Release():
            return release_addresses(world, what, ruling)
        case requests.AddSubnet():
            return add_subnet(world, what, ruling)
        case requests.Revoke():
            return revoke(what, ruling)
        case requests.Abandon():
            return abandon(world, what.vm, ruling)
        case requests.Match():
            return match(world, what, ruling)
        case requests.VolumeKind():
            return volumes.set_kind(world, what, ruling)
        case requests.ReleaseVolumes():
            return volumes.release(world, what, ruling)
        case requests.Close():
            return handback.close(world, what, pending.secret, ruling)
        case requests.HandBack():
            return handback.release(world, what, ruling)
        case requests.ControlPlaneSays():
            return handback.hear(world, what, ruling)
        case requests.Reopen():
            return handback.reopen(world, ruling)
        case requests.Assign():
            return assign(what, ruling)
        case requests.OnDrift() if pending.decision:
            return standby.on_drift(world, what, pending.who, pending.decision.why, ruling)
        case requests.NoteTrial():
            return standby.note_trial(world, what, ruling)
        case requests.NoteLeaps():
            ruling.effects.append(effects.Leapt(what.reached))
            return "Noted how far a repair makes the ids leap", len(what.reached)
        case requests.NoteRecovery():
            need_rebuild(world)
            ruling.effects.append(effects.RecoveryNoted(what))
            return f"`recover` on {what.machine} is {what.state} at the step `{what.step}`: {what.says}", 0
        case requests.KeepRepair():
            ruling.effects.append(effects.RepairKept(what.files))
            return "Kept the repair's verdict, for a hand-back from any machine", len(what.files)
        case requests.Apply():
            return apply_plan(world, what, ruling)
        case _:
            ruling.effects.append(effects.Called(None, rereads=True))
            return "Called the roll", 0
