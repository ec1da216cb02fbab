"""All that an agent keeps on disk.

Format 2 is two slots, each of which holds one page twice. A page is a header line with the number of the save, JSON
padded with spaces, and an XXH3-64 checksum of both. A save overwrites the older slot, and syncs once. So a torn write
spoils nothing that the agent has acted on, and neither does one bad page. Format 1 was a single slot with no number.
Versions before 0.4.0 ignore and drop `creates` and `creates_from`, which then rightly say that nothing is known.
"""

import re
from typing import NamedTuple

import msgspec
from xxhash import xxh3_64_digest

from rollcall.model.errors import BadInput
from rollcall.model.pending import Pending
from rollcall.model.protocol.agent import Position
from rollcall.model.signed import Signed

PAGE_BYTES = 4096
SLOT_BYTES = 2 * PAGE_BYTES
_HEADER = re.compile(rb"rollcall-agent/(?:1|2 ([0-9]{1,19}))\n")
_CHECKSUM_BYTES = 8
MAX_CREATES, MAX_ID_BYTES, MAX_PERMITS = 24, 100, 8  # So that they fit in a page.


class Memory(msgspec.Struct, frozen=True, omit_defaults=True):
    generation: int  # The highest that it has obeyed.
    store: str  # The one store that this generation is bound to.
    position: Position  # The latest that this store acknowledged.
    term: int = 0  # The highest heard from this store.
    # The ids of creates until the store has saved their outcome. True: it made its VM. False: it may have. None: no.
    creates: tuple[tuple[str, bool | None], ...] = ()
    creates_from: int = 0  # The first session for which that list is whole. 0: none.
    signed: Signed | None = None  # The generation, to show to a store that has been replaced.
    notes: tuple[tuple[str, str], ...] = ()  # See `Keep`. They have a file of their own, since no page could hold them.
    pending: tuple[Pending, ...] = ()  # So have these.
    permits: tuple[str, ...] = ()  # Hashes of this generation's last hand-backs that may have released its daemons.
    kernel: str = ""  # The last boot in which it was shown a fresh signature. See `Freshness`.
    revocable: str = ""  # A hash of the approval of a hold that may still be taken back.
    released_at: tuple[int, int] = (0, 0)  # The generation and log position of the last order to release its daemons.


class Page(NamedTuple):
    save: int
    memory: Memory


def offset(save: int) -> int:
    return save % 2 * SLOT_BYTES


def encode(save: int, memory: Memory) -> bytes:
    """One slot."""
    text = msgspec.json.encode(msgspec.structs.replace(memory, notes=(), pending=()))
    body = b"rollcall-agent/2 %d\n%b" % (save, text)
    body = body.ljust(PAGE_BYTES - _CHECKSUM_BYTES)
    if len(body) + _CHECKSUM_BYTES > PAGE_BYTES:
        raise BadInput("the store's id or nonce is too long to remember")
    return 2 * (body + xxh3_64_digest(body))


def decode(data: bytes) -> Page | None:
    """The latest sound page; of format 1, the first. A file with none, or of another format, is no memory."""
    pages = (_decode_page(data[start : start + PAGE_BYTES]) for start in range(0, 2 * SLOT_BYTES, PAGE_BYTES))
    return max(filter(None, pages), key=lambda page: page.save, default=None)


def is_whole(data: bytes, page: Page) -> bool:
    """Whether both copies of this page are where they belong, so that the other slot is free."""
    return len(data) == 2 * SLOT_BYTES and data.startswith(encode(*page), offset(page.save))


def _decode_page(page: bytes) -> Page | None:
    body, checksum = page[:-_CHECKSUM_BYTES], page[-_CHECKSUM_BYTES:]
    if not (header := _HEADER.match(body)) or xxh3_64_digest(body) != checksum:
        return None
    try:
        return Page(int(header[1] or 0), msgspec.json.decode(body[header.end() :], type=Memory))
    except msgspec.DecodeError:
        return None
