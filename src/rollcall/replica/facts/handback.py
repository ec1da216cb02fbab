"""What is stored of giving the cloud back to its own control plane. Times are by `clock`."""

import msgspec

from rollcall.model.handback import Question, Stop
from rollcall.model.signed import Signed


class Batch(msgspec.Struct):
    hosts: list[str]
    began: int
    since: float  # When it began, its daemons all ran, or its last roll call was made: whichever came last.
    is_running: bool = False
    called: int = 0  # The roll call at the end of its watch.
    released: set[str] = set()  # By their agents' word.
    failed: dict[str, str] = {}
    held_at: dict[str, float] = {}  # When each was last ordered to hold again.
    watched: list[str] = []  # With the other hosts on their machines.
    restarts: int = 0  # Of its watch.
    began_at: float = 0
    attempt: int = 0  # The log position since which its daemons have run, with no lapse.
    at_work: bool = False  # By the control plane's word, in this attempt.
    is_steady: bool = False  # Likewise, until the end of its watch.
    is_done: bool = False  # Likewise, its daemons have done their first round.
    stop: Stop | None = None  # While other lanes go on.


class Proposal(msgspec.Struct):
    index: int
    daemons: dict[str, list[str]]
    is_cleared: bool = False


class Starts(msgspec.Struct):
    """How long half of a batch's daemons have taken to get to work."""

    quickest_s: float
    last_s: float


class Causes(msgspec.Struct):
    """The control plane's answers. Each is by a question's id, and has its index."""

    questions: list[Question] = []
    asked_at: float = 0
    asked_for: dict[str, int] = {}
    denied: dict[str, int] = {}
    lane: str = ""  # Whose the questions are.


class Release(msgspec.Struct):
    """All that is done under one signature."""

    permit: Signed
    watch_s: float
    waiting: list[str]  # In their order.
    since: float  # When the last batch passed.
    sizes: dict[str, int] = {}  # Of the last batch of each kind of host.
    only_batch: Batch | None = msgspec.field(default=None, name="batch")  # Only as 0.6.0 stored it.
    stop: Stop | None = None
    stays: bool = False  # The store does not return to standby at the end.
    is_over: bool = False
    began: int = 0
    compared: int = 0  # The log position at which the database matched the machines.
    changed: dict[str, str] = {}  # By host: what has changed since, so that it stays held.
    control_plane: str = ""
    to_close: list[str] = []
    to_open: list[str] = []
    aliases: dict[str, list[str]] = {}
    causes: Causes = msgspec.field(default_factory=Causes)
    batches: dict[str, Batch] = {}  # By lane.
    by_evidence: bool = False
    lanes: dict[str, str] = {}  # By host.
    proposals: dict[str, Proposal] = {}  # By lane.
    starts: dict[str, Starts] = {}  # By lane.
    threats: dict[str, str] = {}  # By host: what its daemons would do, so that it stays held.
    watched_s: dict[str, float] = {}  # By lane: how long its last watch took.
    warrants: list[Signed] = []
    warranted: dict[str, int] = {}  # By host that it may leave for later: the place of its warrant.
    awaits_stamps: bool = False  # Only with no control plane. One's every word says that they are shown.

    def __post_init__(self) -> None:
        if self.only_batch:
            self.batches[""], self.only_batch = self.only_batch, None

    @property
    def watched_hosts(self) -> list[str]:
        """Returns the hosts of every lane's batch."""
        return [host for batch in self.batches.values() for host in batch.hosts]

    @property
    def stops(self) -> list[Stop]:
        """Returns the stops of single batches, oldest first."""
        return sorted((batch.stop for batch in self.batches.values() if batch.stop), key=lambda stop: stop.index)

    def batch_of(self, host: str) -> Batch | None:
        """Returns the batch under way that has this host."""
        return next((batch for batch in self.batches.values() if host in batch.hosts), None)


class HandBack(msgspec.Struct):
    closed: int = 0  # Since when provisioning has been.
    is_late: bool = False  # It began in standby, for hosts that the last one left.
    release: Release | None = None
    released: set[str] = set()  # Hosts whose batch has passed.
    owed: dict[str, list[str]] = {}  # By host: the daemons that a batch has released, until a batch of it has passed.
    left: dict[str, str] = {}  # By host: why the last hand-back did not finish with it.
    scripted: dict[str, list[str]] = {}  # By host: the daemons that its scripts reported when it was told to hold.
    acted: int = 0  # When the store last granted something, or sent or heard the end of an order on a guest's things.
    closed_at: float = 0.0
    control_plane: str = ""  # The kind that keeps its scheduler from hosts until a hand-back says otherwise.
    heard: set[str] | None = None  # The hosts that answered when provisioning was closed for an incident's end.
    warrants: dict[str, Signed] = {}  # By host that is left for later. Its agent holds any daemon that runs there.
    stamps: Signed | None = None  # Of the last release. They outlast it, so that a later command can tidy up.
