"""The API's view of the store: each call waits for its place in the log, then asks the ledger."""

import asyncio
import hashlib
import secrets
import time
from collections.abc import AsyncIterator, Callable, Collection, Sequence
from math import inf

import msgspec

from rollcall.model import requests, standby, views
from rollcall.model.errors import Refused, Revoked, RollcallError, Unavailable
from rollcall.model.feed import FeedPage, FeedQuery
from rollcall.model.handback import Accounts, Guests, HandBack
from rollcall.model.protocol.gateway import Turned
from rollcall.model.recovery import Recovery
from rollcall.model.request_ids import canonical, era_of, vm_for
from rollcall.replica.control.node import PROPOSE_AGAIN_S, Done
from rollcall.replica.decide.operator import lateness
from rollcall.replica.decide.operator.hosts import MANY_NAMES, refuse_too_many, retirable
from rollcall.replica.facts import entries
from rollcall.replica.facts.backup import parts
from rollcall.replica.facts.requests import outcomes, released, terms
from rollcall.replica.queries import (
    diff,
    explain,
    feed,
    handback,
    losses,
    plans,
    port_states,
    provisions,
    queue,
    readiness,
    readings,
    recovery,
    reservations,
    search,
    status,
)
from rollcall.replica.queries.accounts import accounts, knowing
from rollcall.replica.queries.scopes import Scopes
from rollcall.replica.rules.moves import tracker
from rollcall.replica.rules.world import JUDGED_KEYS, World
from rollcall.replica.store.driver import PASSES, Driver, is_gathering
from rollcall.replica.store.sampler import keep_sampling
from rollcall.replica.store.scope_counter import FOLLOW_S, ScopeCounter
from rollcall.replica.store.steps import lasting
from rollcall.replica.store.surveys import Surveys

WRITE_S = 15.0
ROLL_CALL_S = 5.0
SEAL_CALL_S = 15.0  # Every host scans anew, and a busy one is slow. Half of what a client gives one attempt.
RENAMING_S = 2.0  # A read waits this long for it to end: less than a client gives one attempt.
JUDGE_S = 3.0
MAX_SCOPES_LISTED_HERE = 1000  # About 30 ms.
TURNED_EVERY_S = 0.2


