"""What an agent's messages must satisfy before they reach the log. Every replica will apply them, so none may hurt."""

from collections.abc import Iterator

from rollcall.common import screen
from rollcall.model import blocks
from rollcall.model.errors import BadInput
from rollcall.model.machine import MAX_GAP_S
from rollcall.model.pending import CHANGED
from rollcall.model.protocol.agent import (
    MAX_HOLDS,
    MAX_NOTE_BYTES,
    MAX_NOTES,
    Blinded,
    ChallengeReply,
    Declined,
    Hello,
    Holding,
    Report,
)
from rollcall.model.tables import check_text

MAX_UNCOMPRESSED_BYTES = 512 << 20
MAX_BLOCKS = 65_536
MAX_ROWS = 4_000_000
MAX_LISTED = 1024  # Outcomes, rejections or legacy daemons in one report.
MAX_DIGEST_BYTES = 64
MAX_TEXT = 1000
MAX_NUMBER = (1 << 63) - 1
_BLOCK_COST_BYTES = 4096


def check_message(message: Hello | Blinded | Declined | ChallengeReply) -> None:
    match message:
        case Hello():
            numbers = [message.attempt, message.generation, message.index, message.unix, message.keyed_at]
            text = message.boot + message.place + message.store + message.key + message.record
        case Declined():
            numbers, text = [message.session, message.generation], message.code
        case Blinded():
            numbers, text = [], message.reason
        case ChallengeReply():
            numbers, text = [message.challenge], ""
    if len(text) > MAX_TEXT or not all(0 <= number <= MAX_NUMBER for number in numbers):
        raise BadInput(f"{type(message).__name__} has a number out of range, or text over {MAX_TEXT} characters")


def _check_holding(holding: Holding) -> None:
    if max(len(holding.holds), len(holding.arrivals)) > MAX_HOLDS or not 0 <= holding.gap_s <= MAX_GAP_S:
        raise BadInput(f"a report may hold {MAX_HOLDS} departures at most, for {MAX_GAP_S:g} s at most")
    for hold in (*holding.holds, *holding.arrivals):
        check_text(hold.migration)
        if not (check_text(hold.id) and 0 <= hold.number <= MAX_NUMBER):
            raise BadInput("a hold must name what has left, and have a number")
    if not all(landing.migration for landing in holding.arrivals):
        raise BadInput("an arrival must name its migration")


def check_report(report: Report, host: str) -> Iterator[int]:
    """Raises `BadInput`. It yields the cost of each block in bytes, so that the caller can turn to other work."""
    parts = [*report.added, *report.removed, *(block for left in report.departures for block in left.blocks)]
    parts += (block for told in report.pending.values() for block in told)
    if not report.pending.keys() <= CHANGED.keys():
        raise BadInput(f"only these actions can be pending: {', '.join(CHANGED)}")
    if max(len(parts), len(report.departures)) > MAX_BLOCKS:
        raise BadInput(f"a report may have {MAX_BLOCKS} blocks at most")
    if max(len(report.outcomes), len(report.rejections), len(report.legacy)) > MAX_LISTED:
        raise BadInput(f"a report may list {MAX_LISTED} outcomes, rejections or daemons at most")
    if max(len(report.base), len(report.digest)) > MAX_DIGEST_BYTES:
        raise BadInput(f"a digest may have {MAX_DIGEST_BYTES} bytes at most")
    if len(report.notes) > 2 * MAX_NOTES or any(len(id + note) > MAX_NOTE_BYTES for id, note in report.notes.items()):
        raise BadInput(f"a host may keep {MAX_NOTES} notes at most, each of {MAX_NOTE_BYTES} characters")
    _check_holding(report.holding)
    for departure in report.departures:
        check_text(departure.destination)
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
