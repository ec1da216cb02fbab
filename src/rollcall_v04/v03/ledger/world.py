"""The ledger's parts, wired together."""

from dataclasses import dataclass, field

from rollcall_v04.model.errors import Unavailable
from rollcall_v04.v03.ledger.backup import Backup
from rollcall_v04.v03.ledger.claims import Claims
from rollcall_v04.v03.ledger.cover import Cover
from rollcall_v04.v03.ledger.reported import Notes
from rollcall_v04.v03.ledger.reserved import Reserved
from rollcall_v04.v03.ledger.state import Connection, Source, State
from rollcall_v04.v03.ledger.topology import Topology
from rollcall_v04.v03.ledger.troubles import Troubles
from rollcall_v04.v03.model.views import AuditRecord
from rollcall_v04.v03.protocol.gateway import Standing

MAX_DECISIONS = 100_000
MAX_REFUSALS = 20_000


@dataclass(slots=True)
class Effects:
    """Whom to tell about the entries applied since the driver last looked."""

    gateways: dict[str, dict[int, Standing | None]] = field(default_factory=dict)  # None: look the standing up.
    everyone: bool = False
    barred: list[str] = field(default_factory=list)  # Hosts that came with a revoked certificate.
    finished: list[str] = field(default_factory=list)  # Ids of requests, decisions and backup parts.


class World:
    def __init__(self, state: State | None = None, notes: Notes | None = None) -> None:
        self.state = state = state or State()
        self.topology = Topology(state)
        self.claims = Claims(state, self.topology, notes or Notes())
        self.backup = Backup(self.topology)
        self.cover = Cover(state, self.topology)
        self.troubles = Troubles(state, self.topology, self.claims, self.backup)
        self.reserved = Reserved(state.jobs.values())
        self.effects = Effects()
        self.spoiled = False  # A change failed half-way. Only the log can put that right.
        self.newcomers: dict[str, list[Connection]] = {}  # By host: those not yet known to be restarts or clones.
        for gateway in state.gateways.values():
            for connection in gateway.connections.values():
                if not connection.source:
                    self.newcomers.setdefault(connection.hello.host, []).append(connection)

    def catch_up(self) -> None:
        """Rows merge lazily, in bulk. Call this before asking anything; when it is called changes no answer."""
        if self.spoiled:
            raise Unavailable("This replica's store has failed, and is starting again.")
        self.spoiled = True
        self.claims.merge()
        self.troubles.refresh()
        self.spoiled = False

    def catch_up_if_full(self) -> None:
        if self.claims.intake.full:
            self.catch_up()

    def notify(self, gateway: str, connection: int) -> None:
        if gateway:
            self.effects.gateways.setdefault(gateway, {}).setdefault(connection, None)

    def changed(self, source: Source) -> None:
        self.topology.touch(source.host)
        self.notify(source.gateway, source.connection)

    def audit(self, record: AuditRecord) -> None:
        """Refusals have their own bound, so that a flood of them cannot push decisions out."""
        decision = record.kind == "decision"
        records, limit = (self.state.decisions, MAX_DECISIONS) if decision else (self.state.refusals, MAX_REFUSALS)
        records.append(record)
        if len(records) > limit:
            del records[: limit // 10]
