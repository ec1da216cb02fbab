"""The API's view of the store: each call waits for its place in the log, then asks the ledger."""

import asyncio
import secrets
import time
from collections.abc import AsyncIterator, Callable
from contextlib import aclosing
from typing import BinaryIO, TypeVar

import msgspec

from rollcall.config import ServerConfig
from rollcall.core.ledger import entries, jobs
from rollcall.core.ledger.apply import part_id
from rollcall.core.ledger.lots import check_backup_part
from rollcall.core.ledger.world import World
from rollcall.core.queries import diff, explain, lists, plans, queue, readings, status
from rollcall.core.queries.scopes import Scopes
from rollcall.core.store.node import Done
from rollcall.model import blocks, requests, views
from rollcall.model.addresses import canonical_ip
from rollcall.model.errors import BadInput, Refused, Revoked, RollcallError, Unavailable
from rollcall.model.signed import Approval, Generation, verify
from rollcall.net import tls
from rollcall.protocol.gateway import Turned
from rollcall.store import child
from rollcall.store.driver import Driver
from rollcall.store.scope_counter import ScopeCounter

T = TypeVar("T")

WRITE_S = 15.0
ROLL_CALL_S = 5.0
MAX_WRITES = 256  # Waiting at one replica. More would only lengthen the wait, so they are shed.
MAX_JOBS = 20_000
MAX_CHILDREN = 3
MAX_HOSTS_LISTED_HERE = 10_000  # A longer list would hold up the gateways' renewals for longer than a fork does.
TURNED_EVERY_S = 0.2


