"""A drill across many machines. They share a bundle, copied beforehand, and a start time; nothing else.

Each replica and each part leaves one small file when it is stopped. Those are copied to the conductor, and checked.
"""

import asyncio
import contextlib
import json
import math
import os
import shutil
import signal
import tempfile
import time
from collections.abc import Awaitable, Sequence
from pathlib import Path
from typing import Any, Literal, TypeVar

import msgspec
import uvloop
import zstandard

from rollcall.client.aio import AsyncClient
from rollcall.common import config
from rollcall.drill import generate, outside, results, sizing, stage
from rollcall.drill import out as output
from rollcall.drill.conductor import Conductor
from rollcall.drill.estate import HOSTED, Estate
from rollcall.drill.events import ReplicaFault
from rollcall.drill.files import OldController, SiteFiles
from rollcall.drill.janitor import Janitor
from rollcall.drill.replicas import Replicas
from rollcall.drill.results import SiteResult
from rollcall.drill.site import Site
from rollcall.drill.waiting import Clock, DrillFailed, Say, some, wait_for
from rollcall.model.errors import BadInput, RollcallError
from rollcall.model.machine import Change
from rollcall.model.protocol.api import CATCH_UP_S
from rollcall.replica.server import layout

T = TypeVar("T")


class Recipe(msgspec.Struct, frozen=True):
    """All that a machine needs to generate its share."""

    preset: str
    seed: int
    scale: float
    script: str
    parts: int

    @property
    def options(self) -> str:
        return generate.options(self.preset, self.seed, self.scale, self.script)


class Fleet(msgspec.Struct, frozen=True):
    format: Literal[1]
    recipe: Recipe
    old: OldController
    replica_faults: list[ReplicaFault]
    partitioned: list[str]  # Hosts that the real network cuts off, from the start to the end.


class Disk(msgspec.Struct, frozen=True):
    """A replica's data folder that outlives the command."""

    folder: Path
    resume: bool  # Go on with whatever it holds. With nothing, the replica rejoins as a replacement.


class PartResult(msgspec.Struct, frozen=True, tag="part/1"):
    run: str
    number: int
    site: SiteResult
    connect_s: float | None
    late_s: float  # The most by which an event was played late.


class ReplicaResult(msgspec.Struct, frozen=True, tag="replica/1"):
    run: str
    number: int
    peak_bytes: int
    hits: dict[int, float]  # When each of `Fleet.replica_faults` hit this replica, by its place in that list.


def prepare(
    bundle: Path, recipe: Recipe, replicas: Sequence[layout.Addresses], gateways: int, bind: str, dark: Sequence[int]
) -> None:
    layout.require_empty(bundle)
    with tempfile.TemporaryDirectory(prefix="rollcall-") as scratch:
        generate.write_control(Path(scratch), recipe.preset, recipe.seed, recipe.scale, recipe.script)
        estate = Estate(Path(scratch), len(replicas))
        if estate.script.newcomers or estate.script.has("snapshot_replica"):
            raise BadInput("a fleet cannot play changes of members or snapshots: choose another script")
        if estate.script.has("cut_replica"):
            raise BadInput("a fleet cannot play cut_replica: choose another script, and partition the real network")
        partitioned = [row[0] for part in dark for row in _part_estate(recipe, part, Path(scratch) / str(part)).hosts]
        cluster = layout.init(bundle, replicas, gateways=gateways, bind=bind)
        old = stage.old_controller(estate, cluster.authority)
    fleet = Fleet(1, recipe, old, estate.script.replica_faults, partitioned)
    (bundle / "fleet.json").write_bytes(msgspec.json.encode(fleet))


