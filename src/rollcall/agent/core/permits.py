"""The third guard in a hand-back, where one signature covers every host's daemons."""

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

from rollcall.model.errors import Refused
from rollcall.model.signed import HOLDS_FOR_S, Permit, Signed, verify


class Permits:
    def __init__(self, host: str, operator: Ed25519PublicKey) -> None:
        self._host, self._operator = host, operator
        self._used: set[str] = set()

    def spend(self, signed: Signed, action: str, store: str, generation: int, unix: float) -> None:
        """Raises the reason why not. A permit releases once, so daemons that were held again need a new one."""
        permit = verify(signed, Permit, self._operator)
        if (permit.generation, permit.store) != (generation, store):
            message = f"the hand-back is of generation {permit.generation} of store {permit.store[:40]}"
            raise Refused(message, code="wrong-generation")
        if action not in (permit.action, "hold"):
            raise Refused(f"the hand-back does not cover {action}", code="wrong-action")
        if self._host in permit.kept:
            raise Refused("the hand-back leaves this host out", code="wrong-host")
        if unix >= permit.expires_at + HOLDS_FOR_S * (action == "hold"):
            raise Refused("the hand-back's signature has expired", code="approval-expired")
        if action != "hold":
            if permit.id in self._used:
                raise Refused("the hand-back has released this host before", code="approval-used")
            self._used.add(permit.id)
