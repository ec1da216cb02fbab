"""All the facts, wired together."""

from collections import Counter, deque
from dataclasses import dataclass, field

from rollcall.model.protocol.agent import Report
from rollcall.model.protocol.gateway import Standing
from rollcall.model.views import AuditRecord
from rollcall.replica.columns.intake import Parcel
from rollcall.replica.facts.backup.joins import Joins
from rollcall.replica.facts.backup.rows import Backup
from rollcall.replica.facts.entries import Entry
from rollcall.replica.facts.fleet.described import Described
from rollcall.replica.facts.fleet.state import Connection, Source
from rollcall.replica.facts.fleet.topology import Topology
from rollcall.replica.facts.history.majority import Tally
from rollcall.replica.facts.requests.reserved import Reserved
from rollcall.replica.facts.rows.claims import Claims
from rollcall.replica.facts.rows.macs import Macs
from rollcall.replica.facts.rows.marks import Marks
from rollcall.replica.facts.rows.reported import Notes
from rollcall.replica.facts.rows.volume_names import VolumeNames, backend_ids
from rollcall.replica.facts.state import State
from rollcall.replica.facts.switches import Switch

MAX_DECISION_TIMES = 1000


@dataclass(slots=True)
class Effects:
    """Whom to tell about the entries applied since the driver last looked."""

    gateways: dict[str, dict[int, Standing | None]] = field(default_factory=dict)  # None: look the standing up.
    everyone: bool = False
    barred: list[str] = field(default_factory=list)  # Hosts that came with a revoked certificate.
    finished: list[str] = field(default_factory=list)  # Ids of requests, decisions and backup parts.


@dataclass(slots=True)
class Expected:
    at: float
    entry: Entry
    last: Parcel | None = None  # Of its reports.
    weight: int = 0  # See `control.credit`.


@dataclass(frozen=True, slots=True)
class Renamed:
    report: Report
    joins: Joins
    result: Report
    subnets: set[str]  # The ids that its addresses came under.


class Facts:
    """The stored state and the indexes on it. Code that takes only this can reach no rule."""

    def __init__(self, state: State | None = None, notes: Notes | None = None) -> None:
        self.state = state = state or State()
        self.topology = Topology(state)
        self.claims = Claims(state, self.topology, notes or Notes())
        self.tally = Tally(state, self.topology)
        self.macs = Macs(self.claims)
        self.marks = Marks(self.claims)
        self.backup = Backup(self.topology, self.claims)
        self.described = Described(state.map)
        self.joins = self.new_joins()
        self.renamed_reports: dict[int, Renamed] = {}  # Of expected entries. See `renaming`.
        self.expected: deque[Expected | None] = deque()  # The entries after `state.index`. See `prefetch`.
        self.reserved = Reserved(state.requests)
        # Sources that may have holds or arrivals.
        self.with_holds = {
            id for id, each in state.fleet.sources.items() if each.holding.holds or each.holding.arrivals
        }
        # How many sources declare each `gap_s`, other than 0.
        self.gaps_s = Counter(filter(None, (s.holding.gap_s for s in state.fleet.sources.values() if not s.retired)))
        self.stored_seen: tuple[object, int, int] = None, 0, 0  # How far `stored_volumes` has looked.
        self.answered_at = 0  # The last entry that brought an answer to a roll call.
        self.entry_format = 0  # Of the entry that is being applied.
        self.effects = Effects()
        self.decisions_at = deque[tuple[int, float]](maxlen=MAX_DECISION_TIMES)  # Index, and proposer's time of day.
        self.newcomers: dict[str, list[Connection]] = {}  # By host: those not yet known to be restarts or clones.
        for gateway in state.fleet.gateways.values():
            for connection in gateway.connections.values():
                if not connection.source:
                    self.newcomers.setdefault(connection.hello.host, []).append(connection)

    def since(self, switch: Switch) -> bool:
        """Returns whether the entry that is being applied was written by a release that has this switch."""
        return self.entry_format >= switch.first_format

    def new_joins(self) -> Joins:
        state, added = self.state, self.state.map.added_subnets.values()
        return Joins(self.backup.columns, state.backup.matches, state.requests.given, added, self.described)

    def notify(self, gateway: str, connection: int) -> None:
        """Notes that the gateway must be sent this connection's standing."""
        if (changes := self.effects.gateways.get(gateway)) is not None:
            changes.setdefault(connection, None)
        elif gateway:
            self.effects.gateways[gateway] = {connection: None}

    def changed(self, source: Source) -> None:
        """Notes that the source has changed, so that cover looks at it again and its gateway is told."""
        self.topology.touch_source(source)
        self.notify(source.gateway, source.connection)

    def backup_changed(self) -> None:
        """Renews the volumes' second ids and has keys judged again, once the backup is whole or has been dropped."""
        self.claims.rename_volumes(VolumeNames(backend_ids(self.backup.columns)))
        self.claims.join_volumes(self.state.backup.stored_as)
        self.claims.changed = self.claims.has_another_backup = True

    def audit(self, record: AuditRecord) -> None:
        self.state.audit.add(record)