class Bundle:
    def __init__(self, folder: Path) -> None:
        try:
            self.fleet = msgspec.json.decode((folder / "fleet.json").read_bytes(), type=Fleet)
        except (OSError, msgspec.DecodeError) as error:
            raise BadInput(f"{folder} is not a bundle from `rollcall fleet prepare`: {error}") from error
        self.cluster = layout.Site.load(folder.absolute())

    def run_id(self, start: float) -> str:
        return f"{self.cluster.cluster}@{start}"

    def add_partition(self, estate: Path) -> None:
        """The conductor and the checker learn of a real partition as a cut, which no part plays."""
        if self.fleet.partitioned:
            cut = msgspec.json.encode({"at": 0, "fault": "cut", "hosts": self.fleet.partitioned})
            (estate / "events.jsonl").write_bytes(cut + b"\n" + (estate / "events.jsonl").read_bytes())


def run_part(
    bundle: Bundle, number: int, start: float, seconds: float | None, out: Path, per_process: int, say: Say
) -> None:
    clock = _clock_at(start)
    out.mkdir(parents=True, exist_ok=True)
    with Janitor() as janitor:
        estate = _part_estate(bundle.fleet.recipe, number, janitor.folder / "estate")
        sizing.require_threads(len(estate.hosts), per_process)
        files = SiteFiles.create(janitor.scratch, janitor.folder)
        site = Site(janitor, files, stage.write_site(estate, files, bundle.cluster, bundle.fleet.old, per_process))
        say(f"Part {number}: {len(site.plan.agents)} agents, {-clock.now():.0f} s before the start.")
        connected: list[float] = []

        async def play() -> None:
            began = time.monotonic()
            await site.start()
            _require_in_time(clock)
            if lack := await wait_for(lambda: some(site.unconnected(), "agents to connect"), -clock.now() - 0.2):
                say(f"Starting without waiting for {lack}.")
            else:
                connected.append(time.monotonic() - began)
            await asyncio.sleep(-clock.now() - 0.1)
            await site.play_zero()
            await site.play(clock.origin)

        try:
            uvloop.run(_until_stopped(play(), clock, seconds))
        finally:
            files.copy_logs(log := janitor.scratch / "agents.log")
            (out / f"part-{number}.log.zst").write_bytes(zstandard.compress(log.read_bytes(), 9))
        if not site.played and site.plan.events:
            raise DrillFailed(f"part {number} was stopped before its last event, so it has no result")
        site.stop()
        late = max((site.played[event.line] - event.at for event in site.plan.events), default=0)
        collected = results.collect(files, site.plan, clock.origin)
        result = PartResult(bundle.run_id(start), number, collected, max(connected, default=None), late)
    _write_result(out / f"part-{number}.result", result, say)


def run_replica(
    bundle: Bundle, number: int, start: float, seconds: float | None, out: Path, disk: Disk | None, say: Say
) -> None:
    """Runs on a copy of the bundle's empty disk, so one bundle serves many runs."""
    clock, size = _clock_at(start, may_be_past=bool(disk and disk.resume)), len(bundle.cluster.replicas)
    joined = clock.now()
    if not 0 <= number < size:
        raise BadInput(f"this bundle's replicas are 0 to {size - 1}")
    out.mkdir(parents=True, exist_ok=True)
    hits: dict[int, float] = {}
    with Janitor() as janitor:
        original = bundle.cluster.server_config(number)
        path = shutil.copytree(original.parent, janitor.folder / "replica") / original.name
        if disk:
            _use_disk(path, disk)
        replicas = Replicas(janitor, {number: path}, out)
        leader = [0]

        async def follow_leader() -> None:
            client = AsyncClient.from_file(bundle.cluster.client_config("read"), timeout_s=CATCH_UP_S + 1)
            async with client:
                while True:
                    client.preferred = bundle.cluster.replicas[number].api
                    with contextlib.suppress(RollcallError):
                        leader[0] = leader[0] if (known := (await client.replica()).leader) is None else known
                    await asyncio.sleep(0.1)

        async def play() -> None:
            stallable = any(fault.fault == "stall_replica" for fault in bundle.fleet.replica_faults)
            await replicas.start(partitionable=False, stallable=stallable)
            following = asyncio.create_task(follow_leader())
            await asyncio.sleep(-clock.now() - 1)
            replicas.check_alive()
            if joined < 0 and any(fault.disk == "old" for fault in bundle.fleet.replica_faults):
                replicas.keep_old_disks()
            for place, fault in enumerate(bundle.fleet.replica_faults):
                if fault.at < joined:
                    continue
                await asyncio.sleep(fault.at - clock.now())
                if fault.replica == "follower":  # Every machine must choose the same one.
                    fault = msgspec.structs.replace(fault, replica=1 if leader[0] == 0 else 0)
                at = clock.stamp()
                if await replicas.play(fault, leader[0]):
                    hits[place] = clock.stamp() if fault.fault == "start_replica" else at
                    say(f"{at:.1f} s: {fault.fault} {number}.")
            following.cancel()

        try:
            uvloop.run(_until_stopped(play(), clock, seconds))
        finally:
            replicas.stop()
    result = ReplicaResult(bundle.run_id(start), number, replicas.peak_bytes[number], hits)
    _write_result(out / f"replica-{number}.result", result, say)


