"""What is stored of approved plans."""

import msgspec

from rollcall.model import views
from rollcall.model.signed import Approval, Signed, contents
from rollcall.replica.facts.deeds import Deed, Subject


class Run(msgspec.Struct):
    progress: views.Progress
    approvals: list[Signed]
    side_by_side: bool = False
    # Of the stretch that is being run. Steps are places in `approvals`.
    waiting: dict[str, list[int]] = {}  # By host, the last first.
    under_way: dict[int, str] = {}  # With its host.
    carried_out: list[int] = []
    unheard: list[int] = []  # Sent to a session that ended before it said what it had done.
    began: int = 0  # The index at which it was applied.
    subjects: dict[int, list[Subject]] = {}  # Of each step that was sent and is not done.
    # Only until a snapshot of 0.5.0 or earlier is loaded. See `pending.take_from_plans`.
    uncertain: list[Signed] = []
    uncertain_since: int = 0

    def step(self, place: int) -> Approval:
        return contents(self.approvals[place], Approval)

    def deeds(self, place: int, at: float, *, certain: bool) -> list[Deed]:
        step = self.step(place)
        return [Deed(at, step.action, step.host, subject, certain) for subject in self.subjects.get(place, ())]


class Plans(msgspec.Struct):
    runs: dict[str, Run] = {}  # By plan.
    running: list[str] = []
    trimmed: dict[
        str, int
    ] = {}  # Plans that have left `runs`, with the last generation in which they could be applied.
