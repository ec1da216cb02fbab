"""What the blocking and the asyncio client have in common."""

import ssl
from abc import ABC, abstractmethod
from collections.abc import Callable, Coroutine, Iterator, Mapping
from contextlib import AbstractContextManager, nullcontext, suppress
from email.utils import formatdate
from functools import cached_property, partial
from pathlib import Path
from typing import Any, Generic, ParamSpec, Protocol, Self, TypeVar, overload

import msgspec

from rollcall.client import calls
from rollcall.client.calls import Call
from rollcall.client.lags import Lags
from rollcall.client.replies import Failure, Reply
from rollcall.client.turns import AT_ONCE, Turns
from rollcall.common import config
from rollcall.common.config import ClientConfig
from rollcall.common.net import tls
from rollcall.common.net.directory import Directory
from rollcall.common.net.documents import Documents
from rollcall.common.net.revocations import Revocations
from rollcall.model.errors import BadInput
from rollcall.model.signed import Signed

P = ParamSpec("P")
T = TypeVar("T")

CONNECT_TIMEOUT_S = 3


def dated(headers: dict[str, str]) -> dict[str, str]:
    """Returns these with the time, by which a replica learns that its machine was frozen."""
    return headers | {"Date": formatdate(usegmt=True)}


class _Blocking(Protocol):
    def call(self, call: Call[T]) -> T: ...


class _Awaiting(Protocol):
    async def call(self, call: Call[T]) -> T: ...


class _Method(Generic[P, T]):
    """A function of `calls` as a method, which gives the result, or on the asyncio client something to await."""

    def __init__(self, make: Callable[P, Call[T]]) -> None:
        self._make = make

    @overload
    def __get__(self, client: _Blocking, _: type) -> Callable[P, T]: ...
    @overload
    def __get__(self, client: _Awaiting, _: type) -> Callable[P, Coroutine[None, None, T]]: ...
    def __get__(self, client: _Blocking | _Awaiting, _: type) -> Callable[P, Any]:
        return lambda *args, **kwargs: client.call(self._make(*args, **kwargs))


def check_replica(connection: ssl.SSLSocket | ssl.SSLObject) -> None:
    """Our CA also certifies clients and gateways, and none of them may pose as a replica."""
    if (role := tls.identity(dict(connection.getpeercert() or {})).role) != "replica":
        raise ssl.SSLCertVerificationError(1, f"its certificate has the role {role!r}, not 'replica'")


class BaseClient(ABC):
    """`timeout_s` bounds each call, retries included. `rollcall.client.calls` describes the methods."""

    status = _Method(calls.status)
    replica = _Method(calls.replica)
    machine = _Method(calls.machine)
    members = _Method(calls.members)
    change_members = _Method(calls.change_members)
    read = _Method(calls.read)
    explain = _Method(calls.explain)
    search = _Method(calls.search)
    listing = _Method(calls.listing)
    hosts = _Method(calls.hosts)
    reservations = _Method(calls.reservations)
    cancel = _Method(calls.cancel)
    scopes = _Method(calls.scopes)
    queue = _Method(calls.queue)
    queue_page = _Method(calls.queue_page)
    audit = _Method(calls.audit)
    diff = _Method(calls.diff)
    changes = _Method(calls.changes)
    account = _Method(calls.account)
    drift = _Method(calls.drift)
    readiness = _Method(calls.readiness)
    history = _Method(calls.history)
    port_states = _Method(calls.port_states)
    losses = _Method(calls.losses)
    write_off = _Method(calls.write_off)
    draft = _Method(calls.draft)
    progress = _Method(calls.progress)
    handback = _Method(calls.handback)
    recovery = _Method(calls.recovery)
    guests = _Method(calls.guests)
    rebuild = _Method(calls.rebuild)
    backup_part = _Method(calls.backup_part)

    def __init__(self, config: ClientConfig, timeout_s: float = 20, *, follows: bool = True) -> None:
        """If it `follows`, `self.config.servers` keeps up with the replicas that are added and removed."""
        if not config.servers:
            raise BadInput("the client's config lists no servers")
        self.config, self.timeout_s = config, timeout_s
        self.preferred = config.servers[0]  # The last one that gave a final answer.
        self.answered_at: dict[tuple[str, str], float] = {}  # By server and method: its last final answer,
        self.answered_in: dict[tuple[str, str], float] = {}  # and how long that took.
        self._era = ""  # As last heard.
        self.lags = Lags()
        self.turns = {lane: Turns(partial(self._most_calls, lane)) for lane in AT_ONCE}
        self._tls = tls.context(config.credentials, server=False)
        self.revocations, self.directory = Revocations(config.credentials), Directory(config.credentials)
        self._configured = config.servers if follows else None
        self._fetched: dict[tuple[str, str], str] = {}  # By server and call: the digest when it was last asked.
        self._follow()

    def _most_calls(self, lane: str) -> int:
        return AT_ONCE[lane] * len(self.config.servers)

    def _follow(self) -> None:
        if self._configured and (servers := self.directory.follow(self._configured, "api")) != self.config.servers:
            self.config = msgspec.structs.replace(self.config, servers=servers)
            self.preferred = self.preferred if self.preferred in servers else servers[0]

    @property
    def former_servers(self) -> list[str]:
        return self.directory.former(self._configured or (), "api")

    @abstractmethod
    def call(self, call: Call[Any]) -> Any: ...

    def _must_fetch(self, server: str, headers: Mapping[str, str]) -> Iterator[tuple[Call[list[Signed]], Documents]]:
        """The calls for any signed documents that, by this answer, its server may have and this client lack."""
        for call, known in ((calls.REVOCATIONS, self.revocations), (calls.DIRECTORY, self.directory)):
            if (digest := headers.get(known.digest_header)) not in (None, self._fetched.get((server, call.target))):
                self._fetched[server, call.target] = digest or ""
                if digest != known.digest:
                    yield call, known

    def _learn(self, server: str, call: Call[list[Signed]], known: Documents, reply: Reply | Failure) -> None:
        """After a failure, the server's next answer has it asked again."""
        with suppress(msgspec.DecodeError, UnicodeError, BadInput):  # The last: operator.pub cannot be read.
            known.learn(msgspec.json.decode(getattr(reply, "body", b""), type=call.answer))
            return self._follow()
        self._fetched.pop((server, call.target), None)

    def timing(self, server: str, call: Call[Any]) -> AbstractContextManager[None]:
        return self.lags.timing(server) if call.point else nullcontext()

    def attempt_s(self, call: Call[Any]) -> float:
        """Giving up on a costly call that is merely slow would start it again elsewhere."""
        return max(call.attempt_s, self.timeout_s) if call.costly else call.attempt_s

    @cached_property
    def certificate_expires_at(self) -> float:
        from rollcall.common.net.pki import certificate_expiry  # Slow to import, and few commands need it.

        return certificate_expiry(self.config.credentials)

    @classmethod
    def from_file(cls, path: Path, timeout_s: float = 20) -> Self:
        return cls(config.load(path, ClientConfig), timeout_s)

    def only(self, server: str, timeout_s: float | None = None) -> Self:
        """A new client that asks this one replica."""
        return type(self)(
            msgspec.structs.replace(self.config, servers=[server]), timeout_s or self.timeout_s, follows=False
        )
