"""What is stored of approved plans."""

import msgspec

from rollcall.model import views
from rollcall.model.signed import Signed


class Run(msgspec.Struct):
    progress: views.Progress
    approvals: list[Signed]
    side_by_side: bool = False
    # Of the stretch that is being run. Steps are places in `approvals`.
    waiting: dict[str, list[int]] = {}  # By host, the last first.
    under_way: dict[int, str] = {}  # With its host.
    carried_out: list[int] = []
    unheard: list[int] = []  # Sent to a session that ended before it said what it had done.
    uncertain: list[Signed] = []  # Steps that may take effect after the plan has ended.
    began: int = 0  # The index at which it was applied.
    uncertain_since: int = 0


class LastCall(msgspec.Struct):
    """See `last_calls`."""

    index: int = 0  # Only answers to calls from here on count. 0: a new one is due.
    used_at: float | None = None
    waits_since: float | None = None  # None: the next step waits only for those before it.


class Plans(msgspec.Struct):
    runs: dict[str, Run] = {}  # By plan.
    last_calls: dict[str, LastCall] = {}  # Of each plan that is running.
