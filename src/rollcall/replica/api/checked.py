"""The `Service` that an API process serves: the store's, behind the checks that need no ledger."""

import asyncio

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

from rollcall.model import requests
from rollcall.model.signed import Approval, Generation, Revocation, verify
from rollcall.replica.api.parts import Parts
from rollcall.replica.api.proxy import Proxy, StoreLink


class Checked(Proxy):
    def __init__(self, link: StoreLink, parts: Parts, operator: Ed25519PublicKey) -> None:
        super().__init__(link)
        self._key, self.backup_part = operator, parts.save

    def _verify_order(self, order: requests.Rebuild | None) -> None:
        if order and order.generation:
            verify(order.generation, Generation, self._key)

    async def rebuild(self, order: requests.Rebuild, who: str, *, serial: str) -> object:
        self._verify_order(order)
        return await self._ask("rebuild", order, who, serial=serial)

    async def decide(self, decision: requests.Decision, who: str, *, serial: str, since: float) -> object:
        if isinstance(decision.what, requests.Epoch):
            verify(decision.what.generation, Generation, self._key)
        elif isinstance(decision.what, requests.Revoke) and decision.what.signed:
            verify(decision.what.signed, Revocation, self._key)
        elif isinstance(decision.what, requests.Roster):
            self._verify_order(decision.what.order)
        elif isinstance(decision.what, requests.Apply):
            approvals = decision.what.approvals
            await asyncio.to_thread(lambda: [verify(approval, Approval, self._key) for approval in approvals])
        return await self._ask("decide", decision, who, serial=serial, since=since)
