"""What the blocking and the asyncio client have in common."""

import ssl
from abc import ABC, abstractmethod
from collections.abc import Callable, Coroutine, Mapping
from contextlib import AbstractContextManager, nullcontext, suppress
from functools import cached_property
from pathlib import Path
from typing import TYPE_CHECKING, Any, Generic, ParamSpec, Self, TypeVar, overload

import msgspec

from rollcall.client import calls
from rollcall.client.calls import Call
from rollcall.client.lags import Lags
from rollcall.common import config
from rollcall.common.config import ClientConfig
from rollcall.common.net import tls
from rollcall.common.net.revocations import DIGEST_HEADER, Revocations
from rollcall.model.errors import BadInput

if TYPE_CHECKING:
    from rollcall.client.aio import AsyncClient
    from rollcall.client.blocking import Client
    from rollcall.client.failover import Failure, Reply

P = ParamSpec("P")
T = TypeVar("T")

CONNECT_TIMEOUT_S = 3


class _Method(Generic[P, T]):
    """A function of `calls` as a method, which gives the result, or on the asyncio client something to await."""

    def __init__(self, make: Callable[P, Call[T]]) -> None:
        self._make = make

    @overload
    def __get__(self, client: "Client", _: type) -> Callable[P, T]: ...
    @overload
    def __get__(self, client: "AsyncClient", _: type) -> Callable[P, Coroutine[None, None, T]]: ...
    def __get__(self, client: "BaseClient", _: type) -> Callable[P, Any]:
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
    read = _Method(calls.read)
    explain = _Method(calls.explain)
    search = _Method(calls.search)
    listing = _Method(calls.listing)
    hosts = _Method(calls.hosts)
    scopes = _Method(calls.scopes)
    queue = _Method(calls.queue)
    queue_page = _Method(calls.queue_page)
    audit = _Method(calls.audit)
    diff = _Method(calls.diff)
    losses = _Method(calls.losses)
    write_off = _Method(calls.write_off)
    draft = _Method(calls.draft)
    progress = _Method(calls.progress)
    rebuild = _Method(calls.rebuild)
    backup_part = _Method(calls.backup_part)
    provision = _Method(calls.provision)

    def __init__(self, config: ClientConfig, timeout_s: float = 20) -> None:
        if not config.servers:
            raise BadInput("the client's config lists no servers")
        self.config, self.timeout_s = config, timeout_s
        self.preferred = config.servers[0]  # The last one that gave a final answer.
        self.answered_at: dict[tuple[str, str], float] = {}  # By server and method: its last final answer.
        self.lags = Lags(config.servers)
        self._tls = tls.context(config.credentials, server=False)
        self.revocations = Revocations(config.credentials)
        self._fetched: dict[str, str] = {}  # By server: the digest of its revocations when it was last asked for them.

    @abstractmethod
    def call(self, call: Call[Any]) -> Any: ...

    def _must_fetch(self, server: str, headers: Mapping[str, str]) -> bool:
        """Whether this answer shows that its server may know of revocations that this client does not."""
        if (digest := headers.get(DIGEST_HEADER)) is None or digest == self._fetched.get(server):
            return False
        self._fetched[server] = digest
        return digest != self.revocations.digest

    def _learn(self, server: str, reply: "Reply | Failure") -> None:
        """From the answer to `calls.REVOCATIONS`. After a failure, the server's next answer has it asked again."""
        with suppress(msgspec.DecodeError, UnicodeError):
            self.revocations.learn(msgspec.json.decode(getattr(reply, "body", b""), type=calls.REVOCATIONS.answer))
            return
        self._fetched.pop(server, None)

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
        return type(self)(msgspec.structs.replace(self.config, servers=[server]), timeout_s or self.timeout_s)