class StoreService:
    def __init__(self, driver: Driver, config: ServerConfig) -> None:
        self._driver, self._node = driver, driver.node
        self._key = tls.operator_public_key(config.credentials)
        self._children = asyncio.Semaphore(MAX_CHILDREN)
        self._turned_at = 0.0
        self._scope_counter = ScopeCounter()

    def replica(self) -> views.ReplicaView:
        return views.ReplicaView(**msgspec.structs.asdict(self._node.status))

    def revoked(self, serial: str) -> bool:
        return serial in self._node.world.state.revoked

    def turned_away(self, peer: str, reason: str) -> None:
        if (now := time.monotonic()) > self._turned_at + TURNED_EVERY_S:
            self._turned_at = now
            self._node.propose(Turned(peer, reason), time.time())

    async def _wait(self, start: Callable[[Done], None]) -> bool:
        future: asyncio.Future[bool] = self._driver.loop.create_future()
        start(lambda ok: None if future.done() else future.set_result(ok))
        self._driver.soon()
        return await future

    def _no_quorum(self) -> Unavailable:
        waiting = self._node.status.waiting_for or "a quorum to answer"
        return Unavailable(f"Replica {self._node.status.replica} is waiting for: {waiting}", code="no-quorum")

    async def _confirmed(self) -> bool:
        return await self._wait(lambda done: self._node.read(done, time.monotonic()))

    async def _world(self) -> World:
        if not await self._confirmed():
            raise self._no_quorum()
        self._node.world.catch_up()
        return self._node.world

    async def _write(self, id: str, written: entries.Written, serial: str, taken: Callable[[], bool] = bool) -> bool:
        entry = entries.ByClient(serial, id, written)
        now, wall = time.monotonic(), time.time()
        deadline = now + WRITE_S
        return await self._wait(
            lambda done: self._node.write(id, entry, done, now=now, wall=wall, deadline=deadline, taken=taken)
        )

    async def _in_child(self, kind: type[T], query: Callable[[World], T]) -> T:
        async with self._children:
            world = await self._world()

            def work(out: BinaryIO) -> None:
                out.write(msgspec.msgpack.encode(query(world)))

            return msgspec.msgpack.decode(await child.collect(work), type=kind)

    async def status(self) -> views.Status:
        stale = not await self._confirmed()
        world = self._node.world
        world.catch_up()
        answer = status.status(world, self.replica(), stale, {})
        return msgspec.structs.replace(answer, scopes=await self._scope_counter.count(world))

    async def hosts(self) -> list[views.HostView]:
        if len(self._node.world.topology.hosts) > MAX_HOSTS_LISTED_HERE:
            return await self._in_child(list[views.HostView], status.hosts)
        return status.hosts(await self._world())

    async def scopes(self) -> list[views.ScopeView]:
        return Scopes(await self._world()).all()

    async def read(self, ref: requests.Ref) -> views.Reading:
        self._node.pacing.read_at = time.monotonic()
        return readings.read(await self._world(), ref)

    async def explain(self, ref: requests.Ref) -> views.Explanation:
        return explain.explain(await self._world(), ref)

    async def search(self, text: str) -> list[views.Reading]:
        return lists.search(await self._world(), text)

    async def listing(self, wanted: requests.Filter) -> views.Listing:
        lists.check(wanted)
        return await self._in_child(views.Listing, lambda world: lists.listing(world, wanted))

    async def queue(self) -> list[views.QueueItem]:
        return await self._in_child(list[views.QueueItem], queue.queue)

    async def audit(self, kind: str, limit: int) -> list[views.AuditRecord]:
        state = (await self._world()).state
        records = [record for record in state.decisions + state.refusals if kind in ("", record.kind)]
        return sorted(records, key=lambda record: record.index)[-limit:]

    async def diff(self, project: str, limit: int) -> views.Diff:
        return await self._in_child(views.Diff, lambda world: diff.diff(world, project, limit))

    async def draft(self, goal: requests.Goal) -> views.Plan:
        if goal.goal == "leftovers":
            plan = await self._in_child(views.Plan, lambda world: plans.leftovers(world, goal))
            return plans.not_empty(plan)
        return plans.draft(await self._world(), goal)

    async def progress(self, plan: str) -> views.Progress:
        if not (run := (await self._world()).state.runs.get(plan)):
            raise Refused("No plan with that id has been applied.", code="no-such-plan")
        return run.progress

    async def export(self) -> AsyncIterator[bytes]:
        async with self._children:
            world = await self._world()

            def work(out: BinaryIO) -> None:
                from rollcall.store import archive  # Only this child needs Arrow.

                archive.write(world, out)

            async with aclosing(child.stream(work)) as chunks:
                async for chunk in chunks:
                    yield chunk

    def _not_done(self, serial: str) -> RollcallError:
        return Revoked.certificate(serial) if self.revoked(serial) else self._no_quorum()

    async def _decide(self, id: str, entry: entries.Written, serial: str) -> views.Decided:
        if not await self._write(id, entry, serial) or id not in self._node.world.state.decided:
            raise self._not_done(serial)
        decided, problem = self._node.world.state.decided[id]
        if problem or not decided:
            raise Refused(**msgspec.structs.asdict(problem or views.Problem(code="refused", message="Refused.")))
        return decided

    async def rebuild(self, order: requests.Rebuild, who: str, *, serial: str) -> views.Decided:
        if order.generation:
            verify(order.generation, Generation, self._key)
        id = secrets.token_hex(16)
        return await self._decide(id, entries.Begin(id, who, order), serial)

    async def backup_part(self, backup: str, number: int, block: bytes, *, serial: str) -> None:
        if not 0 <= number < 100_000:
            raise BadInput(f"No backup has a part {number}.")
        await asyncio.to_thread(lambda: check_backup_part(blocks.unpack(block)))
        state = self._node.world.state
        if state.backup == backup and number < state.backup_parts and number not in state.unsaved_parts:
            return
        kind = entries.BackupPart if state.first_rules and state.ordered else entries.WaitingPart
        finished = await self._write(part_id(backup, number), kind(backup, number, block), serial)
        state = self._node.world.state
        if not finished or (state.backup == backup and number in state.unsaved_parts):
            raise self._not_done(serial)
        if state.backup != backup or number >= state.backup_parts:
            raise Refused("That is no part of the backup that the rebuild was ordered with.", code="other-backup")

    async def decide(self, decision: requests.Decision, who: str, *, serial: str) -> views.Decided:
        if isinstance(decision.what, requests.Epoch):
            verify(decision.what.generation, Generation, self._key)
        elif isinstance(decision.what, requests.Apply):
            approvals = decision.what.approvals
            await asyncio.to_thread(lambda: [verify(approval, Approval, self._key) for approval in approvals])
        elif isinstance(decision.what, requests.Seal | requests.Release):
            await self._await_roll_call()
        return await self._decide(decision.id, entries.Decide(who, decision), serial)

    async def _await_roll_call(self) -> None:
        """Give one that is due the time to end, so that what an operator gets does not depend on how fast they type."""
        state, deadline = (await self._world()).state, time.monotonic() + ROLL_CALL_S
        due = max(state.round_wanted, state.removed_index)
        while not self._node.world.cover.everyone().answered(due) and time.monotonic() < deadline:
            await asyncio.sleep(0.05)

    async def provision(self, request: requests.Provision, *, serial: str) -> views.Provisioned:
        node = self._node
        if request.ip:
            request = msgspec.structs.replace(request, ip=canonical_ip(request.ip.strip()))

        def taken() -> bool:
            job = node.world.state.jobs.get(request.vm)
            return job is not None and request.request in job.ids

        if not taken() and (node.writes_waiting >= MAX_WRITES or len(node.world.state.jobs) >= MAX_JOBS):
            raise Unavailable("Too many provisions are under way.", code="overloaded")
        finished = await self._write(request.request, entries.Ask(request), serial, taken)
        if outcome := jobs.outcome(node.world.state, request):
            return outcome
        if not taken() and (not finished or self.revoked(serial)):
            raise self._not_done(serial)
        message = "An agent has not said whether it carried out its order. The reservation stands until it does."
        problem = views.Problem(code="unanswered", message=message, next_step="Send the same request again later.")
        return views.Provisioned(vm=request.vm, outcome="uncertain", problem=problem)
