"""The synchronous client. Each attempt runs in a thread of its own, so that a hung replica holds nothing up."""

import contextlib
import ssl
import threading
import time
from collections.abc import Iterator
from functools import cached_property
from queue import Empty, SimpleQueue
from typing import Any, Self, TypeVar, cast

import msgspec
from urllib3 import BaseHTTPResponse, HTTPSConnectionPool
from urllib3.connection import HTTPSConnection
from urllib3.exceptions import HTTPError

from rollcall.client import calls
from rollcall.client.base import CONNECT_TIMEOUT_S, BaseClient, check_replica, dated
from rollcall.client.calls import Call
from rollcall.client.failover import Failover
from rollcall.client.replies import Failure, Reply
from rollcall.common.config import BadAddress, split_address
from rollcall.common.net import tls
from rollcall.common.net.revocations import Revocations
from rollcall.model.errors import Unavailable
from rollcall.model.requests import Act, Provision
from rollcall.model.views import Decided, Provisioned

T = TypeVar("T")

MOST_IDLE = 64  # Connections to one replica.
STREAM_TIMEOUT_S = 120


class _NotSent(Exception):
    """urllib3 would not tell a handshake that failed from an answer that did."""


class _Connection(HTTPSConnection):
    def __init__(self, *arguments: Any, revocations: Revocations, **options: Any) -> None:
        super().__init__(*arguments, **options)
        self._revocations = revocations

    def request(self, *arguments: Any, **options: Any) -> None:
        """The pool has connected by now, perhaps long ago."""
        try:
            if self._revocations.serials:
                self._revocations.check(tls.identity(dict(cast(ssl.SSLSocket, self.sock).getpeercert() or {})))
        except OSError as error:
            self.close()
            raise _NotSent(error) from error
        super().request(*arguments, **options)

    def connect(self) -> None:
        later, self.timeout = self.timeout, CONNECT_TIMEOUT_S
        try:
            super().connect()
            check_replica(cast(ssl.SSLSocket, self.sock))
        except (OSError, HTTPError) as error:
            self.close()
            raise _NotSent(error if isinstance(error, OSError) else error.__cause__ or error) from error
        self.timeout = later


class _Pool(HTTPSConnectionPool):
    ConnectionCls = _Connection


class Client(BaseClient):
    """Safe to share between threads."""

    @cached_property
    def _pools(self) -> dict[str, _Pool]:
        return {}

    def _pool(self, server: str) -> _Pool:
        if server not in self._pools:
            options: dict[str, Any] = {"ssl_context": self._tls, "assert_hostname": False, "retries": False}
            pool = _Pool(*split_address(server), maxsize=MOST_IDLE, revocations=self.revocations, **options)
            self._pools.setdefault(server, pool)
        return self._pools[server]

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        for pool in list(self.__dict__.pop("_pools", {}).values()):
            pool.close()

    def call(self, call: Call[T]) -> T:
        return self._conclude(call)

    def decide(self, what: Act, why: str = "", *, id: str = "", after: int = 0) -> Decided:
        if not (id or after):
            after = self.status(allow_stale=False).index
        return self.call(calls.decide(what, why, id=id, after=after))

    def new_request_id(self) -> str:
        """For a caller that saves the id before it sends the request."""
        self._era = self.call(calls.ERA)
        return calls.request_id(self._era)

    def reserve(self, request: Provision) -> Provisioned:
        """Like `provision`, but you build the VM, once the outcome is `reserved`."""
        return self.provision(msgspec.structs.replace(request, reserve=True))

    def provision(self, request: Provision) -> Provisioned:
        """A request with no id gets a new one, which the result has. See `calls.provision`."""
        if not request.request and self._era:
            with contextlib.suppress(calls.Ignored):
                return self.call(calls.first_provision(request, self._era))
        id = request.request or self.new_request_id()
        return self.call(calls.provision(msgspec.structs.replace(request, request=id)))

    def call_once(self, server: str, call: Call[T]) -> T:
        """One attempt, at this replica. It has no bearing on whom later calls ask."""
        result = self._send(server, call)
        if isinstance(result, Failure):
            raise Unavailable(f"{server}: {result.error}")
        if result.status != 200:
            raise result.error()
        return msgspec.json.decode(result.body, type=call.answer)

    def _conclude(self, call: Call[T], timeout_s: float = 0) -> T:
        ended = SimpleQueue[tuple[str, Call[Any], Reply | Failure] | None]()
        failover = Failover(self, call, time.monotonic(), timeout_s, wake=lambda: ended.put(None))

        def attempt(server: str, sent: Call[Any]) -> None:
            with self.timing(server, sent):
                result = self._send(server, sent)
            ended.put((server, sent, result))

        with contextlib.closing(failover):
            while not failover.over(now := time.monotonic()):
                if due := failover.due(now):
                    threading.Thread(target=attempt, args=due, daemon=True).start()
                with contextlib.suppress(Empty):
                    if news := ended.get(timeout=max(failover.wake_at - now, 0)):
                        failover.record(*news, time.monotonic())
        return failover.result()

    def export(self) -> Iterator[bytes]:
        """The stream that `rollcall.export.unpack` reads. If it breaks off, this raises `Unavailable`."""
        return self._stream("export")

    def forecast(self) -> Iterator[bytes]:
        """As `export`, of what a standby's rebuild would give. It serves only for a trial."""
        return self._stream("forecast")

    def snapshot(self) -> Iterator[bytes]:
        """The file that `rollcall snapshot restore` reads. If it breaks off, this raises `Unavailable`."""
        return self._stream("snapshot")

    def _stream(self, what: str) -> Iterator[bytes]:
        call = Call("GET", f"/v1/{what}", BaseHTTPResponse, attempt_s=STREAM_TIMEOUT_S, costly=True, streams=True)
        self.status(allow_stale=False)  # Without a quorum, this gives up sooner than the wait for a free replica.
        with self._conclude(call, max(self.timeout_s, STREAM_TIMEOUT_S)) as response:
            server = self.preferred
            try:
                while chunk := response.read1(1 << 20):
                    yield chunk
            except HTTPError as error:
                message = f"the {what} from {server} broke off: {error!r}"
                raise Unavailable(message, next_step="Run it again.") from error

    def _send(self, server: str, call: Call[Any]) -> Reply | Failure:
        headers, timeout_s = dated({"Content-Type": call.content_type}), self.attempt_s(call)
        try:
            response = self._pool(server).urlopen(
                call.method, call.target, call.body, headers, timeout=timeout_s, preload_content=not call.streams
            )
            for fetch, known in self._must_fetch(server, response.headers):
                self._learn(server, fetch, known, self._send(server, fetch))
            if call.streams and response.status == 200:
                return Reply(200, b"", stream=response)
            return Reply(response.status, response.data, response.headers.get("Retry-After", ""))
        except _NotSent as error:
            return Failure(error.args[0], sent=False)
        except BadAddress as error:
            return Failure(error, sent=False)
        except HTTPError as error:
            return Failure(error, sent=True)
