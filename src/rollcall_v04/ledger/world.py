"""The ledger's parts, wired together."""

from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field
from math import inf

from rollcall_v04.ledger.backup import Backup
from rollcall_v04.ledger.claimants import Claimants
from rollcall_v04.ledger.claims import Claims
from rollcall_v04.ledger.cover import Cover
from rollcall_v04.ledger.entries import Entry
from rollcall_v04.ledger.held_astray import HeldAstray
from rollcall_v04.ledger.intake import Parcel
from rollcall_v04.ledger.judging import Judging
from rollcall_v04.ledger.reported import Notes
from rollcall_v04.ledger.reserved import Reserved
from rollcall_v04.ledger.spaces import Spaces
from rollcall_v04.ledger.state import Connection, Source, State
from rollcall_v04.ledger.topology import Topology
from rollcall_v04.ledger.troubles import Troubles
from rollcall_v04.ledger.volume_names import VolumeNames, backend_ids
from rollcall_v04.model.errors import Unavailable
from rollcall_v04.model.protocol.gateway import Standing
from rollcall_v04.model.tables import Key
from rollcall_v04.model.views import AuditRecord

MAX_DECISIONS = 100_000
MAX_DECISION_TIMES = 1000
MAX_REFUSALS = 20_000
MAX_PROVISIONS = 20_000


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


class World:
    def __init__(self, state: State | None = None, notes: Notes | None = None) -> None:
        self.state = state = state or State()
        self.topology = Topology(state)
        self.claims = Claims(state, self.topology, notes or Notes())
        self.backup = Backup(self.topology)
        self.claimants = Claimants(state, self.topology, self.claims)
        self.cover = Cover(state, self.topology, self.claimants)
        self.held_astray = HeldAstray(state, self.topology, self.claims)
        self._spaces = Spaces(state, self.topology, self.claims, self.backup, self.held_astray)
        self._troubles = Troubles(state, self.topology, self.claims, self.backup, self._spaces)
        self._judging = Judging(state, self.topology, self.claims, self._spaces, self._troubles)
        self._judged = False
        self.expected: deque[Expected | None] = deque()  # The entries after `state.index`. See `prefetch`.
        self.reserved = Reserved(state.jobs.values())
        self.effects = Effects()
        self.travelled = deque[str](maxlen=0)  # VMs whose stays have changed, once `ledger.tracker` has made room.
        self.decisions_at = deque[tuple[int, float]](maxlen=MAX_DECISION_TIMES)  # Index, and proposer's time of day.
        self.spoiled = False  # A change failed half-way. Only the log can put that right.
        self.newcomers: dict[str, list[Connection]] = {}  # By host: those not yet known to be restarts or clones.
        for gateway in state.gateways.values():
            for connection in gateway.connections.values():
                if not connection.source:
                    self.newcomers.setdefault(connection.hello.host, []).append(connection)

    @property
    def troubles(self) -> Troubles:
        """Of every key. That can be a long wait, so whoever asks about a few uses `troubles_of`."""
        if self.claims.changed or not self._judged:
            self.judge()
        return self._troubles

    def troubles_of(self, table: str, key: Key) -> Troubles:
        """Right for this key and for those that it belongs to. Any other may be out of date."""
        if not self.judge(0):
            self._judging_step(self._judging.catch_up, table, key)
        return self._troubles

    def has_unbound(self, subnet: str) -> bool:
        """Whether a port has an address there that the registrar never held."""
        if not self.judge(0):
            self._judging_step(self._judging.check_registrar, subnet)
        return subnet in self._troubles.unbound

    @property
    def spaces(self) -> Spaces:
        self.judge(0)
        return self._spaces

    def judge(self, most: float = inf) -> bool:
        """Do now, for so many keys, what asking for `troubles` would have to wait for. Returns whether that was all.

        When it is called changes no answer."""
        self.check_sound()
        if self.claims.changed:
            self._judging_step(self._judging.collect)
            self.claims.changed, self._judged = False, not self._judging.backlog
        if most and not self._judged:
            self._judging_step(self._judging.advance, most)
            self._judged = not self._judging.backlog
        return self._judged

    def _judging_step(self, step: Callable[..., None], *arguments: object) -> None:
        self.spoiled = True
        step(*arguments)
        self.spoiled = False

    def check_sound(self) -> None:
        if self.spoiled:
            raise Unavailable("This replica's store has failed, and is starting again.")

    def backup_changed(self) -> None:
        """It has become whole, or has been dropped."""
        self.claims.rename_volumes(VolumeNames(backend_ids(self.backup.columns)))
        self._judging.backup_changed()
        self.claims.changed = True

    def notify(self, gateway: str, connection: int) -> None:
        if (changes := self.effects.gateways.get(gateway)) is not None:
            changes.setdefault(connection, None)
        elif gateway:
            self.effects.gateways[gateway] = {connection: None}

    def changed(self, source: Source) -> None:
        self.topology.touch_source(source)
        self.notify(source.gateway, source.connection)

    def audit(self, record: AuditRecord) -> None:
        """Refusals and provisions have their own bounds, so that a flood of them cannot push decisions out."""
        state = self.state
        own = {"decision": (state.decisions, MAX_DECISIONS), "provision": (state.provisions, MAX_PROVISIONS)}
        records, limit = own.get(record.kind, (state.refusals, MAX_REFUSALS))
        records.append(record)
        if len(records) > limit:
            del records[: limit // 10]
