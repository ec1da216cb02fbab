"""A standing OVSDB connection, over which the server sends what changes.

`ovsdb-client monitor` cannot say that it has caught up, and a scan must show all that happened before it began. Here
any reply proves that: the server sends a connection's pending updates before it reads its next request.
"""

import contextlib
import itertools
import random
import re
import select
import socket
import ssl
import struct
import threading
import time
from collections.abc import Callable, Iterator
from queue import Empty, SimpleQueue
from typing import Any

import msgspec

from rollcall.agent.machines import containers
from rollcall.agent.machines.network import ovsdb
from rollcall.agent.machines.settings import Database
from rollcall.common.config import split_address
from rollcall.model.errors import BadInput
from rollcall.model.machine import Blind
from rollcall.model.northbound import SLOW, Record, plain_row

_GIVE_UP_AFTER_S = 30  # Until then a slow request is waited for, since to ask again would slow the server further.
_MAX_UNREAD = 100_000
_CREDENTIALS = struct.Struct("iII")
# Messages follow each other with no separator. In a string, a quote is escaped or else followed by punctuation.
_BETWEEN_MESSAGES = re.compile(rb'\}(?=\{"[a-z])')

Handler = Callable[[Any], None]


class Session:
    """Handlers run in the thread that calls `wait`. Another only receives, and answers the server's probes."""

    def __init__(self, server: Database, schema: str, timeout_s: float, on_update: Handler) -> None:
        self.schema, self._on_update = schema, on_update
        self.address, self._socket = _connect(server, timeout_s)
        self._lock = threading.Lock()
        self._inbox: SimpleQueue[dict[str, Any]] = SimpleQueue()
        self._handlers: dict[int, Handler] = {}
        self._ids = itertools.count()
        self._heard_at = time.monotonic()
        self.is_open = True
        threading.Thread(target=self._receive, name=f"ovsdb-{schema}", daemon=True).start()

    def ask(self, method: str, parameters: list[Any], then: Handler = lambda _: None) -> None:
        if not self._handlers:
            self._heard_at = time.monotonic()
        self._handlers[number := next(self._ids)] = then
        try:
            self._send({"id": number, "method": method, "params": parameters})
        except OSError as error:
            raise self.end(str(error)) from error

    def select(self, operations: list[ovsdb.Operation], then: Callable[[list[Record]], None], schema: str = "") -> None:
        self.ask("transact", [schema or self.schema, *operations], lambda results: then(self._rows(results)))

    def server_pid(self) -> int:
        """Over a socket of this machine's."""
        return int(_CREDENTIALS.unpack(self._socket.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, 12))[0])

    def wait(self, deadline: float, but: int = 0) -> None:
        """Until all `but` so many requests are answered. After a timeout, a later call goes on from there."""
        while len(self._handlers) > but:
            try:
                message = self._inbox.get(timeout=max(deadline - time.monotonic(), 0))
            except Empty:
                if time.monotonic() > self._heard_at + _GIVE_UP_AFTER_S:
                    self.close()
                raise Blind(f"{self.address} {SLOW}") from None
            self._heard_at = time.monotonic()
            if message.get("error"):
                raise self.end(str(message["error"])[:300])
            if message.get("method") in ("update", "update2"):
                self._on_update(message["params"][1])
            elif "method" not in message:
                self._handlers.pop(message["id"])(message["result"])

    def close(self) -> None:
        self.is_open = False
        with contextlib.suppress(OSError):
            self._socket.shutdown(socket.SHUT_RDWR)

    def end(self, why: str) -> Blind:
        self.close()
        return Blind(f"{self.address}: {why}")

    def _rows(self, results: Any) -> list[Record]:
        if any(result is None or "error" in result for result in results):
            raise self.end(f"it rejected a query: {str(results)[:300]}")
        return [plain_row(row) for result in results for row in result["rows"]]

    def _send(self, message: dict[str, Any]) -> None:
        with self._lock:
            self._socket.sendall(msgspec.json.encode(message) + b"\n")

    def _receive(self) -> None:
        why = "the connection has ended"
        try:
            for message in self._messages():
                if message.get("method") == "echo":
                    self._send({"id": message["id"], "result": message["params"], "error": None})
                elif self._inbox.qsize() > _MAX_UNREAD:
                    break
                else:
                    self._inbox.put(message)
        except (OSError, ValueError) as error:
            why = str(error)
        finally:
            self.close()
            self._inbox.put({"error": why})
            with self._lock:
                self._socket.close()

    def _read(self) -> bytes | None:
        """None if what arrived was no data, such as a TLS ticket. To wait for more here would keep senders out."""
        with self._lock:  # TLS must not read and write at once.
            self._socket.setblocking(False)
            try:
                return self._socket.recv(1 << 20)
            except (BlockingIOError, ssl.SSLWantReadError):
                return None
            finally:
                self._socket.settimeout(_GIVE_UP_AFTER_S)

    def _messages(self) -> Iterator[dict[str, Any]]:
        unread, poller = bytearray(), select.poll()
        poller.register(self._socket, select.POLLIN)
        while poller.poll():
            if (data := self._read()) is None:
                continue
            if not data:
                return
            start, searched = 0, max(len(unread) - 3, 0)
            unread += data
            for end in [found.end() for found in _BETWEEN_MESSAGES.finditer(unread, searched)]:
                yield msgspec.json.decode(unread[start:end], type=dict[str, Any])
                start = end
            del unread[:start]
            if unread.endswith(b"}") and not (len(unread) >> 16 and poller.poll(len(unread) >> 20)):
                with contextlib.suppress(msgspec.DecodeError):  # It may be the end of an inner object.
                    yield msgspec.json.decode(unread, type=dict[str, Any])
                    unread.clear()


def addresses_of(server: Database) -> list[str]:
    named = dict.fromkeys(each.strip() for each in server.database.split(","))
    return [each for each in named if not each.startswith("cid:")]


def _connect(server: Database, timeout_s: float) -> tuple[str, socket.socket]:
    """To any server of a cluster, so that agents spread over them and stay through a change of leader."""
    addresses = addresses_of(server)
    trouble = "no server is named"
    for address in random.sample(addresses, len(addresses)):
        try:
            connection = _dial(server, address, timeout_s / len(addresses))
        except (OSError, BadInput) as error:
            trouble = f"{address}: {error}"
        else:
            connection.settimeout(_GIVE_UP_AFTER_S)
            return address, connection
    raise Blind(f"cannot connect to {trouble}")


def _dial(server: Database, address: str, timeout_s: float) -> socket.socket:
    transport, _, place = containers.address(address).partition(":")
    if transport == "tcp":
        return socket.create_connection(split_address(place), timeout_s)
    if transport == "ssl":
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.check_hostname = False  # As in Open vSwitch, whose certificates name no host.
        context.load_verify_locations(server.ca_cert)
        context.load_cert_chain(server.certificate, server.private_key)
        return context.wrap_socket(socket.create_connection(split_address(place), timeout_s))
    if transport != "unix":
        raise BadInput("it must begin with unix:, tcp: or ssl:")
    with socket.socket(socket.AF_UNIX) as connection:
        connection.settimeout(timeout_s)
        connection.connect(place)
        return connection.dup()
