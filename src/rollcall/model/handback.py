"""What the API says of a hand-back, and of what the incident meant for each customer."""

from typing import Literal

from rollcall.model.requests import Kind
from rollcall.model.views import View

# open: there is none under way. draining: provisioning is closed, and requests or plans have yet to end.
# closed: they have. releasing: batches are going. stopped: one went wrong, and is held again.
# released: all are through, and the store was told to stay.
Stage = Literal["open", "draining", "closed", "releasing", "stopped", "released"]


class Stop(View, kw_only=True):
    index: int
    why: str
    evidence: list[str]  # What changed or failed, each with its host.


class Terms(View, kw_only=True):
    """What the release was signed with."""

    kept: list[str]
    resumes: bool
    stays: bool
    watch_s: float


class HandBack(View, kw_only=True):
    index: int
    stage: Stage
    in_incident: bool  # False once the store stands by again.
    draining: list[str]  # The requests and plans that it waits for.
    unsettled: list[str]  # VMs that may or may not have been made, of which only a silent host or the operator knows.
    released: int  # Hosts whose batch has passed.
    batch: list[str]
    watch_left_s: float | None  # None until all the batch's daemons run.
    waiting: int  # Hosts whose turn is to come.
    left: dict[str, str]  # Hosts that another hand-back must come for, each with the reason.
    stop: Stop | None
    unheld: list[str]  # After a stop: hosts whose daemons may run, and have not passed a watch.
    to_hold: list[str]  # The commands that hold those, if the store cannot do so by itself.
    terms: Terms | None = None
    uncertain: tuple[str, ...] = ()  # Other changes that may yet take effect, in words.
    acted: int = 0  # The log position of the incident's last grant, or order on a guest's things.


class Change(View, kw_only=True):
    """As a `Difference`, but with nothing of any other customer."""

    kind: Kind
    id: str
    name: str = ""
    change: Literal["created", "changed", "gone", "lost", "unknown"]
    before: dict[str, str]
    after: dict[str, str]


class Deed(View, kw_only=True):
    """Something that Rollcall did to a customer's resource."""

    at: float
    action: str
    kind: Kind
    id: str
    name: str = ""
    host: str
    detail: str = ""  # A VM's power beforehand, or a new one's addresses.
    certain: bool = True  # False: it was ordered, and no outcome came.


class Account(View, kw_only=True):
    project: str
    changes: list[Change]
    deeds: list[Deed]


class Accounts(View, kw_only=True):
    index: int
    accounts: list[Account]
    deeds_dropped: int  # The oldest, of all projects, beyond the store's limit.
