"""A request whose sender gave up on it can still arrive. It must not undo what the operator has said since.

Each says how far the log had come when it was made, and is void if its subject has been spoken of after that. A word
that was refused counts too: whoever readmits a host that is not attested does not want an old `attest` to land.
"""

from rollcall.model import requests
from rollcall.model.errors import Refused
from rollcall.replica.decide.operator import hosts
from rollcall.replica.facts import effects
from rollcall.replica.facts.effects import Ruling
from rollcall.replica.facts.requests import terms
from rollcall.replica.facts.state import State
from rollcall.replica.rules.world import World

ORDER, EPOCH, _ROSTER, _RETIREMENT = "order", "epoch", "roster", "retirement"
# A late one of these is refused by its own checks, or undoes nothing.
_TIMELESS = requests.RollCall | requests.Revoke | requests.Apply | requests.AddSubnet | requests.ControlPlaneSays
_NOTES = requests.NoteRecovery | requests.KeepRepair


def check(state: State, after: int, subjects: list[str]) -> None:
    if _is_spoken_of(state, after, subjects):
        raise _overtaken()


def _is_spoken_of(state: State, after: int, subjects: list[str]) -> bool:
    """`after` is 0 if the sender did not say."""
    return (
        0 < after < max(state.operator.spoken_floor, *(state.operator.spoken.get(subject, 0) for subject in subjects))
    )


def _overtaken() -> Refused:
    message = "Another decision on the same matter was made while this one was on its way. Nothing was changed."
    return Refused(message, code="overtaken", next_step="See `rollcall audit`. If you still mean it, run it again.")


def can_undo(decision: requests.Decision) -> bool:
    return not isinstance(decision.what, _TIMELESS | _NOTES)


def is_overtaken(world: World, decision: requests.Decision, after: int) -> bool:
    subjects, rivals = _subjects(world, decision)
    return _is_spoken_of(world.state, after, subjects + rivals) or 0 < after < world.state.backup.index


def admit(world: World, decision: requests.Decision, ruling: Ruling) -> None:
    if not can_undo(decision):
        return
    if is_overtaken(world, decision, decision.after):
        raise _overtaken()
    subjects = _subjects(world, decision)[0] + [_RETIREMENT] * isinstance(decision.what, requests.Retire)
    ruling.effects.append(effects.Spoke(subjects))


def _subjects(world: World, decision: requests.Decision) -> tuple[list[str], list[str]]:
    """Its own, and the others that it must not come behind."""
    what = decision.what
    subjects, rivals = [terms.digest(decision).hex()], [EPOCH]
    if isinstance(what, requests.OnHosts):
        subjects += [*(f"host {host}" for host in hosts.meant(world, what)), *(f"rack {rack}" for rack in what.racks)]
    if isinstance(what, requests.VolumeKind):
        subjects += [f"volume {volume}" for volume in what.volumes]
    if isinstance(what, requests.Assign):
        subjects += [f"item {each.item}" for each in what.items]
    if isinstance(what, requests.Roster):
        subjects, rivals = [_ROSTER], [*rivals, _RETIREMENT]
    if isinstance(what, requests.Retire):
        rivals.append(_ROSTER)
    if isinstance(what, requests.Match):
        subjects = ["match"]
    if isinstance(what, requests.Close | requests.HandBack | requests.Reopen):
        subjects = ["hand-back"]
    if isinstance(what, requests.OnDrift):
        subjects = [f"drift {each.id}" for each in what.differences]
    if isinstance(what, requests.NoteTrial):
        subjects = ["trial"]
    if isinstance(what, requests.Epoch):
        subjects = [EPOCH]
    return subjects, rivals
