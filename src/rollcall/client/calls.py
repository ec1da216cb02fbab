"""The API's operations as values, shared by both clients. Every one is safe to send twice, and to several replicas."""

import dataclasses
import secrets
from collections.abc import Callable, Sequence
from typing import Generic, TypeVar
from urllib.parse import urlencode

import msgspec
from msgspec.structs import asdict, replace

from rollcall.model import requests, standby, views
from rollcall.model.errors import BadInput
from rollcall.model.feed import FeedPage, FeedQuery
from rollcall.model.handback import Accounts, Guests, HandBack
from rollcall.model.recovery import Recovery
from rollcall.model.replicas import Members
from rollcall.model.request_ids import vm_for
from rollcall.model.signed import Signed
from rollcall.model.views import MachineView

T = TypeVar("T")

SURVEY_S = 120


class Ignored(Exception):
    """No attempt of a call has had any effect."""


@dataclasses.dataclass(frozen=True, slots=True)
class Call(Generic[T]):
    method: str
    target: str
    answer: type[T]
    body: bytes | None = None
    content_type: str = "application/json"
    patience_s: float = 0.3  # With no answer after this long, another replica is asked as well.
    attempt_s: float = 3  # One replica is given up on after this long.
    costly: bool = False  # Another is asked only if the first says, or shows, that it is not at work.
    point: bool = False  # It takes any replica the same short time, so it shows which ones lag.
    streams: bool = False
    final: Callable[[T], bool] = lambda _: True  # Any other answer is returned only for want of a better one.
    one_pass: bool = False  # Return such an answer as soon as each replica has had its turn.
    unknown: Callable[[views.Problem], T] | None = None  # Makes the result for a write that got no answer.
    ignored: Callable[[T], bool] = lambda _: False  # If every attempt gets such an answer, it raises `Ignored`.
    is_void_without_quorum: bool = False  # So an attempt that got `no-quorum` counts as ignored too.
    lands_late: bool = False  # The store remembers no refusal of it, so a copy that is still out may take effect.

    @property
    def lane(self) -> str:
        """Calls of one lane wait for each other, and for no others."""
        return "point" if self.point else self.method


ERA = Call("GET", "/v1/era", str, point=True)
WORKING = Call("GET", "/v1/working", bool)
REVOCATIONS = Call("GET", "/v1/revocations", list[Signed])
DIRECTORY = Call("GET", "/v1/directory", list[Signed])


def _target(name: str, query: dict[str, object]) -> str:
    try:
        return f"/v1/{name}?{urlencode({key: value for key, value in query.items() if value != ''})}".rstrip("?")
    except UnicodeError as error:
        raise BadInput(f"text must be valid Unicode: {error}") from error


def _json(request: requests.Request) -> bytes:
    try:
        return msgspec.json.encode(request)
    except (UnicodeError, OverflowError) as error:
        raise BadInput(f"cannot send this request: {error}") from error


def lookup(name: str, answer: type[T], **query: object) -> Call[T]:
    return Call("GET", _target(name, query), answer, point=name == "read")


def survey(name: str, answer: type[T], **query: object) -> Call[T]:
    """A read that may take the store a while."""
    return Call("GET", _target(name, query), answer, patience_s=1.5, attempt_s=SURVEY_S, costly=True)


def _order(name: str, answer: type[T], request: requests.Request) -> Call[T]:
    return Call("POST", f"/v1/{name}", answer, _json(request), patience_s=1.5, attempt_s=30, costly=True)


def status(*, allow_stale: bool = True) -> Call[views.Status]:
    """If no replica has a quorum, one replica's memory, marked stale; or with `allow_stale` off, `Unavailable`."""
    return Call("GET", "/v1/status", views.Status, attempt_s=5, final=lambda s: not s.stale, one_pass=allow_stale)


def replica() -> Call[views.ReplicaView]:
    """The view of whichever replica answers. Use `only` to choose one."""
    return Call("GET", "/v1/replica", views.ReplicaView)


def machine() -> Call[MachineView]:
    return Call("GET", "/v1/machine", MachineView)


def members() -> Call[Members]:
    """As whichever replica answers knows them."""
    return Call("GET", "/v1/members", Members)


def change_members(
    add: Sequence[Signed] = (), remove: Sequence[Signed] = (), zones: dict[int, str] | None = None, after: int = 0
) -> Call[Members]:
    """Takes signed admissions and removals. The change goes on by itself until the answer waits for nothing."""
    request = requests.ChangeMembers(add=list(add), remove=list(remove), zones=zones or {}, after=after)
    return Call("POST", "/v1/change-members", Members, _json(request), patience_s=0.75, attempt_s=5, lands_late=True)


def read(ref: requests.Ref) -> Call[views.Reading]:
    return lookup("read", views.Reading, **asdict(ref))


def explain(ref: requests.Ref) -> Call[views.Explanation]:
    return lookup("explain", views.Explanation, **asdict(ref))


def progress(plan: str) -> Call[views.Progress]:
    return lookup("progress", views.Progress, plan=plan)


def handback() -> Call[HandBack]:
    """Only how far it has come: `rollcall.client.handback` has the procedure."""
    return lookup("handback", HandBack)