def _use_disk(path: Path, disk: Disk) -> None:
    server = config.load(path, config.ServerConfig)
    if not disk.resume:
        layout.require_empty(disk.folder)
        shutil.copytree(server.data, disk.folder, dirs_exist_ok=True)
        os.sync()  # `init` leaves a log that survives a power loss, and so must this copy of it.
    server.data = disk.folder.absolute()
    config.save(server, path)


def conduct(bundle: Bundle, start: float, out: Path, standby: bool, say: Say) -> dict[str, Any]:
    """Returns the timings that the conductor can know."""
    clock, recipe = _clock_at(start), bundle.fleet.recipe
    output.clear(out, None)
    with Janitor() as janitor:
        generate.write_control(
            folder := janitor.folder / "estate", recipe.preset, recipe.seed, recipe.scale, recipe.script
        )
        bundle.add_partition(folder)
        estate = Estate(folder)
        say(f"Conducting {len(estate.hosts)} agents, {-clock.now():.0f} s before the start.")

        async def run() -> dict[str, Any]:
            conductor = Conductor(estate, bundle.cluster.client_config(), out, janitor, say, from_standby=standby)
            record = await conductor.run(clock.origin)
            sizes = {"replicas": len(bundle.cluster.replicas), "agents": len(estate.hosts), "parts": recipe.parts}
            record.timings |= sizes | {"run": bundle.run_id(start), "recipe": recipe.options}
            return output.write_record(out, record)

        return uvloop.run(run())


def gather(bundle: Bundle, out: Path, folders: Sequence[Path], faults: Path | None, say: Say) -> dict[str, Any]:
    """Complete the conductor's `out` from the results under `folders`, and write the whole estate into it."""
    try:
        timings: dict[str, Any] = json.loads((out / "timings.json").read_text())
    except (OSError, ValueError) as error:
        raise BadInput(f"{out} is not what `rollcall fleet conduct` wrote: {error}") from error
    recipe = bundle.fleet.recipe
    found = [_read_result(path) for folder in folders for path in sorted(folder.rglob("*.result"))]
    ours = [result for result in found if result.run == timings.get("run")]
    parts = {result.number: result for result in ours if isinstance(result, PartResult)}
    replicas = {result.number: result for result in ours if isinstance(result, ReplicaResult)}
    if lack := some([str(number) for number in range(recipe.parts) if number not in parts], "parts"):
        raise BadInput(f"there is no result of this run for {lack}", next_step="Stop each part, and copy its result.")

    start, ended_s = float(timings["run"].rpartition("@")[2]), timings.get("ended_s", math.inf)
    made = outside.read(faults, start, start + ended_s) if faults else []

    say("Generating the whole estate.")
    generate.write(out / "estate", recipe.preset, recipe.seed, recipe.scale, recipe.script)
    bundle.add_partition(out / "estate")
    estate = Estate(out / "estate")
    journals = {host: changes for part in parts.values() for host, changes in part.site.journals.items()}
    _write_after(out / "after", estate, journals)
    results.write_commands(out / "commands.jsonl", (each for part in parts.values() for each in part.site.commands))
    played = _played(estate.script.replica_faults, list(replicas.values()))
    outside.add(out / "estate" / "events.jsonl", played, made, start)
    results.write_lines(out / "played.jsonl", played)
    peak = max((replica.peak_bytes for replica in replicas.values()), default=None)
    timings |= {
        "connect_s": max((round(part.connect_s, 3) for part in parts.values() if part.connect_s), default=None),
        "parts_not_connected": sorted(number for number, part in parts.items() if part.connect_s is None),
        "events_late_s": round(max(part.late_s for part in parts.values()), 3),
        **results.timings([part.site for part in parts.values()], ended_s),
        "replica_peak_mib": peak and round(peak / 2**20, 1),
    }
    output.write_timings(out, timings)
    return timings


