"""The route table. The server and the OpenAPI document are both made from it."""

from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from typing import Annotated, Any, Literal

from msgspec import Meta
from msgspec.structs import replace

from rollcall.model import handback, request_ids, requests, standby, views
from rollcall.model.blocks import MAX_BLOCK_BYTES
from rollcall.model.errors import BadInput, Refused
from rollcall.model.feed import FeedPage, FeedQuery
from rollcall.model.recovery import Recovery
from rollcall.model.replicas import Members
from rollcall.model.requests import Id, Request, Text
from rollcall.model.service import Lane, Service
from rollcall.model.signed import Signed
from rollcall.model.views import MachineView
from rollcall.replica.api.http import LARGER_DECISIONS
from rollcall.replica.api.standing import Standing

Role = Literal["read", "provision", "operate"]
RANK = {"read": 1, "provision": 2, "operate": 3}  # Each role may do all that the lower ones may.

# Requests under way at once, by lane; more are shed. Lanes keep a flood of one kind from shutting out the others.
LANE_LIMITS: dict[Lane, int] = {
    "status": 64,
    "probe": 1024,
    "read": 512,
    "survey": 16,
    "export": 2,
    "provision": 1024,
    "decide": 16,
    "upload": 32,
}

OUTCOME_STATUS = {"created": 200, "uncertain": 202, "refused": 409, "lapsed": 410, "reserved": 201, "cancelled": 410}
Limit = Annotated[int, Meta(ge=0, le=100_000)]


class Search(Request, frozen=True, kw_only=True):
    text: Id


class AuditQuery(Request, frozen=True, kw_only=True):
    kind: Literal["", "decision", "members", "provision", "refused-command", "turned-away"] = ""
    limit: Annotated[int, Meta(ge=1, le=100_000)] = 100
    until: Annotated[int, Meta(ge=0, le=1 << 62)] = 0  # The last log index to include. 0: the newest.


class DiffQuery(Request, frozen=True, kw_only=True):
    project: Text = ""
    limit: Limit = 1000
    offset: Annotated[int, Meta(ge=0, lt=2**32)] = 0


class ProjectQuery(Request, frozen=True, kw_only=True):
    project: Id


class LaneQuery(Request, frozen=True, kw_only=True):
    lane: requests.Text = ""


class RecoveryQuery(Request, frozen=True, kw_only=True):
    with_repair: bool = False


class PlanQuery(Request, frozen=True, kw_only=True):
    plan: Id


class PartQuery(Request, frozen=True, kw_only=True):
    backup: Id
    part: Limit


@dataclass(slots=True)
class Call:
    """One checked request."""

    service: Service
    relay: Service  # The same, but its answers stay encoded, and can only be passed on.
    standing: Standing
    machine: Callable[[], Awaitable[MachineView]]
    revocations: Callable[[], list[Signed]]
    directory: Callable[[], list[Signed]]
    who: str
    serial: str
    query: Any
    body: Any
    since: float  # As in `Connection.quiet_since`.


@dataclass(frozen=True, slots=True)
class Route:
    method: str
    path: str
    summary: str
    run: Callable[[Call], Awaitable[Any]]
    answer: Any  # The type of the JSON answer. `bytes`: `run` gives a stream. None: no body.
    lane: Lane
    role: Role = "read"
    query: type[Request] | None = None
    body: type[Request] | type[bytes] | None = None
    max_bytes: int = 64 << 10


async def _replica(call: Call) -> views.ReplicaView:
    await call.standing.store_answers()
    return call.standing.replica()


async def _machine(call: Call) -> MachineView:
    return await call.machine()


async def _revocations(call: Call) -> list[Signed]:
    return call.revocations()


async def _directory(call: Call) -> list[Signed]:
    return call.directory()


async def _export(call: Call) -> object:
    return call.service.export()


async def _forecast(call: Call) -> object:
    return call.service.forecast()


async def _snapshot(call: Call) -> object:
    return call.service.snapshot()


async def _provision(call: Call) -> views.Provisioned:
    if not call.body.request:
        raise BadInput("Object missing required field `request`", next_step="Give it an id of the form ERA-RANDOM.")
    request_ids.check(call.body)
    try:
        return await call.service.provision(call.body, call.who, serial=call.serial)
    except Refused as error:
        return views.Provisioned(
            request=call.body.request, vm=call.body.vm, outcome="refused", problem=views.Problem.of(error)
        )


