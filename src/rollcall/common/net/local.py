"""Links between the processes of one replica."""

import asyncio
import contextlib
from collections.abc import Callable
from typing import Any

from rollcall.common.net.link import In, Link

AGAIN_S = 0.02


async def keep_open(
    address: str,
    kinds: Any,
    max_bytes: int,
    on_message: Callable[[Link[In], In], None],
    on_lost: Callable[[], None],
    on_open: Callable[[Link[In]], None] = lambda link: None,
) -> None:
    """Dial a Unix socket, and again whenever the process behind it restarts, until cancelled."""
    closed = asyncio.Event()

    def lost(_: Link[In]) -> None:
        closed.set()
        on_lost()

    while True:
        closed.clear()
        with contextlib.suppress(OSError):
            _, link = await asyncio.get_running_loop().create_unix_connection(
                lambda: Link(kinds, max_bytes, on_message, on_open, lost), address
            )
            try:
                await closed.wait()
            finally:
                link.close()
        await asyncio.sleep(AGAIN_S)