def recovery(*, with_repair: bool = False) -> Call[Recovery]:
    return survey("recovery", Recovery, with_repair=with_repair)


def guests(lane: str) -> Call[Guests]:
    """Returns those of the batch that this lane of the hand-back has, or proposes."""
    return survey("guests", Guests, lane=lane)


def search(text: str) -> Call[list[views.Reading]]:
    return survey("search", list[views.Reading], text=text)


def listing(wanted: requests.Filter) -> Call[views.Listing]:
    return survey("list", views.Listing, **asdict(wanted))


def hosts() -> Call[list[views.HostView]]:
    return survey("hosts", list[views.HostView])


def scopes() -> Call[list[views.ScopeView]]:
    return survey("scopes", list[views.ScopeView])


def queue() -> Call[list[views.QueueItem]]:
    return survey("queue", list[views.QueueItem])


def queue_page(wanted: requests.QueueQuery) -> Call[views.QueuePage]:
    return survey("queue-page", views.QueuePage, **asdict(wanted))


def audit(kind: str = "", limit: int = 100, until: int = 0) -> Call[list[views.AuditRecord]]:
    return survey("audit", list[views.AuditRecord], kind=kind, limit=limit, until=until or "")


def diff(project: str = "", limit: int = 1000, offset: int = 0) -> Call[views.Diff]:
    return survey("diff", views.Diff, project=project, limit=limit, offset=offset)


def changes(wanted: FeedQuery) -> Call[FeedPage]:
    """`Refused` with the code `too-far-behind` or `history-replaced` means: begin again with no cursor."""
    return survey("changes", FeedPage, **asdict(wanted))


def account(project: str) -> Call[Accounts]:
    return survey("account", Accounts, project=project)


def drift(wanted: standby.DriftQuery | None = None) -> Call[standby.Drift]:
    return survey("drift", standby.Drift, **asdict(wanted or standby.DriftQuery()))


def readiness(bounds: standby.Bounds | None = None) -> Call[standby.Readiness]:
    return survey("readiness", standby.Readiness, **asdict(bounds or standby.Bounds()))


def history() -> Call[list[views.Sample]]:
    return survey("history", list[views.Sample])


def port_states() -> Call[views.PortStates]:
    return survey("port-states", views.PortStates)


def losses() -> Call[views.Losses]:
    return survey("losses", views.Losses)


def write_off(what: requests.Retire) -> Call[views.Losses]:
    """What the decision would write off. It changes nothing."""
    return Call("POST", "/v1/write-off", views.Losses, _json(what), patience_s=1.5, attempt_s=SURVEY_S, costly=True)


def draft(goal: requests.Goal) -> Call[views.Plan]:
    return Call("POST", "/v1/draft", views.Plan, _json(goal), patience_s=1.5, attempt_s=SURVEY_S, costly=True)


def decide(what: requests.Act, why: str = "", *, id: str = "", after: int = 0) -> Call[views.Decided]:
    """Decisions with the same `id` count once. By default it is random, so a repeat is a new decision: the clients
    then ask for the log's index first, as `after`, so that this one cannot land behind its repeat."""
    id = id or secrets.token_hex(16)
    decision = requests.Decision(id=id, what=what, why=why, after=after)  # type: ignore[arg-type]
    return _order("decide", views.Decided, decision)


def rebuild(order: requests.Rebuild) -> Call[views.Decided]:
    """Only the order: `rollcall.client.rebuild` has the whole procedure."""
    return Call("POST", "/v1/rebuild", views.Decided, _json(order), patience_s=0.75, attempt_s=30)


def backup_part(backup: str, number: int, block: bytes) -> Call[None]:
    target = _target("backup", {"backup": backup, "part": number})
    # Each further replica that is asked puts another copy into a log that is already behind.
    return Call("PUT", target, type(None), block, "application/octet-stream", patience_s=1.5, attempt_s=30, costly=True)


def reservations() -> Call[list[views.ReservationView]]:
    return survey("reservations", list[views.ReservationView])


def cancel(request: str) -> Call[views.Cancellation]:
    """Your word that you build nothing more on this request's reservation."""
    return dataclasses.replace(_order("cancel", views.Cancellation, requests.Cancel(request=request)), lands_late=True)


def request_id(era: str) -> str:
    return f"{era}-{secrets.token_hex(16)}"


def first_provision(request: requests.Provision, era: str) -> Call[views.Provisioned]:
    """Under a new id that nobody else knows. So if this call is ignored, as when the era is over, no other can act."""
    call = provision(replace(request, request=request_id(era)))
    return dataclasses.replace(call, ignored=lambda result: result.ignored, is_void_without_quorum=not request.reserve)


def provision(request: requests.Provision) -> Call[views.Provisioned]:
    """`refused` only if the store said so; `uncertain` if it may have the request and no outcome came.

    Raises `Unavailable` only if no replica can have received it. To learn more, send the same request again.
    """
    return Call(
        "POST",
        "/v1/provision",
        views.Provisioned,
        _json(request),
        patience_s=0.75,
        attempt_s=20,
        final=lambda result: result.outcome != "uncertain",
        unknown=lambda problem: views.Provisioned(
            request=request.request, vm=vm_for(request), outcome="uncertain", problem=problem
        ),
    )
