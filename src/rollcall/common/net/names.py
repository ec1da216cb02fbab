"""Looking up a peer's name, so that a slow or dead name server costs time only once."""

import asyncio
import socket
import ssl
from collections.abc import Callable, Sequence
from contextlib import suppress
from dataclasses import dataclass
from typing import Any

from rollcall.common.config import split_address

FRESH_WITHIN_S = 0.25  # After that, the last answer will do.

Answer = Sequence[tuple[socket.AddressFamily, socket.SocketKind, int, str, tuple[Any, ...]]]


@dataclass(slots=True)
class _Name:
    last: Answer = ()
    failure: str = ""
    asking: asyncio.Task[None] | None = None  # One at a time, since each takes a thread.

    async def ask(self, host: str, port: int) -> None:
        try:
            self.last = await asyncio.get_running_loop().getaddrinfo(host, port, type=socket.SOCK_STREAM)
        except OSError as error:
            self.failure = str(error)


_names: dict[str, _Name] = {}


async def look_up(address: str) -> Answer:
    """The lookup outlasts a caller that gives up, and the next caller gets its answer."""
    host, port = split_address(address)
    with suppress(socket.gaierror):  # A literal address needs no thread.
        return socket.getaddrinfo(host, port, type=socket.SOCK_STREAM, flags=socket.AI_NUMERICHOST)
    name = _names.setdefault(address, _Name())
    if not name.asking or name.asking.done():
        name.asking = asyncio.create_task(name.ask(host, port))
    await asyncio.wait([name.asking], timeout=FRESH_WITHIN_S if name.last else None)
    if not name.last:
        raise OSError(f"cannot look up {host}: {name.failure}")
    return name.last


async def connect(
    protocol: Callable[[], asyncio.BaseProtocol], address: str, context: ssl.SSLContext | None = None
) -> asyncio.Transport:
    """To the first of its addresses that accepts."""
    loop, failure = asyncio.get_running_loop(), OSError()
    for *_, target in await look_up(address):
        ip, port = socket.getnameinfo(target, socket.NI_NUMERICHOST | socket.NI_NUMERICSERV)  # With its scope.
        try:
            return (await loop.create_connection(protocol, ip, int(port), ssl=context))[0]
        except ssl.SSLError:
            raise
        except OSError as error:
            failure = error
    raise failure
