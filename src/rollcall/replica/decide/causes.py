"""Asking the control plane whether a customer asked for a change. The operator's command carries the questions."""

from rollcall.replica.facts import clock, effects
from rollcall.replica.facts.effects import Ruling
from rollcall.replica.facts.handback import Release
from rollcall.replica.rules.batch_watch import Change, Watch
from rollcall.replica.rules.world import World

ANSWER_S = 20.0
_MOST_AT_ONCE = 500


def unasked_for(release: Release, changes: list[Change]) -> list[Change]:
    """Returns those that the control plane knows no request for, which is all if there is none to ask."""
    denied = release.causes.denied
    return [each for each in changes if not release.control_plane or denied.get(each.id, 0) >= each.since]


def is_overdue(world: World, release: Release) -> bool:
    """Returns whether questions have gone unanswered for too long."""
    return bool(release.causes.questions) and clock.now(world.state) > release.causes.asked_at + ANSWER_S


def ask(world: World, release: Release, lane: str, watch: Watch, changes: list[Change]) -> Ruling | None:
    """Returns the next questions, once the last have been answered."""
    denied = {each.id for each in unasked_for(release, changes)}
    due = [each for each in changes if each.id not in denied][:_MOST_AT_ONCE]
    if release.causes.questions or not due:
        return None
    return Ruling([effects.CausesAsked([watch.question(world, each, release.causes.asked_for) for each in due], lane)])
