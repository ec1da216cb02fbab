"""The third guard in a hand-back, where one signature covers every host's daemons."""

from contextlib import suppress

from xxhash import xxh3_64_hexdigest

from rollcall.agent.core.fence import Fence
from rollcall.agent.core.rows import Rows
from rollcall.model.errors import Refused, RollcallError
from rollcall.model.protocol.agent import Order
from rollcall.model.signed import HOLDS_FOR_S, Permit, Signed, is_permit, verify


class Permits:
    def __init__(self, host: str, fence: Fence) -> None:
        self._host, self._fence = host, fence
        self._used: set[str] = set()
        self._inherited = frozenset(fence.permits)  # An earlier process may have used these.
        self._spent: dict[Signed, Permit] = {}  # A batch can be held again although the key was replaced meanwhile.
        self._in_hand: dict[str, str] = {}  # By order.
        self.legacy: list[str] = []  # By the last scan.

    def foresee(self, order: Order) -> None:
        """A release is on disk before it runs."""
        with suppress(RollcallError):  # `spend` will say why.
            if order.approval and is_permit(order.approval) and order.action != "hold":
                mark = _mark(verify(order.approval, Permit, self._fence.operator))
                if mark not in self._fence.permits:
                    self._in_hand[order.id] = mark
                    self._fence.note_permits([*self._fence.permits, mark])

    def end(self, order: str, *, has_run: bool) -> None:
        if (mark := self._in_hand.pop(order, None)) and not has_run:
            self._fence.note_permits([each for each in self._fence.permits if each != mark])

    def spend(self, signed: Signed, action: str, store: str, generation: int, rows: Rows, unix: float) -> bool:
        """Returns whether anything is left to do, or raises the reason why it may not be done. A permit releases once,
        so daemons that were held again need a new one."""
        spent = self._spent.get(signed) if action == "hold" else None
        permit = spent or verify(signed, Permit, self._fence.operator)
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
        self._spent[signed] = permit
        if (mark := _mark(permit)) in self._inherited and self.legacy and not rows.says("held"):
            return False
        if mark in self._used or mark in self._inherited:
            raise Refused("the hand-back has released this host before, or begun to", code="approval-used")
        self._used.add(mark)
        return True


def _mark(permit: Permit) -> str:
    return xxh3_64_hexdigest(permit.id.encode())
