"""Everything the ledger remembers besides rows. It is saved in snapshots as it stands, so fields are only added."""

import msgspec

from rollcall.model import views
from rollcall.model.signed import Signed
from rollcall.model.tables import Key
from rollcall.replica.facts.fleet.state import Gateway, Map, Source
from rollcall.replica.facts.moves.state import Itinerary
from rollcall.replica.facts.operator import Chore, Release
from rollcall.replica.facts.plans import LastCall, Run
from rollcall.replica.facts.proofs import Proof
from rollcall.replica.facts.requests.state import Choice, Created, Job


class State(msgspec.Struct):
    index: int = 0
    at: float = 0  # A time of day to show, never to measure with.
    ticks: list[tuple[int, float]] = []  # See `clock`.
    store: str = ""
    terms: list[tuple[int, int, bytes]] = []  # First index, term and nonce.

    ordered: bool = False
    signed: Signed | None = None  # None: only observing.
    generation: int = 0
    highest_generation: int = 0
    rolled_back: str = ""  # The host that noticed.
    unvouched: set[int] = set()  # Sources that were reachable before a cold start, and for which provisions still wait.
    cold: int = 0  # The index of the last cold start.
    cold_before_advance: int = 0  # The last one that an advance followed, as it does a restore.
    added_before_loss: list[str] = []  # The subnets that an operator had added by that advance.
    never_heard: dict[
        str, int
    ] = {}  # Hosts that had not reported by a cold start after the order, with the first such.
    has_settled: bool = False  # Every agent that could answer has done so, once in this generation.
    backup: str = ""
    trusted_backup: str = ""  # One that the operator vouches for, however foreign it seems.
    backup_read_as: str = ""  # Its name while it was being read.
    backup_parts: int = 0
    backup_missing: set[int] = set()
    backup_index: int = 0
    roster: bool = False

    gateways: dict[str, Gateway] = {}
    expired: dict[str, int] = {}
    sources: dict[int, Source] = {}
    last_source: int = 0
    round: int = 0
    round_wanted: int = 0  # The last baseline or return: no cover until everyone answers a later call.
    seal_call: int = 0  # The last round that was called for a seal.
    removed_index: int = 0
    changed_index: int = 0
    map: Map = msgspec.field(default_factory=Map)

    attested: dict[str, bool] = {}  # False once the host has been heard from: it is evidently not off.
    once_attested: set[str] = set()
    sealed: dict[str, int] = {}
    untrusted_registrars: dict[str, str] = {}  # subnet -> evidence
    untrusted_reaches: dict[str, str] = {}
    releases: dict[str, Release] = {}  # By subnet.
    released: dict[tuple[str, str], int] = {}
    listed_since: dict[Key, int] = {}  # Released rows of earlier backups, by subnet, address and port: when each came.
    abandoned: dict[str, int] = {}
    own_exports: dict[Key, int] = {}  # By volume and client: when the provision that made it was asked for.
    revoked: set[str] = set()
    revocations: list[Signed] = []  # Those that the operator signed.
    secret: bytes = b""  # See `gateway.core.receipts`. Empty until there is a generation.
    receipts_from: int = 0  # If the secret is newer than the generation: its index.

    jobs: dict[str, Job] = {}
    choices: dict[str, Choice] = {}  # By VM, for jobs that have had no try yet.
    created: dict[str, Created] = {}
    refused: dict[str, views.Problem] = {}  # By request id.
    # A digest of each request id's first terms: of those under way, of those that made a VM, and of `refused`.
    open_terms: dict[str, bytes] = {}
    created_terms: dict[str, bytes] = {}
    refused_terms: dict[str, bytes] = {}
    decided_terms: dict[str, bytes] = {}  # The same for decisions.
    spent_ids: dict[int, bytes] = {}  # Six bytes for each id that those have dropped. See `terms`.
    provisions: list[views.AuditRecord] = []
    decided: dict[str, tuple[views.Decided | None, views.Problem | None]] = {}
    runs: dict[str, Run] = {}
    decisions: list[views.AuditRecord] = []
    refusals: list[views.AuditRecord] = []
    chores: list[Chore] = []
    slices: int = 0  # How many `Continue` entries there have been.
    proofs: dict[str, Proof] = {}  # By table: the last that the whole fleet gave.
    subnet_proofs: dict[str, Proof] = {}  # Later ones, from a subnet's own reach.
    proofs_sought: tuple[int, int, int] = (0, 0, 0)  # The last occasion on which they were looked for.
    subnets_due: tuple[int, int] = (0, 0)  # The place of the next subnet to look at, and how many are left.
    vanished: dict[str, int] = {}  # By subnet: when one of its addresses last left a host. It may be on another.
    written_off: int = 0  # The last time that a host was attested or retired.
    itineraries: dict[str, dict[str, Itinerary]] = msgspec.field(default_factory=lambda: {"vms": {}, "ports": {}})
    bygone: dict[tuple[str, str], None] = {}  # Itineraries whose rows history has dropped, oldest first.
    abandoned_ports: dict[str, int] = {}  # Those that migrate with no VM.
    spared: dict[str, set[str]] = {}  # By subnet: the addresses that something still held at its last release.
    unheard_at_release: dict[str, int] = {}  # By host: the last release that came before its first answer.
    last_calls: dict[str, LastCall] = {}  # Of each plan that is running.
    spoken: dict[str, int] = {}  # By subject: the last decision on it, oldest first. See `lateness`.
    spoken_floor: int = 0  # Subjects before this index may have been dropped.
    cold_before_loss: int = 0  # The last cold start after which the store proved to be rolled back. For the planner.
    # By VM id and address: when a request that has made nothing first ordered that binding, since what may have been a
    # restore. For the planner.
    own_bindings: dict[str, dict[str, int]] = {}
    # `cold_before_advance`, leaving out advances by which every agent had vouched. None: the same. For the planner.
    cold_in_doubt: int | None = None

    @property
    def awaits_vouching(self) -> bool:
        return bool(self.unvouched)

    @property
    def granting(self) -> bool:
        return any(chore.kind == "grant" for chore in self.chores)

    @property
    def term(self) -> int:
        return self.terms[-1][1] if self.terms else 0

    @property
    def reports_count(self) -> bool:
        """Whether reports count towards cover: agents are being fenced, and the backup has said whom to expect."""
        return self.signed is not None and not self.backup_missing and not self.rolled_back
