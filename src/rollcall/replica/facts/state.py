"""Everything that the store keeps besides rows: its place in the log, and a section for each subject.

A snapshot holds this as it stands. A new field needs only a default. Any other change needs a migration in `formats`.
"""

from msgspec import Struct, field

from rollcall.model.rows import SubnetRow
from rollcall.replica.facts.audit import Audit
from rollcall.replica.facts.backup.state import BackupState
from rollcall.replica.facts.deeds import Deed, Deeds
from rollcall.replica.facts.epoch import Epoch
from rollcall.replica.facts.fleet.state import Fleet, Map
from rollcall.replica.facts.handback import HandBack
from rollcall.replica.facts.history.state import HistoryState
from rollcall.replica.facts.moves.state import Moves
from rollcall.replica.facts.operator import Operator
from rollcall.replica.facts.plans import Plans
from rollcall.replica.facts.proofs import Evidence
from rollcall.replica.facts.requests.state import Requests
from rollcall.replica.facts.standby import Standby


class News(Struct):
    """What can void a ruling, besides rows and sessions. See `news`."""

    barrier: int = 0  # All that was judged before this index is void.
    subnets: dict[SubnetRow, int] = {}  # When each was first reported, if that is since the barrier.
    doubts: dict[str, int] = {}  # Likewise, by rack: when a host there last told of something that it cannot see.


class State(Struct):
    index: int = 0
    at: float = 0  # A time of day to show, never to measure with.
    ticks: list[tuple[int, float]] = []  # See `clock`.
    store: str = ""
    terms: list[tuple[int, int, bytes]] = []  # First index, term and nonce.

    epoch: Epoch = field(default_factory=Epoch)
    standby: Standby = field(default_factory=Standby)
    history: HistoryState = field(default_factory=HistoryState, name="gaps")
    backup: BackupState = field(default_factory=BackupState)
    fleet: Fleet = field(default_factory=Fleet)
    map: Map = field(default_factory=Map)
    evidence: Evidence = field(default_factory=Evidence)
    moves: Moves = field(default_factory=Moves)
    operator: Operator = field(default_factory=Operator)
    requests: Requests = field(default_factory=Requests)
    handback: HandBack = field(default_factory=HandBack)
    deeds: Deeds = field(default_factory=Deeds)
    plans: Plans = field(default_factory=Plans)
    audit: Audit = field(default_factory=Audit)
    news: News = field(default_factory=News)

    def raise_barrier(self) -> None:
        """Voids every ruling that was judged before this entry.

        It is for a change that any ruling may depend on. Those that agents can cause must be rare.
        """
        self.news = News(self.index)

    @property
    def stands_by(self) -> bool:
        return self.standby.since > 0

    @property
    def is_handed_back(self) -> bool:
        """Returns whether it stands by after an incident, and still has that incident's backup."""
        return self.stands_by and self.backup.index < self.evidence.given_up

    @property
    def awaits_a_backup(self) -> bool:
        """Returns whether none has come since an incident's end, not even one that reads like that incident's."""
        return self.is_handed_back and not self.standby.arrivals

    @property
    def in_incident(self) -> bool:
        """Returns whether a generation is signed for a rebuild, and not only for a late hand-back."""
        return self.epoch.signed is not None and not self.handback.is_late

    def note_deeds(self, deeds: list[Deed]) -> None:
        """Adds these to the present incident's deeds, or else to the last one's.

        A host that was dark may tell of one after the hand-back.
        """
        (self.deeds.present if self.in_incident else self.deeds.last).add(deeds)

    @property
    def awaits_vouching(self) -> bool:
        """Returns whether provisions still wait for agents that were reachable before the cold start."""
        return bool(self.history.unvouched)

    @property
    def recall_from(self) -> int:
        """Returns the index up to which no roll call proves anything gone. Something may have arrived from nowhere."""
        return max(self.operator.written_off, self.moves.waited)

    @property
    def may_order(self) -> bool:
        """Returns whether a provision may go on. None does once the cloud's own daemons are being released."""
        return self.reports_count and self.in_incident and not self.handback.release

    @property
    def granting(self) -> bool:
        """Returns whether sessions are still being granted, a slice at a time."""
        return any(chore.kind == "grant" for chore in self.operator.chores)

    @property
    def term(self) -> int:
        return self.terms[-1][1] if self.terms else 0

    @property
    def reports_count(self) -> bool:
        """Returns whether reports count towards cover.

        They do if agents are being fenced, the backup has said whom to expect, and the store is not rolled back.
        """
        return self.epoch.signed is not None and self.backup.is_in and not self.history.rolled_back