def _write_after(folder: Path, estate: Estate, journals: dict[str, list[Change]]) -> None:
    """A machine with no journal is as it was generated, so only the others are played again."""
    tables = {name: estate.live(name) for name in HOSTED}
    unchanged = {name: table.keep_only(list(journals)) for name, table in tables.items()}
    with tempfile.TemporaryDirectory(prefix="rollcall-") as scratch:
        files = SiteFiles(Path(scratch))
        results.write_after(folder, files, stage.write_machines(estate, files, tables), journals)
    for name, cells in unchanged.items():
        results.append_cells(folder / f"{name}.csv", cells)


def _played(faults: Sequence[ReplicaFault], replicas: Sequence[ReplicaResult]) -> list[dict[str, object]]:
    played: list[dict[str, object]] = []
    for place, fault in enumerate(faults):
        if hit := sorted((replica.hits[place], replica.number) for replica in replicas if place in replica.hits):
            played.append({"line": fault.line, "at": hit[0][0], "replica": hit[0][1] if len(hit) == 1 else "all"})
    return played


def _part_estate(recipe: Recipe, number: int, folder: Path) -> Estate:
    generate.write_part(folder, recipe.preset, recipe.seed, recipe.scale, number, recipe.parts, recipe.script)
    return Estate(folder)


def _clock_at(start: float, *, may_be_past: bool = False) -> Clock:
    clock = Clock(time.monotonic() + start - time.time())
    if not may_be_past:
        _require_in_time(clock)
    return clock


def _require_in_time(clock: Clock) -> None:
    if clock.now() > 0:
        raise DrillFailed(f"the start time passed {clock.now():.0f} s ago", next_step="Choose a later --start.")


async def _until_stopped(work: Awaitable[None], clock: Clock, seconds: float | None) -> None:
    """Do `work` and stay, until SIGTERM or SIGINT, or until `seconds` after the start."""
    stop, loop = asyncio.Event(), asyncio.get_running_loop()
    for number in (signal.SIGTERM, signal.SIGINT):
        loop.add_signal_handler(number, stop.set)
    if seconds is not None:
        loop.call_later(seconds - clock.now(), stop.set)
    working, stopping = asyncio.ensure_future(work), asyncio.create_task(stop.wait())
    await asyncio.wait([working, stopping], return_when=asyncio.FIRST_COMPLETED)
    if not stop.is_set():
        working.result()
        await stopping


def _write_result(path: Path, result: PartResult | ReplicaResult, say: Say) -> None:
    path.write_bytes(zstandard.compress(msgspec.msgpack.encode(result)))
    say(f"Wrote {path}")


def _read_result(path: Path) -> PartResult | ReplicaResult:
    try:
        result: PartResult | ReplicaResult = msgspec.msgpack.decode(
            zstandard.decompress(path.read_bytes()), type=PartResult | ReplicaResult
        )
    except (OSError, zstandard.ZstdError, msgspec.DecodeError) as error:
        raise BadInput(f"cannot use {path}: {error}") from error
    return result
