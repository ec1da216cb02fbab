"""All that an agent keeps on disk.

Format 1 is a page, written twice over. A page is a header line, JSON padded with spaces, and an XXH3-64 checksum of
both. The copies are overwritten and synced one after the other, so a torn write spoils one at most, and the first
sound copy is never older than anything that the agent has acted on.
"""

import msgspec
from xxhash import xxh3_64_digest

from rollcall.model.errors import BadInput
from rollcall.protocol.agent import Position

HEADER = b"rollcall-agent/1\n"
PAGE_BYTES = 4096
_CHECKSUM_BYTES = 8


class Memory(msgspec.Struct, frozen=True):
    generation: int  # The highest that it has obeyed.
    store: str  # The one store that this generation is bound to.
    position: Position  # The latest that this store acknowledged.
    term: int = 0  # The highest heard from this store.


def encode(memory: Memory) -> bytes:
    """One page."""
    body = (HEADER + msgspec.json.encode(memory)).ljust(PAGE_BYTES - _CHECKSUM_BYTES)
    if len(body) + _CHECKSUM_BYTES > PAGE_BYTES:
        raise BadInput("the store's id or nonce is too long to remember")
    return body + xxh3_64_digest(body)


def copies(data: bytes) -> list[Memory | None]:
    return [_decode_page(data[start : start + PAGE_BYTES]) for start in (0, PAGE_BYTES)]


def is_doubled(data: bytes) -> bool:
    """Whether both copies are sound, and alike."""
    page = data[:PAGE_BYTES]
    return data == 2 * page and _decode_page(page) is not None


def decode(data: bytes) -> Memory | None:
    """A file with no sound copy, or of another format, is no memory."""
    first, second = copies(data)
    return first or second


def _decode_page(page: bytes) -> Memory | None:
    body, checksum = page[:-_CHECKSUM_BYTES], page[-_CHECKSUM_BYTES:]
    if not body.startswith(HEADER) or xxh3_64_digest(body) != checksum:
        return None
    try:
        return msgspec.json.decode(body[len(HEADER) :], type=Memory)
    except msgspec.DecodeError:
        return None
