"""TCP proxies between replicas, so that one can be cut off: bytes and closes are held, and nothing is reset."""

import asyncio
import contextlib
from collections import Counter
from functools import partial

from rollcall.common.config import split_address


class Partitions:
    def __init__(self) -> None:
        self.cuts: Counter[int] = Counter()
        self._healed = asyncio.Event()
        self._servers: list[asyncio.Server] = []

    async def proxy(self, source: int, target: int, address: str) -> str:
        """The address at which replica `source` reaches `address` on replica `target`."""
        server = await asyncio.start_server(
            partial(self._relay, (source, target), address), "127.0.0.1", 0, limit=1 << 20
        )
        self._servers.append(server)
        return f"127.0.0.1:{server.sockets[0].getsockname()[1]}"

    def cut(self, replica: int) -> None:
        self.cuts[replica] += 1

    def heal(self, replica: int) -> None:
        self.cuts[replica] -= 1
        self._healed.set()

    def close(self) -> None:
        for server in self._servers:
            server.close()

    async def _passable(self, ends: tuple[int, int]) -> None:
        while any(self.cuts[replica] for replica in ends):
            self._healed.clear()
            await self._healed.wait()

    async def _relay(
        self, ends: tuple[int, int], address: str, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        with contextlib.closing(writer), contextlib.suppress(OSError, asyncio.CancelledError):
            await self._passable(ends)
            far_reader, far_writer = await asyncio.open_connection(*split_address(address), limit=1 << 20)
            await asyncio.gather(self._pump(ends, reader, far_writer), self._pump(ends, far_reader, writer))

    async def _pump(self, ends: tuple[int, int], reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with contextlib.closing(writer):
            with contextlib.suppress(OSError):
                while data := await reader.read(1 << 20):
                    await self._passable(ends)
                    if writer.is_closing():
                        break
                    writer.write(data)
                    await writer.drain()
            await self._passable(ends)
