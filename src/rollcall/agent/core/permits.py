"""The third guard in a hand-back, where one signature covers every host's daemons."""

import hashlib
from base64 import b64encode
from contextlib import suppress

from xxhash import xxh3_64_hexdigest

from rollcall.agent.core.fence import Fence
from rollcall.agent.core.rows import Rows
from rollcall.model.errors import Refused, RollcallError
from rollcall.model.protocol.agent import Order
from rollcall.model.signed import HOLDS_FOR_S, Permit, Signed, contents, is_permit, verify

_ID_DIGITS = 16  # Of a mark. Those that 0.6.0 saved have no more.


class Permits:
    def __init__(self, host: str, fence: Fence) -> None:
        self._host, self._fence = host, fence
        self._used: set[str] = set()
        self._inherited = {mark[:_ID_DIGITS] for mark in fence.permits}  # An earlier process may have used these.
        self._in_hand: dict[str, str] = {}  # By order.
        self.legacy: list[str] = []  # By the last scan.

    def foresee(self, order: Order) -> None:
        """A release is on disk before it runs."""
        with suppress(RollcallError):  # `spend` will say why.
            if order.approval and is_permit(order.approval) and order.action != "hold":
                mark = _mark(verify(order.approval, Permit, self._fence.operator), order.approval)
                if mark not in self._fence.permits:
                    self._in_hand[order.id] = mark
                    self._fence.note_permits([*self._fence.permits, mark])

    def end(self, order: str, *, has_run: bool) -> None:
        if (mark := self._in_hand.pop(order, None)) and not has_run:
            self._fence.note_permits([each for each in self._fence.permits if each != mark])

    def spend(self, signed: Signed, action: str, store: str, generation: int, rows: Rows, unix: float) -> bool:
        """Returns whether anything is left to do, or raises the reason why it may not be done. A permit releases once,
        so daemons that were held again need a new one."""
        permit = contents(signed, Permit)
        if action != "hold" or _mark(permit, signed) not in self._fence.permits:  # Its key may be an earlier one.
            verify(signed, Permit, self._fence.operator)
        if (permit.generation, permit.store) != (generation, store):
            message = f"the hand-back is of generation {permit.generation} of store {permit.store[:40]}"
            raise Refused(message, code="wrong-generation")
        if action not in (permit.action, "hold"):
            raise Refused(f"the hand-back does not cover {action}", code="wrong-action")
        if self._host in permit.kept:
            raise Refused("the hand-back leaves this host out", code="wrong-host")
        if unix >= permit.expires_at + HOLDS_FOR_S * (action == "hold"):
            raise Refused("the hand-back's signature has expired", code="approval-expired")
        if action == "hold":
            return True
        if (mark := _mark(permit, signed)[:_ID_DIGITS]) in self._inherited and self.legacy and not rows.says("held"):
            return False
        if mark in self._used or mark in self._inherited:
            raise Refused("the hand-back has released this host before, or begun to", code="approval-used")
        self._used.add(mark)
        return True


def _mark(permit: Permit, signed: Signed) -> str:
    """Returns a hash of the permit's id, followed by one of its whole text that nobody can forge."""
    return xxh3_64_hexdigest(permit.id.encode()) + b64encode(hashlib.sha256(signed.payload).digest()[:18]).decode()
