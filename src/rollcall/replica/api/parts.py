"""The backup's parts go from here straight to the log. The store says whether each is wanted, and when it is saved."""

import asyncio
import time

from rollcall.common import heap, screen
from rollcall.common.net.link import Link
from rollcall.common.net.local import keep_open
from rollcall.model import blocks
from rollcall.model.errors import BadInput, Unavailable
from rollcall.model.protocol import log
from rollcall.model.requests import MAX_PARTS
from rollcall.model.service import Service
from rollcall.replica.facts import entries

PROPOSE_AGAIN_S = 8.0  # With the same leader, a proposal is lost only to overload.
TRIM_AFTER_S = 0.1
MAX_UNSENT_BYTES = 256 << 20
_PARSED = ("hosts", "subnets", "ips")


def check_part(block: bytes) -> None:
    """Refuse what the ledger could not take. Other odd values are the operator's to find, not a reason to refuse.

    Entries read hosts and subnets, so a bad range would stop every replica. An address in another spelling would
    reserve nothing."""
    opened = blocks.unpack(block)
    if screen.plain_extent(opened, None):
        return
    blocks.check_shape(opened)
    if parsed := {table: codes for table, codes in opened.tables.items() if table in _PARSED}:
        blocks.check(blocks.Block(opened.pool, parsed))


class Parts:
    def __init__(self, store: Service, log_address: str) -> None:
        self._store, self._saving = store, 0
        self._log: Link[log.ToStore] | None = None
        self._leadership: tuple[int, int | None] | None = None  # While the log serves.
        self._changed: asyncio.Future[None] = asyncio.get_running_loop().create_future()
        self._keeper = asyncio.create_task(
            keep_open(log_address, log.ToStore, 1 << 20, self._heard, self._lost, lambda link: link.send(log.Join()))
        )

    def _heard(self, link: Link[log.ToStore], message: log.ToStore) -> None:
        self._log = link
        if isinstance(message, log.LogStatus):
            leadership = (message.term, message.leader) if message.serving else None
            if leadership != self._leadership:
                self._leadership, changed = leadership, self._changed
                self._changed = asyncio.get_running_loop().create_future()
                changed.set_result(None)

    def _lost(self) -> None:
        self._log = self._leadership = None

    async def save(self, backup: str, number: int, block: bytes, *, serial: str) -> None:
        self._saving += 1
        try:
            await self._save(backup, number, block, serial)
        finally:
            self._saving -= 1
            if not self._saving:
                asyncio.get_running_loop().call_later(TRIM_AFTER_S, self._trim)

    def _trim(self) -> None:
        if not self._saving:
            asyncio.get_running_loop().run_in_executor(None, heap.trim)

    async def _save(self, backup: str, number: int, block: bytes, serial: str) -> None:
        if not 0 <= number < MAX_PARTS:
            raise BadInput(f"No backup has a part {number}.")
        await asyncio.to_thread(check_part, block)
        if not await self._store.part_wanted(backup, number):
            return
        part = entries.BackupPart(backup, number, block)
        proposal = log.Propose(
            entries.encode(entries.ByClient(serial, entries.part_id(backup, number), part), time.time())
        )
        saved = asyncio.ensure_future(self._store.part_saved(backup, number, serial=serial))
        try:
            while not saved.done():
                if self._log and self._leadership:
                    if self._log.transport.get_write_buffer_size() > MAX_UNSENT_BYTES:
                        raise Unavailable("This replica's log is behind with the parts that it already has.")
                    self._log.send(proposal)
                await asyncio.wait([saved, self._changed], timeout=PROPOSE_AGAIN_S, return_when=asyncio.FIRST_COMPLETED)
            saved.result()
        finally:
            saved.cancel()
