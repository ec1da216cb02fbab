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
        self._waiting: dict[int, asyncio.Queue[log.MembersAre]] = {}
        self._serving, self._spells = False, 0  # Whether the log serves, and how often it has begun to.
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
        """Copies reach a leader in order. So a refusal holds only if it is of the last."""
        ids, answers = list[int](), asyncio.Queue[log.MembersAre]()
        served_before, is_refused = self._spells - self._serving, False

        def send(change: log.Change | None) -> None:
            if self._log:
                ids.append(next(self._ids))
                self._waiting[ids[-1]] = answers
                self._log.send(log.AskMembers(ids[-1], change))

        try:
            for _ in range(ASKS):
                if not is_refused:
                    send(change)
                while answer := await _next(answers):
                    if not answer.refusal or answer.id == ids[-1]:
                        return answer
                    is_refused = True
            if may_land := bool(change and not change.only_asks and ids):
                send(None)  # A log that answers this, and has not served meanwhile, has dropped every copy.
                may_land = not await _next(answers) or self._spells != served_before
        finally:
            for id in ids:
                del self._waiting[id]
        waiting_for = (self._waiting_for or "a quorum to answer") if self._log else "its log to start"
        raise Unavailable(f"This replica is waiting for: {waiting_for}", code="uncertain" if may_land else "no-quorum")

    def _heard(self, link: Link[log.ToClient], message: log.ToClient) -> None:
        self._log = link
        if isinstance(message, log.LogStatus):
            self._spells += message.serving and not self._serving
            self._waiting_for, self._serving = message.waiting_for, message.serving
        elif isinstance(message, log.MembersAre) and message.id in self._waiting:
            self._waiting[message.id].put_nowait(message)

    def _lost(self) -> None:
        self._log = None


async def _next(answers: asyncio.Queue[log.MembersAre]) -> log.MembersAre | None:
    try:
        async with asyncio.timeout(ASK_AGAIN_S):
            return await answers.get()
    except TimeoutError:
        return None
