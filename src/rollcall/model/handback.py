"""What the API says of a hand-back, and of what the incident meant for each customer."""

from typing import Literal

import msgspec

from rollcall.model.requests import Kind
from rollcall.model.signed import Signed
from rollcall.model.views import View

# open: there is none under way. draining: provisioning is closed, and requests or plans have yet to end.
# closed: they have. releasing: batches are going. stopped: one went wrong, and is held again.
# released: all are through, and the store was told to stay.
Stage = Literal["open", "draining", "closed", "releasing", "stopped", "released"]
# Each lane has one batch at a time. By the clock there is one lane, with no name. By evidence there is one for each
# kind of host, and this one for the hypervisors that have no guest.
EMPTY = "empty hypervisor"
Guests = dict[str, dict[str, str]]  # By host and VM: its power.
OTHER_DATABASE = "the database is no longer the one that the release began with"  # As `Stop.why`.
MOST_MEMBERS = 200  # In a question. A change of more is one of the firewall itself.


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
    control_plane: str = ""  # The kind that the operator's command speaks for, if any.
    by_evidence: bool = False  # `watch_s` is then only for a batch of whose daemons there is none.


class Question(View, kw_only=True):
    """Did a customer ask for this change?"""

    id: str
    index: int  # The log position of the thing's last change.
    host: str
    table: str
    row: dict[str, str]  # Its columns as they are now, or as they were if it has gone.
    vms: list[str]  # Those that have the thing, or have had it.
    change: Literal["created", "changed", "gone"]  # gone: also if only for a while.
    fields: list[str]  # The columns and attributes that have differed.
    members: list[str]  # The addresses that have joined or left a group that its firewall names.
    words: str
    since: float = 0  # By the store's clock, when the thing last changed with a cause. No earlier request counts.
    lasts: bool = False  # Its changes had causes, and it is still not as it was. Was a request meant to leave it so?
    unheld: tuple[str, ...] = ()  # Those of `members` that have left, and that no host shows on a guest.


class Proposal(View, kw_only=True):
    """A lane's next batch, which is released once the control plane foresees no harm."""

    lane: str
    number: int  # A log position.
    daemons: dict[str, list[str]]  # By host.
    has_server: bool  # It has a host of neutron's server.


class Attempt(Proposal, kw_only=True):
    """A batch whose daemons have run since the log position `number`."""

    ran_at: float  # By the store's clock, when they were released.
    at_work: bool  # The control plane has said that all are, in this attempt.
    is_done: bool  # Likewise, that they have done their first round.
    is_ending: bool  # The watch is over, and awaits the word that they have been at work throughout.


class Duties(View, kw_only=True):
    """What a release needs of the control plane now."""

    release: int  # The log position at which it was signed.
    to_open: list[str]  # Hosts that the scheduler may use again.
    to_close: list[str]  # Hosts that it may not use from now on.
    needs_start: bool  # The first batch's daemons need a control plane that is up, so the word on those must wait.
    questions: list[Question]
    changes_age_s: float  # No change that they ask about is older.
    is_released: bool  # False: they are about hosts that are still held.
    by_evidence: bool
    oldest_request_s: float  # A customer's request that is older was made of the lost control plane.
    proposals: list[Proposal]
    attempts: list[Attempt]
    aliases: dict[str, list[str]]  # For the hosts above: further names that the control plane may know them by.
    now: float  # By the store's clock.

    def names(self, batch: Proposal) -> dict[str, set[str]]:
        """Returns each of its hosts with every name that the control plane may know it by."""
        return {host: {host, *self.aliases.get(host, ())} for host in batch.daemons}

    def within_s(self, question: Question) -> float:
        """Returns how lately a request must have been made, or at work, to have caused the change."""
        return min(self.changes_age_s, self.now - question.since) if question.since else self.changes_age_s


class HandBack(View, kw_only=True):
    index: int
    stage: Stage
    in_incident: bool  # False once the store stands by again.
    draining: list[str]  # The requests and plans that it waits for.
    unsettled: list[str]  # VMs that may or may not have been made, of which only a silent host or the operator knows.
    released: int  # Hosts whose batch has passed.
    batch: list[str]  # Of every lane.
    watch_left_s: float | None  # At most, in any lane. None until all of some batch's daemons run.
    waiting: int  # Hosts whose turn is to come.
    left: dict[str, str]  # Hosts that another hand-back must come for, each with the reason.
    stop: Stop | None
    unheld: list[str]  # After a stop: hosts whose daemons may run, and have not passed a watch.
    to_hold: list[str]  # The commands that hold those, if the store cannot do so by itself.
    terms: Terms | None = None
    uncertain: tuple[str, ...] = ()  # Other changes that may yet take effect, in words.
    acted: int = 0  # The log position of the incident's last grant, or order on a guest's things.
    duties: Duties | None = None
    control_plane: str = ""  # The kind that leaves hosts out for this hand-back, or for the last one.
    lanes: dict[str, int] = msgspec.field(default_factory=dict)  # The size of each one's batch.
    stopping: Stop | None = None  # One lane's, while the others end their watch.
    release: int = 0  # The log position at which it was signed.
    stamps: Signed | None = None  # Those of the last release, as its command gave them.
    awaits_stamps: bool = False  # The next batch begins once the command has seen them again.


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
