"""The last act of a drill whose estate has a handback.json: the way back to standby, and a second incident.

It begins once the rebuild's output is written. Each step waits for a condition and not for a time, so its faults strike
the same stages at any size. All goes through the `rollcall` command, while clients provision and read.
"""

import asyncio
import contextlib
import json
import os
import shutil
import subprocess
import uuid
from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from functools import partial
from itertools import cycle
from pathlib import Path
from typing import Any, Literal

import msgspec

from rollcall.client.aio import AsyncClient
from rollcall.drill import results
from rollcall.drill.board import Daemon, Field
from rollcall.drill.events import AgentFault, AgentFaultName, ReplicaFault, Which
from rollcall.drill.janitor import Janitor
from rollcall.drill.replicas import Replicas
from rollcall.drill.site import Site
from rollcall.drill.waiting import Clock, DrillFailed, Say, in_thread
from rollcall.model.errors import BadInput, Unavailable
from rollcall.model.handback import HandBack
from rollcall.model.requests import Provision, Ref

FILE, FOLDER = "handback.json", "handback"
PATIENCE_S, TRIES = 600, 5
_SIGNED = "signed.txt"
_RELEASING = ("handback", "--accept", _SIGNED, "--out", "later")


class Cast(msgspec.Struct, forbid_unknown_fields=True):
    format: Literal[1]
    subnet: str  # For new VMs. It must be open.
    deleted: str  # A running VM that a plan deletes,
    stopped: str  # and one that a plan stops.
    read: list[str]  # VMs that nothing touches.
    harmful: str  # A host whose daemon stops a VM when it is first released.
    late: str  # A host that goes dark while it is held.


def cast_of(estate: Path) -> Cast | None:
    try:
        return msgspec.json.decode((estate / FILE).read_bytes(), type=Cast) if (estate / FILE).exists() else None
    except msgspec.DecodeError as error:
        raise BadInput(f"{FILE}: {error}") from error


