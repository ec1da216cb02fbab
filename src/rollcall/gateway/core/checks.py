"""What an agent's messages must satisfy before they reach the log. Every replica will apply them, so none may hurt."""

from collections.abc import Iterator

from rollcall.common import screen
from rollcall.model import blocks
from rollcall.model.errors import BadInput
from rollcall.model.protocol.agent import Blinded, Declined, Hello, Proof, Report
from rollcall.model.tables import check_text

MAX_UNCOMPRESSED_BYTES = 512 << 20
MAX_BLOCKS = 65_536
MAX_ROWS = 4_000_000
MAX_PASSAGES = 400_000
MAX_LISTED = 1024  # Outcomes, rejections or legacy daemons in one report.
MAX_DIGEST_BYTES = 64
MAX_TEXT = 1000
MAX_NUMBER = (1 << 63) - 1
_BLOCK_COST_BYTES = 4096


def check_message(message: Hello | Blinded | Declined | Proof) -> None:
    match message:
        case Hello():
            numbers, text = [message.attempt, message.generation, message.index], message.boot + message.place
        case Declined():
            numbers, text = [message.session, message.generation], message.code
        case Blinded():
            numbers, text = [], message.reason
        case Proof():
            numbers, text = [message.challenge], ""
    if len(text) > MAX_TEXT or not all(0 <= number <= MAX_NUMBER for number in numbers):
        raise BadInput(f"{type(message).__name__} has a number out of range, or text over {MAX_TEXT} characters")


def check_report(report: Report, host: str) -> Iterator[int]:
    """Raises `BadInput`. It yields the cost of each block in bytes, so that the caller can turn to other work."""
    parts = [*report.added, *report.removed, *(block for left in report.departures for block in left.blocks)]
    if max(len(parts), len(report.departures)) > MAX_BLOCKS:
        raise BadInput(f"a report may have {MAX_BLOCKS} blocks at most")
    if max(len(report.outcomes), len(report.rejections), len(report.legacy)) > MAX_LISTED:
        raise BadInput(f"a report may list {MAX_LISTED} outcomes, rejections or daemons at most")
    if max(len(report.base), len(report.digest)) > MAX_DIGEST_BYTES:
        raise BadInput(f"a digest may have {MAX_DIGEST_BYTES} bytes at most")
    if len(report.passages) > MAX_PASSAGES:
        raise BadInput(f"a report may tell of {MAX_PASSAGES} arrivals and departures at most")
    for passage in report.passages:
        for text in (passage.id, passage.migration, passage.destination, *passage.aliases):
            check_text(text)
        if not passage.id or passage.before == passage.after:
            raise BadInput("an arrival or departure must name what has changed")
    sizes = list(map(blocks.stated_size, parts))
    if sum(sizes) > MAX_UNCOMPRESSED_BYTES:
        raise BadInput(f"a report may hold {MAX_UNCOMPRESSED_BYTES} bytes at most, uncompressed")
    rows = characters = 0
    for block, size in zip(parts, sizes, strict=True):
        extent = screen.check(blocks.unpack(block), host)
        rows, characters = rows + extent.rows, characters + extent.characters
        if rows > MAX_ROWS or characters > MAX_UNCOMPRESSED_BYTES:
            raise BadInput(f"a report may hold {MAX_ROWS} rows and {MAX_UNCOMPRESSED_BYTES} characters at most")
        yield size + _BLOCK_COST_BYTES