class StoreService:
    def __init__(self, driver: Driver, key: str = "") -> None:
        """`key` is the mark of the operator's."""
        self._driver, self._node, self._key = driver, driver.node, key
        self._surveys = Surveys(self._judged_world, lambda: self._node.status.replica)
        self._turned_at, self._judging = 0.0, asyncio.Lock()
        self._scope_counter = ScopeCounter()
        self._following: asyncio.Task[None] | None = None

    def replica(self) -> views.ReplicaView:
        fields = msgspec.structs.asdict(self._node.status)
        presence = msgspec.structs.asdict(fields.pop("presence"))
        steps, fields["expiring"] = self._driver.steps, self._node.expiring
        return views.ReplicaView(
            **fields, **presence, longest_step_s=round(steps.longest_s, 3), long_steps=steps.long_steps
        )

    def revoked(self, serial: str) -> bool:
        return serial in self._node.world.state.epoch.revoked

    def revocations(self) -> Collection[str]:
        return self._node.world.state.epoch.revoked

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

    async def catch_up(self) -> None:
        await self._confirmed()

    async def _world(self) -> World:
        if not await self._confirmed():
            raise self._no_quorum()
        self._node.world.check_sound()
        return self._node.world

    async def _readable_world(self) -> World:
        """For verdicts. While rows are being renamed there are none, and `unknown` would take back an earlier read."""
        deadline = time.monotonic() + RENAMING_S
        while (world := await self._world()).state.backup.unrenamed:
            if time.monotonic() > deadline:
                message = "The store is putting agents' reports under the backup's ids."
                raise Unavailable(message, code="renaming", next_step="Try again.")
            await asyncio.sleep(0.05)
        return world

    async def _judge_all(self, patience_s: float = JUDGE_S) -> bool:
        """In slices, one caller at a time, so that reads pass. Returns whether that was done in time."""
        deadline = time.monotonic() + patience_s
        while (world := self._node.world).cover.behind or not world.judge(0):
            if time.monotonic() > deadline:
                return False
            async with self._judging:
                with lasting():
                    if self._node.world.judge(JUDGED_KEYS) and not self._node.world.cover.behind:
                        break
                for _ in range(PASSES + 1):
                    await asyncio.sleep(0)
        return True

    async def _judged_world(self) -> World:
        """For a child, which judges whatever is left. In a storm that is all, since the store would do it again."""
        if not is_gathering(await self._readable_world()):
            await self._judge_all()
        return self._node.world

    async def _write(self, id: str, written: entries.Written, serial: str, taken: Callable[[], bool] = bool) -> bool:
        entry = entries.ByClient(serial, id, written)
        now, wall = time.monotonic(), time.time()
        deadline = now + WRITE_S
        return await self._wait(
            lambda done: self._node.write(id, entry, done, now=now, wall=wall, deadline=deadline, taken=taken)
        )

    async def _follow_traces(self) -> None:
        """Scopes need them. It stops after a while, since news may keep coming."""
        deadline = time.monotonic() + FOLLOW_S
        while time.monotonic() < deadline and (world := self._node.world).state.epoch.has_settled:
            if world.judge(JUDGED_KEYS) and not tracker.of(world).step():
                break
            await asyncio.sleep(0)

    async def status(self) -> views.Status:
        stale = not await self._confirmed()
        world = self._node.world
        world.check_sound()
        exact = (not is_gathering(world) or world.unjudged <= JUDGED_KEYS) and await self._judge_all()
        if exact and (world := self._node.world).state.epoch.has_settled and Scopes(world).cloud_rests_on_traces():
            await self._follow_traces()
        answer = status.status(world := self._node.world, self.replica(), stale, {}, exact)
        if not stale:  # Without a quorum, `waiting_for` says it all.
            answer.notices += [*status.replica_notices(answer.replica), *answer.replica.troubles]
        answer.scopes, answer.scopes_behind = await self._scope_counter.count(world)
        return answer

    async def hosts(self) -> list[views.HostView]:
        if status.hosts_are_quick(world := await self._world()):
            found: list[views.HostView] = []
            for some in status.hosts_in_slices(world):
                found += some
                await asyncio.sleep(0)
            return status.in_order(found)
        return await self._surveys.ask(status.hosts)

    async def scopes(self) -> list[views.ScopeView]:
        await self._follow_traces()
        await self._world()
        if await self._judge_all():
            scopes = Scopes(self._node.world, brief=True)
            if len(scopes.names()) <= MAX_SCOPES_LISTED_HERE and (found := scopes.all()) and not scopes.gave_up:
                return found
        return await self._surveys.ask(lambda world: Scopes(world).all())

    async def read_together(self, refs: Sequence[requests.Ref]) -> list[views.Reading | Exception]:
        world, results = await self._readable_world(), list[views.Reading | Exception]()
        scopes = None
        if any(ref.kind == "scope" for ref in refs):
            await self._judge_all(WRITE_S)
            scopes = Scopes(world := self._node.world, brief=True)
        for ref in refs:
            try:
                results.append(readings.read(world, ref, scopes))
            except Exception as error:
                if world.spoiled:  # A failure in judging is the store's. Any other is this caller's alone.
                    raise
                results.append(error)
        if scopes and scopes.gave_up and (not self._following or self._following.done()):
            self._following = asyncio.create_task(self._follow_traces())  # Other clients' scopes may be among these.
        return results

    async def explain(self, ref: requests.Ref) -> views.Explanation:
        if explain.is_brief(world := await self._readable_world(), ref):
            return explain.explain(world, ref)
        return await self._surveys.ask(lambda world: explain.explain(world, ref))

    async def search(self, text: str) -> list[views.Reading]:
        return await self._surveys.ask(lambda world: search.search(world, text))

    async def listing(self, wanted: requests.Filter) -> views.Listing:
        return await self._surveys.listing(wanted)

    async def queue(self) -> list[views.QueueItem]:
        return await self._surveys.ask(queue.queue)

    async def queue_page(self, wanted: requests.QueueQuery) -> views.QueuePage:
        return await self._surveys.ask(lambda world: queue.page(world, wanted))

    async def audit(self, kind: str, limit: int, until: int) -> list[views.AuditRecord]:
        state = (await self._world()).state
        return state.audit.page(kind, limit, until) if until else state.audit.newest(kind, limit, state.index)

    async def diff(self, project: str, limit: int, offset: int) -> views.Diff:
        return await self._surveys.ask(
            lambda world: diff.since_the_backup(knowing(world, project), project, limit, offset)
        )

    async def changes(self, wanted: FeedQuery) -> FeedPage:
        if feed.is_brief(world := await self._readable_world(), wanted):
            return feed.page(world, wanted)
        return await self._surveys.ask(lambda world: feed.page(world, wanted))

    async def account(self, project: str) -> Accounts:
        return await self._surveys.ask(lambda world: accounts(knowing(world, project), project))

    async def drift(self, wanted: standby.DriftQuery) -> standby.Drift:
        return await self._surveys.ask(lambda world: readiness.drift(world, wanted))

    async def readiness(self, bounds: standby.Bounds) -> standby.Readiness:
        return await self._surveys.ask(lambda world: readiness.readiness(world, bounds, time.time(), self._key))

    async def history(self) -> list[views.Sample]:
        return (await self._world()).state.standby.samples

    def forecast(self) -> AsyncIterator[bytes]:
        return self._surveys.export(forecast=True)

    async def keep_sampling(self) -> None:
        await keep_sampling(self._driver, self._surveys, self._key)

    async def port_states(self) -> views.PortStates:
        return await self._surveys.ask(port_states.port_states)

    async def losses(self) -> views.Losses:
        return await self._surveys.ask(losses.of_the_retired)

    async def write_off(self, what: requests.Retire) -> views.Losses:
        return await self._surveys.ask(
            lambda world: losses.losses(world, losses.to_be_retired(world, retirable(world, what)), what.racks)
        )

    async def handback(self) -> HandBack:
        return handback.progress(await self._world())

    async def recovery(self, with_repair: bool) -> Recovery:
        if recovery.is_quick(world := await self._world()):
            return recovery.recovery(world, with_repair)
        return await self._surveys.ask(lambda world: recovery.recovery(world, with_repair))

    async def guests(self, lane: str) -> Guests:
        return handback.guests(await self._world(), lane)

    async def draft(self, goal: requests.Goal) -> views.Plan:
        return await self._surveys.ask(lambda world: plans.draft(world, goal))

    async def progress(self, plan: str) -> views.Progress:
        if not (run := (await self._world()).state.plans.runs.get(plan)):
            raise Refused("No plan with that id has been applied.", code="no-such-plan")
        return run.progress

    def export(self) -> AsyncIterator[bytes]:
        return self._surveys.export()

    def snapshot(self) -> AsyncIterator[bytes]:
        return self._surveys.snapshot()

    def _not_done(self, serial: str) -> RollcallError:
        """Its entry may have gone to the leader, and be saved yet."""
        unsure = Unavailable(self._no_quorum().message, code="uncertain", next_step="Send the same request again.")
        return Revoked.certificate(serial) if self.revoked(serial) else unsure

    async def _decide(self, id: str, entry: entries.Written, serial: str) -> views.Decided:
        is_written = await self._write(id, entry, serial, lambda: self._node.world.state.operator.has_in_hand(id))
        if is_written and isinstance(entry, entries.Decide):
            terms.check(self._node.world.state, entry.decision)
        if not is_written or id not in self._node.world.state.operator.decided:
            raise self._not_done(serial)
        decided, problem = self._node.world.state.operator.decided[id]
        if problem or not decided:
            raise Refused(**msgspec.structs.asdict(problem or views.Problem(code="refused", message="Refused.")))
        return decided

    async def rebuild(self, order: requests.Rebuild, who: str, *, serial: str) -> views.Decided:
        """Copies that went to several replicas are one order. Without `after`, nothing tells them from a new one."""
        id = hashlib.sha256(msgspec.json.encode(order)).hexdigest() if order.after else secrets.token_hex(16)
        entry = entries.Begin(id, who, order, secrets.token_bytes(entries.SECRET_BYTES))
        return await self._decide(id, entry, serial)

    async def part_wanted(self, backup: str, number: int) -> bool:
        """A no passes for "saved", so it is never said from this replica's memory alone."""
        if parts.wanted(self._node.world.state, backup, number):
            return True
        state = (await self._world()).state
        if not parts.belongs(state, backup, number):
            raise Refused("That is no part of the backup that the rebuild was ordered with.", code="other-backup")
        return parts.wanted(state, backup, number)

    async def part_saved(self, backup: str, number: int, *, serial: str) -> None:
        if await self.part_wanted(backup, number):
            id, deadline = entries.part_id(backup, number), time.monotonic() + WRITE_S
            if self.revoked(serial) or not await self._wait(lambda done: self._node.watch(id, done, deadline)):
                raise self._not_done(serial)
            if await self.part_wanted(backup, number):
                raise self._not_done(serial)

    async def decide(self, decision: requests.Decision, who: str, *, serial: str, since: float = inf) -> views.Decided:
        if isinstance(decision.what, requests.OnHosts) and len(decision.what.hosts) > MANY_NAMES:
            refuse_too_many(await self._world(), decision.id, decision.what)
        if isinstance(decision.what, requests.Seal):
            await self._call_for_seal()
        if isinstance(decision.what, requests.Seal | requests.Release):
            await self._await_roll_call(SEAL_CALL_S if isinstance(decision.what, requests.Seal) else ROLL_CALL_S)
            await self._judge_all(WRITE_S)  # Or else judging it would, in one step.
        if not decision.after and lateness.can_undo(decision):
            decision = await self._dated(decision, since)
        secret = secrets.token_bytes(entries.SECRET_BYTES)
        entry = entries.Decide(who, decision, secret)
        return await self._decide(decision.id, entry, serial)

    async def _dated(self, decision: requests.Decision, since: float) -> requests.Decision:
        """It does not say what its sender had seen. If it may be older than a word on its subject, it is shed: a sender
        that still waits asks again, and one that has given up does not. The API has this store `catch_up` before a
        handshake, so what the sender decided at another replica before it dialled has been applied by `since`."""
        deadline = time.monotonic() + WRITE_S
        while not await self._confirmed():
            if time.monotonic() > deadline:
                raise self._no_quorum()
        world = self._node.world
        is_repeat = decision.id in world.state.operator.decided_terms
        if not is_repeat and lateness.is_overtaken(world, decision, self._driver.index_by(since)):
            message = "Another decision on the same matter may be newer than this one. Nothing was changed."
            raise Unavailable(message, code="overloaded", next_step="If you still mean it, send it again.")
        return msgspec.structs.replace(decision, after=world.state.index)

    async def _call_for_seal(self) -> None:
        index, deadline, again_at = (await self._world()).state.index, time.monotonic() + WRITE_S, 0.0
        while self._node.world.state.fleet.seal_call <= index:
            if (now := time.monotonic()) > deadline:
                raise self._no_quorum()
            if now > again_at:
                again_at = now + PROPOSE_AGAIN_S
                self._node.propose(entries.CallRound(None, for_seal=True), time.time())
                self._driver.soon()
            await asyncio.sleep(0.02)

    async def _await_roll_call(self, within_s: float) -> None:
        """Give one that is due the time to end, so that what an operator gets does not depend on how fast they type."""
        state, deadline = (await self._world()).state, time.monotonic() + within_s
        due = max(state.fleet.round_wanted, state.fleet.removed_index, state.fleet.seal_call - 1)
        while not self._node.world.cover.progress().answered(due) and time.monotonic() < deadline:
            await asyncio.sleep(0.05)

    async def era(self) -> str:
        return (await self._world()).state.history.era

    async def _with_vm(self, request: requests.Provision) -> requests.Provision:
        """Fills in the id of its VM. 0.4.0 derived that in another way, for a request id with no era."""
        if era_of(request.request):
            return msgspec.structs.replace(request, vm=vm_for(request))
        world = await self._world()
        former = msgspec.structs.replace(request, vm=request.vm or released.vm_for(world.state.store, request.request))
        is_known = terms.first(world.state, former) == terms.digest(former) or world.claims.find("vms", (former.vm,))
        return former if is_known else msgspec.structs.replace(request, vm=vm_for(request))

    async def _unless_of_this_era(self, request: requests.Provision) -> views.Provisioned | None:
        """Returns the answer to an id of another era, or of none. It needs no entry, so its sender can be told that
        nothing was done. But `created` is saved before it is told, since later reports may show less."""
        node = self._node
        if node.status.serving and not outcomes.is_of_another_era(node.world.state, request):
            return None
        try:
            world = await self._world()
        except Unavailable as error:
            return provisions.uncertain(request, views.Problem.of(error))
        answer = provisions.answer(world, request) if outcomes.is_of_another_era(world.state, request) else None
        if answer and answer.outcome == "lapsed" and outcomes.job_of(world.state, request):
            # Its sender may ask for the same VM id at once, and the job holds that until the leader has ended it.
            await self._wait(lambda done: node.watch(request.request, done, time.monotonic() + WRITE_S))
        return None if answer and provisions.is_unsaved(world, request, answer) else answer

    async def provision(self, request: requests.Provision, who: str, *, serial: str) -> views.Provisioned:
        node = self._node
        request = await self._with_vm(canonical(request))
        if answer := await self._unless_of_this_era(request):
            return msgspec.structs.replace(answer, ignored=bool(era_of(request.request)))
        terms.check(node.world.state, request)

        def taken() -> bool:
            return outcomes.is_in_hand(node.world.state, request)

        node.admission.admit(node.world, request, time.monotonic())
        finished = await self._write(request.request, node.ask(request, who), serial, taken)
        if not (outcomes.outcome(node.world.state, request) or taken()) and (not finished or self.revoked(serial)):
            raise self._not_done(serial)
        # A cancel changes a reservation's answer, even once that is `created`. So it needs a quorum's word.
        return provisions.to_tell(await self._world() if request.reserve else node.world, request)

    async def reservations(self) -> list[views.ReservationView]:
        return await self._surveys.ask(reservations.listing)

    async def cancel(self, request: str, who: str, *, serial: str) -> views.Cancellation:
        entry, held = entries.Cancel(request, who), (await self._world()).state.requests.reservations.get(request)
        if held and not held.cancelled and (not await self._write(entry.id, entry, serial) or self.revoked(serial)):
            raise self._not_done(serial)
        deadline = time.monotonic() + ROLL_CALL_S
        while True:
            answer = reservations.cancellation(self._node.world, request)
            if answer.outcome != "pending" or answer.waiting_for or time.monotonic() > deadline:
                return answer
            await asyncio.sleep(0.05)