@dataclass
class LastAct:
    cast: Cast
    config: Path
    out: Path
    janitor: Janitor
    site: Site
    replicas: Replicas
    clock: Clock
    say: Say

    def __post_init__(self) -> None:
        self._client = AsyncClient.from_file(self.config, timeout_s=10)
        self._steps: list[dict[str, Any]] = []
        self._history: list[dict[str, Any]] = []
        self._agents = dict(self.site.agents())
        if lacking := {self.cast.harmful, self.cast.late} - self._agents.keys():
            raise BadInput(f"{FILE}: there is no host {min(lacking)}")

    async def run(self) -> None:
        self.out.mkdir()
        (self.out / "steps.jsonl").touch()  # By which the next drill knows the folder for its own.
        async with self._client:
            load = [asyncio.create_task(work()) for work in (self._provision, self._provision, self._read)]
            try:
                await self._prepare()
                await self._hand_back()
                await self._afterwards()
            finally:
                for task in load:
                    task.cancel()
                    with contextlib.suppress(asyncio.CancelledError):
                        await task
                results.write_lines(self.out / "steps.jsonl", self._steps)
                results.write_lines(self.out / "history.jsonl", self._history)

    def write_up(self) -> None:
        site = self.site
        result = results.collect(site.files, site.plan, self.clock.origin)
        results.write_after(self.out / "after", site.files, site.plan.layout, result.journals)
        results.write_commands(self.out / "commands.jsonl", result.commands)

    async def _prepare(self) -> None:
        for numbers in self._agents.values():
            numbers[Field.DAEMON] = Daemon.RUNNING
        self._agents[self.cast.harmful][Field.HARMFUL] = True
        await self._hold("hold")
        for goal in (("delete", self.cast.deleted), ("stop", self.cast.stopped)):
            await self._until(f"a plan to {goal[0]} a VM", partial(self._carry_out, *goal))
        await self._hit("cut", [self.cast.late])
        await self._until_covered()

        async def has_new_vms() -> bool:
            return sum(line.get("outcome") == "created" for line in self._history) > made + 2

        made = sum(line.get("outcome") == "created" for line in self._history)
        await self._until("new VMs", has_new_vms)

    async def _hand_back(self) -> None:
        await self._do("close", "handback", "--out", "records")
        await self._until_covered()
        await self._do("compare", "compare", "records/export", "--out", _SIGNED)
        await self._do("gate", "handback", "--backup", "records/export", "--out", "later")
        watch = ["--watch", "2"]
        releasing = [*_RELEASING, "--backup", "records/export", *watch]
        output = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
        child = self.janitor.start("rollcall", *releasing, cwd=self.out, env=self._environment, **output)
        batch = (await self._progress("a batch", lambda each: bool(each.batch) or child.poll() is not None)).batch
        self.janitor.kill(child)
        await self._crash("leader", batch)
        for _ in range(TRIES):  # Any fault may stop it sooner, which costs only time.
            await self._release("release", *watch)
            if not self._agents[self.cast.harmful][Field.HARMFUL]:
                break
            await self._release("release", "--again", *watch)
        await self._release("stopped", *watch)
        self._note_daemons("held again")
        again = asyncio.create_task(self._release("again", "--again", *watch))
        going = await self._progress("a batch", lambda each: (len(each.batch) > 1 and not each.stop) or again.done())
        await self._crash("all", going.batch[:1])
        await again
        await self._finish("handed back")

    async def _afterwards(self) -> None:
        await self._haunt()
        await self._hit("heal", [host for host in self._agents if host not in self._lit()])
        await self._finish("handed back late")
        await self._haunt()
        await self._do("night", "standby", "--backup", "records/export")
        await self._do("second loss", "rebuild")
        await self._hold("second hold")
        await self._do("second close", "handback", "--out", "later")
        await self._finish("handed back twice")
        await self._do("audit", "audit", "--kind", "decision", "--limit", "100000")

    async def _release(self, name: str, *options: str) -> dict[str, Any]:
        """Hands back to the first export, and signs for whatever differs from it, since no daemon here reads it."""
        for _ in range(TRIES):
            answer = await self._do(name, *_RELEASING, "--backup", "records/export", *options)
            if answer.get("code") != "database-differs":
                break
            shutil.copy(self.out / "later" / "differences.txt", self.out / _SIGNED)
        return answer

    async def _finish(self, name: str) -> None:
        for _ in range(TRIES):
            await self._until_covered()
            answer = await self._release(name, "--again", "--watch", "0")
            if answer.get("stage") == "open" and self._lit().isdisjoint(answer["left"]):
                break
        self._note_daemons(f"{name}: daemons")
        await self._do(f"{name}: status", "status")

    async def _hold(self, name: str) -> None:
        for _ in range(TRIES):
            await self._until_covered()
            await self._do("call", "call")
            if all(self._agents[host][Field.DAEMON] == Daemon.HELD for host in self._lit()):
                break
            await self._carry_out("hold")
        self._note_daemons(name)

    async def _carry_out(self, *goal: str) -> bool:
        file = f"plan-{len(self._steps)}.json"
        await self._do("draft", "plan", *goal, "--out", file)
        if (self.out / file).exists():
            count = len(json.loads((self.out / file).read_bytes())["plan"]["steps"])
            await self._do("approve", "approve", file, "--yes", "--count", str(count))
            await self._do(f"apply {goal[0]}", "apply", file)
        return not self._steps[-1]["exit"] or self._steps[-1]["answer"].get("code") == "nothing-to-do"

    @property
    def _environment(self) -> dict[str, str]:
        return os.environ | {"ROLLCALL_CONFIG": str(self.config)}

    async def _do(self, name: str, *arguments: str) -> dict[str, Any]:
        began = self.clock.stamp()
        code, out, err = await in_thread(
            lambda: self.janitor.run(
                "rollcall", [*arguments, "--json"], PATIENCE_S, cwd=self.out, env=self._environment
            )
        )
        answer: dict[str, Any] = json.loads(out) if out and code >= 0 else {}
        step = {"step": name, "at": began, "done": self.clock.stamp(), "args": arguments, "exit": code}
        self._steps.append(step | {"answer": answer, "stderr": err[-4000:]})
        self.say(f"{began:.1f} s: rollcall {' '.join(arguments)[:100]}" + (f": exit {code}." if code else ""))
        return answer

    def _lit(self) -> set[str]:
        return {host for host, numbers in self._agents.items() if not numbers[Field.CUT]}

    def _note_daemons(self, name: str) -> None:
        """As the machines have them."""
        held = sorted(host for host, numbers in self._agents.items() if numbers[Field.DAEMON] == Daemon.HELD)
        answer = {"held": held, "dark": sorted(self._agents.keys() - self._lit())}
        self._steps.append({"step": name, "at": self.clock.stamp(), "answer": answer})

    async def _hit(self, fault: AgentFaultName, hosts: list[str], seconds: float = 0) -> None:
        self.say(f"{self.clock.now():.1f} s: {fault}, hosts: {len(hosts)}.")
        await self.site.hit(AgentFault(0, 0, fault, hosts, seconds))

    async def _crash(self, replica: Which, hosts: list[str]) -> None:
        leader = (await self._client.replica()).leader or 0
        self.say(f"{self.clock.now():.1f} s: kill_replica {replica}.")
        await self.replicas.play(ReplicaFault(0, 0, "kill_replica", replica), leader)
        await self._hit("kill_agent", hosts)
        await self.replicas.play(ReplicaFault(0, 0, "start_replica", "all" if replica == "all" else None), leader)
        await self._hit("start_agent", hosts)

    async def _haunt(self) -> None:
        async def is_over() -> bool:
            return not self.site.haunted(self._lit())

        await self._hit("zombie", sorted(self._lit()), 2)
        await self._until("agents to be rid of the zombie", is_over)

    async def _until(self, what: str, condition: Callable[[], Awaitable[bool]]) -> None:
        deadline = self.clock.now() + PATIENCE_S
        while self.clock.now() < deadline:
            with contextlib.suppress(Unavailable):
                if await condition():
                    return
            await asyncio.sleep(0.1)
        raise DrillFailed(f"gave up waiting for {what}", next_step=f"See {self.out / 'steps.jsonl'}.")

    async def _until_covered(self) -> None:
        async def is_covered() -> bool:
            return (await self._client.status(allow_stale=False)).hosts.get("covered") == len(self._lit())

        await self._until("the hosts to be covered", is_covered)

    async def _progress(self, what: str, condition: Callable[[HandBack], bool]) -> HandBack:
        async def holds() -> bool:
            seen.append(await self._client.handback())
            return condition(seen[-1])

        seen: list[HandBack] = []
        await self._until(what, holds)
        return seen[-1]

    async def _provision(self) -> None:
        while True:
            await asyncio.sleep(0.3)
            line = {"vm": (vm := str(uuid.uuid4())), "sent": self.clock.stamp(), "outcome": "uncertain"}
            self._history.append(line)
            with contextlib.suppress(Unavailable):
                request = Provision(vm=vm, vcpus=1, ram_mb=512, subnet=self.cast.subnet, project="newcomer")
                answer = await self._client.provision(request)
                line |= {"outcome": answer.outcome, "ip": answer.ip, "code": answer.problem and answer.problem.code}

    async def _read(self) -> None:
        for vm in cycle(self.cast.read):
            await asyncio.sleep(0.05)
            with contextlib.suppress(Unavailable):
                reading = await self._client.read(Ref(kind="vm", id=vm))
                line = {"vm": vm, "done": self.clock.stamp(), "state": reading.state, "host": reading.host}
                self._history.append(line)
