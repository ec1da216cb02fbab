"""Orders the rebuild, plays the events that concern the store, waits for the end, and takes the export."""

import asyncio
import contextlib
import math
import os
import sys
import time
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path
from typing import Any, NamedTuple, get_args

from rollcall.backup import Backup, read_backup
from rollcall.client import Client, rebuild, standby
from rollcall.client.aio import AsyncClient
from rollcall.drill.estate import Estate
from rollcall.drill.events import Admitting, Operator, ReplicaFault, Wait
from rollcall.drill.janitor import Janitor
from rollcall.drill.labels import RequestLabels
from rollcall.drill.load import Line, Load
from rollcall.drill.monitor import Monitor, Watch
from rollcall.drill.progress import OPERATOR, REPLICAS, Progress
from rollcall.drill.reach import Reach
from rollcall.drill.recovery import Recovery
from rollcall.drill.replicas import Replicas
from rollcall.drill.site import Site
from rollcall.drill.waiting import Clock, DrillFailed, Say, in_thread, some, wait_for
from rollcall.drill.workers import cores
from rollcall.export import unpack
from rollcall.model.errors import RollcallError, Unavailable
from rollcall.model.requests import RollCall

CALM_S = 1
SAY_FROM_S, SAY_EVERY_S = 4.0, 2.0  # What settling waits for.
QUEUED_AFTER_S = 2.5  # A conflict must last 2 s to reach the operator's queue.
LAG_S = 10  # The most by which the store may lag a change.
OPERATOR_S, SYNC_S = 180, 20
SYNC_FROM_HOSTS = 500  # Fewer write little, and a sync would hold up everything else that uses the disk.
_SLOW_FAULTS = ("start_replica", "snapshot_replica", *get_args(Admitting))  # Only later replica faults await their end.
MOST_REST_S, HOSTS_PER_REST_S = 20, 350  # A real standby has long since taken its snapshots.


@dataclass
class Record:
    """What the conductor saw."""

    timings: dict[str, Any] = field(default_factory=dict)
    history: list[Line] = field(default_factory=list)
    operator: list[Line] = field(default_factory=list)
    played: list[Line] = field(default_factory=list)
    unfinished: str = ""  # What it gave up waiting for.


class _Sight(NamedTuple):
    lack: str  # What is still awaited.
    mark: object = None  # Changes when the store's rows or the machines do.
    answered: int = 0
    calm_s: float = 0  # How long the mark must stay the same.


