"""What the kernel knows of a connection, however long this process or its peer has waited for a core."""

import socket
import struct
from contextlib import suppress
from typing import NamedTuple

_ESTABLISHED, _SYN_SENT = 1, 2
_LAYOUT = struct.Struct("=B99xI24xQ8xI68xI")  # Of Linux's `struct tcp_info`.


class _Info(NamedTuple):
    state: int = 0
    total_retrans: int = 0
    bytes_received: int = 0
    notsent_bytes: int = 0
    dsack_dups: int = 0


def _info(connection: socket.socket) -> _Info:
    with suppress(OSError):  # It has been closed.
        known = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _LAYOUT.size)
        return _Info(*_LAYOUT.unpack(known.ljust(_LAYOUT.size, b"\0")))  # Older kernels know less.
    return _Info()


def is_connecting(connection: socket.socket) -> bool:
    return _info(connection).state == _SYN_SENT


def is_established(connection: socket.socket) -> bool:
    return _info(connection).state == _ESTABLISHED


def has_received(connection: socket.socket) -> bool:
    return _info(connection).bytes_received > 0


def is_held_up(connection: socket.socket) -> bool:
    """Right after a small write, this means that the machine's own queue was full. That counts as no loss."""
    return _info(connection).notsent_bytes > 0


def packets_resent(connection: socket.socket) -> int:
    """Leaving out those that the peer had already: a slow process makes TCP send some twice."""
    info = _info(connection)
    return info.total_retrans - info.dsack_dups
