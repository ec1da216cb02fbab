"""Questions about the members, and changes of them, go from here straight to the log."""

import asyncio
import itertools

import structlog
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

from rollcall.common.config import split_address
from rollcall.common.net.link import Link
from rollcall.common.net.local import keep_open
from rollcall.model.errors import Refused, Unavailable
from rollcall.model.protocol import log
from rollcall.model.replicas import Members
from rollcall.model.requests import ChangeMembers
from rollcall.model.signed import Admission, Removal, verify

ASK_AGAIN_S, ASKS = 0.25, 10

logger = structlog.get_logger()


class Membership:
    def __init__(self, log_address: str, operator: Ed25519PublicKey) -> None:
        self._key, self._ids = operator, itertools.count(1)
        self._log: Link[log.ToClient] | None = None
        self._waiting_for = ""
        self._waiting: dict[int, asyncio.Future[log.MembersAre]] = {}
        self._keeper = asyncio.create_task(
            keep_open(log_address, log.ToClient, 1 << 20, self._heard, self._lost, lambda link: link.send(log.Join()))
        )

    async def look(self) -> Members:
        return (await self._ask(None)).members

    async def change(self, request: ChangeMembers, who: str) -> Members:
        added = [verify(document, Admission, self._key) for document in request.add]
        removed = [verify(document, Removal, self._key) for document in request.remove]
        for addresses in (each.addresses for each in added):
            for address in (addresses.log, addresses.api, addresses.store, *filter(None, [addresses.agents])):
                split_address(address)
        change = log.Change(tuple(request.add), tuple(request.remove), request.zones, request.after, who)
        answer = await self._ask(change)
        if answer.refusal:
            raise Refused(f"{answer.refusal}. Nothing was changed.", next_step="See `rollcall replicas list`.")
        if added or removed:
            numbers = {"add": [each.replica for each in added], "remove": [each.replica for each in removed]}
            logger.info("an operator changes the members", who=who, **numbers)
        return answer.members

    async def _ask(self, change: log.Change | None) -> log.MembersAre:
        id = next(self._ids)
        answer = self._waiting[id] = asyncio.Future[log.MembersAre]()
        try:
            for _ in range(ASKS):
                if self._log:
                    self._log.send(log.AskMembers(id, change))
                await asyncio.wait([answer], timeout=ASK_AGAIN_S)
                if answer.done():
                    return answer.result()
        finally:
            del self._waiting[id]
        waiting_for = (self._waiting_for or "a quorum to answer") if self._log else "its log to start"
        raise Unavailable(f"This replica is waiting for: {waiting_for}", code="no-quorum")

    def _heard(self, link: Link[log.ToClient], message: log.ToClient) -> None:
        self._log = link
        if isinstance(message, log.LogStatus):
            self._waiting_for = message.waiting_for
        elif isinstance(message, log.MembersAre) and (answer := self._waiting.get(message.id)) and not answer.done():
            answer.set_result(message)

    def _lost(self) -> None:
        self._log = None
