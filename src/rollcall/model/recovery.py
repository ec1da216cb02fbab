"""Where a recovery stands, as `rollcall recover` and the console both show it."""

from typing import Literal

import msgspec

from rollcall.model.requests import DatabaseKind, StepName
from rollcall.model.views import View

# working: `recover` or the store is at it. asking: it waits for a person. stopped: something must be mended first.
StepState = Literal["done", "working", "asking", "stopped", "to-come"]
NAME_THE_DAEMON = (
    "A program that follows your database there would not be held, and could destroy newer VMs. "
    "Name it in `legacy`, in the agent's settings."
)


class Step(View, kw_only=True):
    step: StepName
    title: str
    state: StepState
    waits_for: str = ""
    left_s: float | None = None  # An estimate. None if it is done, or takes as long as a person does, or is not known.
    is_bound: bool = False  # That estimate takes each watch at its longest, and evidence may end it much sooner.
    outcome: str = ""  # Of a step that is done, if it may have achieved nothing.


class Leftover(View, kw_only=True):
    """Something that the recovery leaves for afterwards."""

    what: str
    detail: str
    commands: list[str] = msgspec.field(default_factory=list)


class Recovery(View, kw_only=True):
    stage: Literal["none", "under-way", "ended"]  # ended: from the hand-back's end until the next backup.
    steps: list[Step]
    left_s: float  # The sum of the steps' estimates.
    database: Literal["", DatabaseKind] = ""  # The rest is empty unless `rollcall recover` has run in this generation.
    machine: str = ""  # Where it last ran,
    noted_at: float = 0  # and when it last said what it does, in Unix time.
    beside: str = ""  # What else it is doing.
    # Hosts that were silent when provisioning was closed, and answer: by each, the log position of its return.
    returned: dict[str, int] = msgspec.field(default_factory=dict)
    repair: dict[str, bytes] = msgspec.field(default_factory=dict)  # As in `KeepRepair`, and only on request.
    without_daemons: int = 0  # While provisioning is open: the hypervisors that answer, and have no known old daemon.
    knows_no_daemon: bool = False  # That is all of them.
    # From the closing of provisioning until the next generation. The new backup is not among them.
    afterwards: list[Leftover] = msgspec.field(default_factory=list)

    @property
    def due(self) -> Step | None:
        """Returns the first step that is not done."""
        return next((step for step in self.steps if step.state != "done"), None)


def about(seconds: float, is_bound: bool = False) -> str:
    """Returns an estimate of a time, in words."""
    hours, minutes = divmod(round(seconds / 60), 60)
    if not (hours or minutes):
        return "under a minute"
    words = ["at most" if is_bound else "about"]
    return " ".join(words + [f"{hours} h"] * bool(hours) + [f"{minutes} min"] * bool(minutes))