@dataclass
class Conductor:
    """`site` and `replicas` are None when they run on other machines."""

    estate: Estate
    client_config: Path
    out: Path
    janitor: Janitor
    say: Say
    site: Site | None = None
    replicas: Replicas | None = None
    from_standby: bool = False

    def __post_init__(self) -> None:
        script = self.estate.script
        self.clock, self.record = Clock(), Record()
        self._client = AsyncClient.from_file(self.client_config, timeout_s=10)
        self._reach = Reach((row[0] for row in self.estate.hosts), script.agent_faults)
        self._labels = RequestLabels(self._client)
        self._monitor = Monitor(self._client, self.clock, self._reach, self._could_be_settled)
        slowest = max((fault.seconds for fault in script.agent_faults if fault.fault == "slow"), default=0)
        self._patience = 60 + len(self.estate.hosts) / (4 * cores()) + 8 * slowest
        own = self.janitor.scratch / "progress"
        self._progress = Progress(self.site.files.progress) if self.site else Progress.create(own)
        self._awaited = (each.at for each in script.on_store if isinstance(each, Operator) and each.awaited and each.at)
        self._recoveries: list[Recovery] = []
        self._following: list[asyncio.Task[None]] = []

    async def run(self, start: float | None = None) -> Record:
        """`start` is the monotonic time of the order; by default, as soon as the agents are connected."""
        try:
            async with self._client, asyncio.TaskGroup() as tasks:
                monitoring = tasks.create_task(self._monitor.run(follow_leader=bool(self.estate.script.replica_faults)))
                load = await self._get_ready(start)
                await self._play(load, tasks, start)
                monitoring.cancel()
        except ExceptionGroup as failures:
            raise failures.exceptions[0] from None
        return self.record

    async def _get_ready(self, start: float | None) -> Load:
        def replicas_missing() -> str:
            self._check_alive()
            return some(self._monitor.not_serving(), "replicas to start")

        if lack := await wait_for(replicas_missing, self._patience):
            raise DrillFailed(f"gave up waiting for {lack}", next_step="See the replicas' logs.")
        load = Load(self.janitor, self.client_config, self.estate.script.requests, self._progress)
        if self.site:
            is_large = len(self.estate.hosts) >= SYNC_FROM_HOSTS
            # Otherwise the set-up's files would reach the disk on the clock, ahead of the store's fsyncs.
            syncing = asyncio.create_task(in_thread(os.sync) if is_large else asyncio.sleep(0))
            await self._connect_agents(self.site)
            await asyncio.wait([syncing], timeout=SYNC_S)
        if self.from_standby:
            await self._stand_by()
            await asyncio.sleep(0 if start else min(len(self.estate.hosts) / HOSTS_PER_REST_S, MOST_REST_S))
        await load.ready()
        if start and time.monotonic() > start:
            raise DrillFailed(f"ready only {time.monotonic() - start:.0f} s after the start time; choose a later one")
        return load

    async def _connect_agents(self, site: Site) -> None:
        began = time.monotonic()
        await site.start()

        def missing() -> str:
            unheard = site.connected() - self._monitor.heard_from
            return some(site.unconnected(), "agents to connect") or ("the store to list them" if unheard > 0 else "")

        if lack := await wait_for(missing, self._patience, every_s=0.1):
            raise DrillFailed(f"gave up waiting for {lack}", next_step=f"See the logs in {self.out / 'logs'}.")
        self.record.timings["connect_s"] = round(time.monotonic() - began, 3)
        self.say(f"Agents connected in {self.record.timings['connect_s']:.1f} s.")

    async def _stand_by(self) -> None:
        """What `rollcall standby` does. It returns once every reachable agent has reported."""
        began, paths = time.monotonic(), self.estate.backup
        backup = await in_thread(lambda: read_backup(paths, exact_ids=self.estate.exact_ids))
        has_backup, lack = False, "the standby"
        while lack:
            if time.monotonic() > began + 2 * self._patience:
                raise DrillFailed(f"gave up waiting for {lack}", next_step="See the replicas' logs.")
            with contextlib.suppress(Unavailable), Client.from_file(self.client_config) as client:
                if not has_backup:
                    await in_thread(partial(standby.stand_by, client, backup, time.time()))
                    has_backup = True
                if (await self._client.status()).settled:
                    lack = some(self._monitor.uncovered(await self._client.hosts()), "agents to report to the standby")
            await asyncio.sleep(0.5 if lack else 0)
        self.record.timings["standby_s"] = round(time.monotonic() - began, 3)
        self.say(f"Standing by after {self.record.timings['standby_s']:.1f} s.")

    async def _play(self, load: Load, tasks: asyncio.TaskGroup, start: float | None) -> None:
        script, terms = self.estate.script, rebuild.Terms(exact_ids=self.estate.exact_ids)
        backup = [] if self.from_standby else self.estate.backup
        client = Client.from_file(self.client_config)
        await self._play_zero()
        if start:
            await asyncio.sleep(start - time.monotonic())
        self.clock.origin = start or time.monotonic()
        settled = self._monitor.watch(Watch(0))
        self.say(f"Rebuild ordered. The last event comes {script.seconds:.0f} s from now.")
        ordering = tasks.create_task(self._order(client, backup, terms))
        announcing = tasks.create_task(self._when_settled(settled))
        if script.wait:
            await self._wait(script.wait, settled)
        playing = [self.site.play(self.clock.origin, self.clock.waited_s)] if self.site else []
        requests = load.play(self.clock)
        await asyncio.gather(*playing, requests, self._replica_faults(), self._operators())
        await self.clock.until(max((event.at for event in script.on_hosts), default=0))
        self.record.history = requests.result()
        self.record.unfinished = await self._finish(client, settled)
        await wait_for(lambda: "" if all(each.over for each in self._recoveries) else "recoveries", LAG_S)
        for task in (ordering, announcing, *self._following):
            task.cancel()
        recoveries = [each.timing() for each in self._recoveries]
        self.record.timings |= {"settled_s": settled.seen, "said_settled_s": settled.said, "recoveries": recoveries}
        self.record.timings["gaps_s"] = self.estate.gaps_s

    async def _wait(self, wait: Wait, settled: Watch) -> None:
        self.clock.waited_s = math.inf
        if lack := await wait_for(lambda: "" if settled.seen else self._monitor.awaited, self._patience, every_s=0.01):
            raise DrillFailed(f"gave up waiting for {lack}", next_step="See the replicas' logs.")
        self.clock.waited_s = self.record.timings["waited_s"] = max(self.clock.stamp() + wait.seconds - wait.at, 0)

    async def _until(self, at: float) -> None:
        await self.clock.until(at)
        await self._progress.earlier_played(at)

    async def _play_zero(self) -> None:
        self._keep_old_disks()
        faults = (fault.at for fault in self.estate.script.replica_faults if fault.at > 0)
        self._progress.owes(REPLICAS, next(faults, math.inf))
        self._progress.owes(OPERATOR, next(self._awaited, math.inf))
        if self.site:
            await self.site.play_zero()
        for event in self.estate.script.on_store:
            if event.at == 0 and isinstance(event, Operator):
                await self._operate(event)
            elif event.at == 0 and isinstance(event, ReplicaFault):
                await self._hit(event)

    def _keep_old_disks(self) -> None:
        """Before the order, and again once settled if no replica fault is near, so that an old disk is plausible."""
        faults = self.estate.script.replica_faults
        if self.replicas and any(fault.disk == "old" for fault in faults) and self.clock.in_script() < faults[0].at - 1:
            self.replicas.keep_old_disks()

    async def _order(self, client: Client, paths: list[Path], terms: rebuild.Terms) -> None:
        """What `rollcall rebuild` does, run again for as long as the store has no quorum."""
        read: list[Backup] = []

        def on_read(backup: Backup) -> None:
            self.record.timings["backup_read_s"] = self.clock.stamp()
            read.append(backup)

        def order() -> None:
            if read:
                return rebuild.order(client, read[0])
            return rebuild.read_and_order(client, paths, terms, on_read)

        self.record.timings["backup_read_s"] = 0.0
        while "backup_saved_s" not in self.record.timings:
            try:
                await in_thread(order)
                self.record.timings["backup_saved_s"] = self.clock.stamp()
            except Unavailable:
                await asyncio.sleep(0.1)

    async def _when_settled(self, settled: Watch) -> None:
        told = SAY_FROM_S - SAY_EVERY_S
        while settled.seen is None:
            await asyncio.sleep(0.1)
            if settled.seen is None and (now := self.clock.now()) >= told + SAY_EVERY_S:
                told = now
                self.say(f"{now:.0f} s: waiting for {self._monitor.awaited}.")
        self.say(f"Settled after {settled.seen:.2f} s.")
        self._keep_old_disks()

    async def _replica_faults(self) -> None:
        for event in self.estate.script.replica_faults:
            if event.at > 0:
                self._progress.owes(REPLICAS, event.at)
                await self._until(event.at)
                if event.fault in _SLOW_FAULTS:
                    self._progress.owes(REPLICAS)
                await self._hit(event)
        self._progress.owes(REPLICAS)
        if self.replicas:
            await self.replicas.faults_over()

    async def _hit(self, event: ReplicaFault) -> None:
        if not self.replicas:
            return
        began = self.clock.stamp()
        hit = await self.replicas.play(event, self._monitor.leader)
        if event.fault == "start_replica":  # It may have waited for the old processes to end.
            began = self.clock.stamp()
        self.record.played.append({"line": event.line, "at": began, "replica": hit[0] if len(hit) == 1 else "all"})
        if not hit:
            del self.record.played[-1]["replica"]
        self.say(f"{began:.1f} s: {event.fault} {', '.join(map(str, hit)) or 'had nothing to hit'}.")
        watch = self._monitor.watch(Watch(self.clock.stamp(), self._agents_are_back))
        recovery = Recovery(event, began, watch, self.site.agents() if self.site else [], self.clock)
        self._recoveries.append(recovery)
        self._following.append(asyncio.create_task(recovery.follow(self._reach)))

    def _could_be_settled(self) -> bool:
        return "backup_saved_s" in self.record.timings and self._agents_are_back()

    def _agents_are_back(self) -> bool:
        """The store lists a dead gateway's agents until its lease ends, and that must not pass for a recovery."""
        return not self.site or self.site.in_session(self._reach.at(self.clock.in_script()))

    async def _operators(self) -> None:
        for event in self.estate.script.on_store:
            if isinstance(event, Operator) and event.at > 0:
                await self._until(event.at)
                await self._operate(event)
                if event.awaited:
                    self._progress.owes(OPERATOR, next(self._awaited, math.inf))

    async def _operate(self, event: Operator) -> None:
        (folder := self.out / "operator").mkdir(exist_ok=True)
        environment = os.environ | {"ROLLCALL_CONFIG": str(self.client_config)}
        began, arguments = self.clock.stamp(), await self._labels.filled_in(event.arguments)
        code, out, err = await in_thread(
            lambda: self.janitor.run("rollcall", arguments, OPERATOR_S, cwd=folder, env=environment)
        )
        line = {"at": began, "done": self.clock.stamp(), "args": event.arguments, "exit": code}
        self.record.operator.append(line | {"stdout": out, "stderr": err})
        self.say(f"{began:.1f} s: rollcall {' '.join(event.arguments)[:100]}" + (f": exit {code}." if code else ""))

    async def _finish(self, client: Client, settled: Watch) -> str:
        """Take the export once nothing is left to wait for. Returns what was still awaited when time ran out."""
        deadline, told = self.clock.now() + self._patience, self.clock.now()
        mark, since, called = None, 0.0, 0
        while (now := self.clock.now()) < deadline:
            sight = await self._look(settled)
            lack, looked_s = sight.lack, self.clock.now() - now
            if lack or sight.mark != mark:
                mark, since, called = sight.mark, self.clock.now(), 0
                lack = lack or "the machines and the store to stop changing"
            elif not called:
                called, lack = await self._call_roll(), "a last roll call"
            elif sight.answered < called or now < since + sight.calm_s:
                lack = "a last roll call to be answered"
            elif not (lack := await self._export(client)):
                if (again := await self._look(settled)).mark == mark and not again.lack:
                    return ""
                lack = again.lack or "the machines and the store to stop changing"
                self.say(f"{self.clock.now():.0f} s: the export will be taken again, after waiting for {lack}.")
            if now > told + 15:
                told = now
                self.say(f"{now:.0f} s: waiting for {lack}.")
            if settled.seen:  # Looking costs the store time, which it may be short of.
                await asyncio.sleep(min(0.1 + 2 * looked_s, 2))
            else:
                await wait_for(lambda: "" if settled.seen else "settled", 5)
        await self._export(client)
        return lack

    async def _call_roll(self) -> int:
        try:
            return (await self._client.decide(RollCall(), "the end of a drill")).index
        except Unavailable:
            return 0

    async def _look(self, settled: Watch) -> "_Sight":
        self._check_alive()
        try:
            status = await self._client.status()
            if status.stale:
                return _Sight(f"a quorum: {status.replica.waiting_for}")
            if status.phase == "rolled-back":  # The agents refuse it until an operator acts, so it is at its end.
                return _Sight("", status.phase, sys.maxsize, LAG_S)
            lack = self._monitor.unsettled(status, await self._client.hosts())
        except Unavailable as error:
            return _Sight(f"the store: {error.message}")
        lack = lack or ("" if settled.seen else "the rebuild to be seen settled")
        lack = lack or "every `gap_s` to pass" * bool(status.waits)
        if not self.site:  # Only time shows that the last change has happened on machines out of sight.
            return _Sight(lack, status.changed_index, status.answered, LAG_S)
        reachable = self._reach.at(self.clock.in_script())
        lack = lack or some(self.site.haunted(self._reach.running()), "agents to be rid of the zombie")
        lack = lack or some(self.site.unreported(reachable), "agents to report their changes")
        if lack:
            return _Sight(lack)
        # A provision under way may yet finish, or may be stuck behind a silent agent for good.
        calm_s = LAG_S if status.provisioning else QUEUED_AFTER_S if status.conflicts else CALM_S
        return _Sight(lack, (status.changed_index, self.site.changes()), status.answered, calm_s)

    async def _export(self, client: Client) -> str:
        try:
            began = self.clock.stamp()
            await in_thread(lambda: unpack(client.export(), self.out / "export"))
            self.record.timings |= {"ended_s": began, "export_s": round(self.clock.now() - began, 3)}
            with Client.from_file(self.client_config, timeout_s=OPERATOR_S) as patient:
                began, queue = self.clock.now(), await in_thread(patient.queue)
            self.record.timings |= {"queue_items": len(queue), "queue_s": round(self.clock.now() - began, 3)}
        except RollcallError as error:
            return f"the export: {error.message}"
        return ""

    def _check_alive(self) -> None:
        if self.replicas:
            self.replicas.check_alive()
