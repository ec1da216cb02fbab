"""A reader's place in the feed. It names its history, so that no replica need remember anything of a reader."""

import re
from hashlib import sha256
from typing import NamedTuple

from rollcall.model.errors import BadInput, Refused
from rollcall.replica.columns.hashing import hash_text
from rollcall.replica.facts.fleet import sessions
from rollcall.replica.rules import missing
from rollcall.replica.rules.verdicts import verdicts
from rollcall.replica.rules.world import World

ALL = 1 << 64
_FORM = re.compile(r"1([cl])-([0-9]{1,18})-([0-9a-f]{0,16})-[0-9a-f]{16}")
_BEGIN_AGAIN = (
    "Begin again with no cursor, which lists every VM. One that you know and that listing lacks is deleted only once "
    "`rollcall get vm` reads absent."
)


class Cursor(NamedTuple):
    at: int  # A log position.
    below: int = ALL  # Of that position, the reader has had the VMs whose ids have a lower hash.
    listing: bool = False


def spell(world: World, cursor: Cursor) -> str:
    """Each term of the log has a random nonce, so an index and its nonce name all that went before.

    The nonce itself is not shown, since it is how a store proves its history to agents."""
    part = f"{cursor.below:x}" if cursor.below != ALL else ""
    text = f"1{'l' if cursor.listing else 'c'}-{cursor.at}-{part}"
    order = hash_text(part) if part else ""  # A release may change that function.
    return f"{text}-{sha256(sessions.nonce_at(world.state, cursor.at) + f'{text} {order}'.encode()).hexdigest()[:16]}"


def read(world: World, text: str) -> Cursor:
    found = _FORM.fullmatch(text)
    if text and not found:
        raise BadInput("That is no cursor of the feed.", next_step="Give the last page's `cursor`, or none.")
    cursor = Cursor(missing.newest(world), 0, listing=True)
    if found:
        cursor = Cursor(int(found[2]), int(found[3], 16) if found[3] else ALL, found[1] == "l")
        if not 0 < cursor.at <= world.state.index or spell(world, cursor) != text:
            message = "This store does not have the history that you have read. It was restored, or is another."
            raise Refused(message, code="history-replaced", next_step=_BEGIN_AGAIN)
        if cursor.at < world.missing.began or not world.missing.premises:
            message = "Since this cursor there was a restore, another backup, a match of ids or a hand-back."
            raise Refused(message, code="history-replaced", next_step=_BEGIN_AGAIN)
        if cursor.at < missing.oldest(world):
            message = f"The store no longer has all changes since log position {cursor.at}."
            raise Refused(message, code="too-far-behind", next_step=_BEGIN_AGAIN)
    if not world.missing.premises:
        raise Refused(f"There is no feed yet: {verdicts.why_not_counting(world)}.", code="not-rebuilt")
    if cursor == Cursor(world.missing.ended):
        message = "The cloud was handed back, and you have had every change up to then."
        raise Refused(message, code="feed-ended", next_step="Follow your control plane from here on.")
    return cursor