async def _reserve(call: Call) -> views.Provisioned:
    call.body = replace(call.body, reserve=True)
    return await _provision(call)


# fmt: off
ROUTES = (
    Route("GET", "/v1/status", "The state of the rebuild. Without a quorum it answers anyway, marked stale.",
          lambda c: c.standing.status(), views.Status, "status"),
    Route("GET", "/v1/replica", "This replica's own role and term. Needs no quorum.",
          _replica, views.ReplicaView, "status"),
    Route("GET", "/v1/working", "Whether requests under way here are worth waiting for. Needs no quorum.",
          lambda c: c.standing.working(), bool, "probe"),
    Route("GET", "/v1/machine", "This replica's disk room, clock and certificate. Needs no quorum.",
          _machine, MachineView, "status"),
    Route("GET", "/v1/revocations", "The signed revocations that this replica knows of. Needs no quorum.",
          _revocations, list[Signed], "status"),
    Route("GET", "/v1/directory", "The signed admissions and removals of replicas so far. Needs no quorum.",
          _directory, list[Signed], "status"),
    Route("GET", "/v1/members", "The replicas, as this one knows and hears them. Needs no quorum.",
          lambda c: c.service.members(), Members, "status"),
    Route("GET", "/v1/era", "The present era, as in the status. A new request id is this, a hyphen and random text.",
          lambda c: c.relay.era(), str, "read"),
    Route("GET", "/v1/read", "The state of one resource.",
          lambda c: c.relay.read(c.query), views.Reading, "read", query=requests.Ref),
    Route("GET", "/v1/explain", "Why a resource is in its state, with every claim on it.",
          lambda c: c.relay.explain(c.query), views.Explanation, "read", query=requests.Ref),
    Route("GET", "/v1/search", "What has this id, address, MAC, VM name or project, and the VMs that have those.",
          lambda c: c.relay.search(c.query.text), list[views.Reading], "survey", query=Search),
    Route("GET", "/v1/list", "Resources of one kind, filtered.",
          lambda c: c.relay.listing(c.query), views.Listing, "survey", query=requests.Filter),
    Route("GET", "/v1/hosts", "Every expected host.",
          lambda c: c.relay.hosts(), list[views.HostView], "survey"),
    Route("GET", "/v1/scopes", "Every scope, and whom it waits for.",
          lambda c: c.relay.scopes(), list[views.ScopeView], "survey"),
    Route("GET", "/v1/queue", "The decisions left to the operator, weightiest first, with each conflict by itself.",
          lambda c: c.relay.queue(), list[views.QueueItem], "survey"),
    Route("GET", "/v1/queue-page", "A page of the queue, with like conflicts, or a lost site, as one item.",
          lambda c: c.relay.queue_page(c.query), views.QueuePage, "survey", query=requests.QueueQuery),
    Route("GET", "/v1/audit", "The newest audit records, oldest first.",
          lambda c: c.relay.audit(c.query.kind, c.query.limit, c.query.until), list[views.AuditRecord], "survey",
          query=AuditQuery),
    Route("GET", "/v1/diff", "What changed since the backup.",
          lambda c: c.relay.diff(c.query.project, c.query.limit, c.query.offset), views.Diff, "survey",
          query=DiffQuery),
    Route("GET", "/v1/changes", "What has happened to VMs since the cursor. With none, every VM comes first.",
          lambda c: c.relay.changes(c.query), FeedPage, "survey", query=FeedQuery),
    Route("GET", "/v1/account", "For one customer: what changed, and what Rollcall did. It shows nothing of others.",
          lambda c: c.relay.account(c.query.project), handback.Accounts, "survey", query=ProjectQuery),
    Route("GET", "/v1/drift", "Where a standby's backup and the machines differ.",
          lambda c: c.relay.drift(c.query), standby.Drift, "survey", query=standby.DriftQuery),
    Route("GET", "/v1/readiness", "What a standby's rebuild would give now, and whether that is within these bounds.",
          lambda c: c.relay.readiness(c.query), standby.Readiness, "survey", query=standby.Bounds),
    Route("GET", "/v1/history", "A standby's readiness, oldest first: hourly for a week, and daily for 400 days.",
          lambda c: c.relay.history(), list[views.Sample], "survey"),
    Route("GET", "/v1/forecast", "The export that a standby's rebuild would give now. It serves only for a trial.",
          _forecast, bytes, "export"),
    Route("GET", "/v1/port-states", "Which ports OVN has up, and which down.",
          lambda c: c.relay.port_states(), views.PortStates, "survey"),
    Route("GET", "/v1/losses", "What went with the hosts that are retired.",
          lambda c: c.relay.losses(), views.Losses, "survey"),
    Route("GET", "/v1/progress", "How far an applied plan has come.",
          lambda c: c.relay.progress(c.query.plan), views.Progress, "read", query=PlanQuery),
    Route("GET", "/v1/handback", "How far the hand-back has come, and which hosts the last one left.",
          lambda c: c.relay.handback(), handback.HandBack, "read"),
    Route("GET", "/v1/recovery", "The steps from the loss to standby, what the next waits for, and the time left.",
          lambda c: c.relay.recovery(c.query.with_repair), Recovery, "survey", query=RecoveryQuery),
    Route("GET", "/v1/guests", "By host, the power of each VM in a batch that the hand-back has or proposes.",
          lambda c: c.relay.guests(c.query.lane), handback.Guests, "survey", query=LaneQuery),
    Route("GET", "/v1/export", "Every table, from one log position, as a zstd-compressed tar stream.",
          _export, bytes, "export"),
    Route("GET", "/v1/snapshot", "The whole store, from one log position, for `rollcall snapshot restore`.",
          _snapshot, bytes, "export", "operate"),
    Route("POST", "/v1/provision", "Create a VM. Safe to repeat, at any replica, with the same `request`.",
          _provision, views.Provisioned, "provision", "provision", body=requests.Provision),
    Route("POST", "/v1/reserve", "Reserve addresses, a host and volumes for a VM that you build. Safe to repeat.",
          _reserve, views.Provisioned, "provision", "provision", body=requests.Provision),
    Route("POST", "/v1/cancel", "Free what a reservation's VM has not taken, after a roll call. Safe to repeat.",
          lambda c: c.service.cancel(c.body.request, c.who, serial=c.serial), views.Cancellation, "provision",
          "provision", body=requests.Cancel),
    Route("GET", "/v1/reservations", "Every reservation that still holds something, oldest first.",
          lambda c: c.relay.reservations(), list[views.ReservationView], "survey"),
    Route("POST", "/v1/draft", "Draft a plan. Changes nothing.",
          lambda c: c.relay.draft(c.body), views.Plan, "survey", "operate", body=requests.Goal, max_bytes=4 << 20),
    Route("POST", "/v1/write-off", "What retiring these hosts would write off. Changes nothing.",
          lambda c: c.relay.write_off(c.body), views.Losses, "survey", body=requests.Retire, max_bytes=4 << 20),
    Route("POST", "/v1/decide", "Record a decision, or apply an approved plan. Safe to repeat with the same `id`.",
          lambda c: c.service.decide(c.body, c.who, serial=c.serial, since=c.since),
          views.Decided, "decide", "operate",
          body=requests.Decision, max_bytes=max(LARGER_DECISIONS.values())),
    Route("POST", "/v1/rebuild", "Order the rebuild. Repeating it changes nothing.",
          lambda c: c.service.rebuild(c.body, c.who, serial=c.serial), views.Decided, "decide", "operate",
          body=requests.Rebuild),
    Route("POST", "/v1/change-members", "Add and remove replicas, or set zones. Answers once saved. Safe to repeat.",
          lambda c: c.service.change_members(c.body, c.who, serial=c.serial), Members, "decide", "operate",
          body=requests.ChangeMembers),
    Route("PUT", "/v1/backup", "Save one part of the backup that the order names.",
          lambda c: c.service.backup_part(c.query.backup, c.query.part, c.body, serial=c.serial), None, "upload",
          "operate", query=PartQuery, body=bytes, max_bytes=MAX_BLOCK_BYTES),
)
# fmt: on
