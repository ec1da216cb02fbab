"""What a standby is asked, and what it answers: drift and readiness."""

from typing import Annotated, Literal

from msgspec import Meta, field

from rollcall.model.requests import Cause, Kind, KnownOrEmpty, Request
from rollcall.model.views import ScopeView, Trial, View

# lasting: the backup should have known of it. recent: it may be only what has happened since. aside: it is known.
Standing = Literal["lasting", "recent", "aside"]
MOST_LISTED = 100


class DriftQuery(Request, frozen=True, kw_only=True):
    standing: Literal["any", Standing] = "lasting"
    cause: Literal["", Cause] = ""
    id: KnownOrEmpty = ""
    limit: Annotated[int, Meta(ge=0, le=100_000)] = 1000
    offset: Annotated[int, Meta(ge=0, lt=2**32)] = 0


class DriftItem(View, kw_only=True):
    """One difference between the backup and the machines. A VM's stands for those of its ports and attachments."""

    cause: Cause
    kind: Kind
    id: str
    within: str = ""
    standing: Standing
    detail: str
    host: str = ""
    project: str = ""
    who: str = ""  # Set it aside,
    why: str = ""  # and why.


class Drift(View, kw_only=True):
    index: int
    lasting: dict[Cause, int]
    recent: int
    aside: int
    total: int  # Of the items that were asked for.
    items: list[DriftItem]


class Bounds(Request, frozen=True, kw_only=True):
    """What counts as ready."""

    min_percent: Annotated[float, Meta(ge=0, le=100)] = 99
    max_blocked: Annotated[int, Meta(ge=0, lt=2**32)] = 0
    max_age_hours: Annotated[float, Meta(gt=0, le=10**6)] = 26
    provisions: bool = True  # False: the site only reserves, and builds its VMs itself.
    daemons: bool = True  # False: a hypervisor on which no old daemon is known has none.


class Forecast(View, kw_only=True):
    """What a rebuild would give if it began now, and every host stayed as it is."""

    steps: list[str]  # The commands that it assumes.
    recovered: int  # VMs that would read live,
    vms: int  # and all that may exist.
    states: dict[Kind, dict[str, int]]
    cloud: str
    subnets: int
    blocked: int  # Subnets that would give out no address,
    blocked_subnets: list[ScopeView]  # and at most 100 of them.
    hosts: int
    silent: int  # Hosts with no agent that would report,
    silent_hosts: list[str]  # and at most 100 of them.
    declining: list[str] = field(default_factory=list)  # At most 100 whose agent has another signing key.
    wrong_clocks: list[str] = field(default_factory=list)  # At most 100 that their clock would keep from obeying.

    @property
    def share(self) -> float:
        return self.recovered / self.vms if self.vms else 1.0


class Check(View, kw_only=True):
    name: Literal[
        "recovered", "subnets", "agents", "backup", "drift", "repair", "volumes", "daemons", "provision", "hand-back"
    ]
    result: Literal["ok", "warning", "failed"]
    detail: str
    evidence: list[str] = field(default_factory=list)


class Outlook(View, kw_only=True):
    """What the night would be like. None of it fails a check."""

    worst_host: str = ""  # The one whose silence would close the most subnets,
    closed_subnets: int = 0  # and how many.
    hand_back_s: float = 0  # An estimate.
    lines: list[str] = field(default_factory=list)  # The same in words.


class Readiness(View, kw_only=True):
    index: int
    ready: bool  # No check has failed.
    checks: list[Check]
    forecast: Forecast
    backup_age_s: float | None  # None: no standby has taken one.
    drift: dict[Cause, int]
    trial: Trial | None
    outlook: Outlook = field(default_factory=Outlook)
