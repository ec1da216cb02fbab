"""A whole drill on one machine."""

import asyncio
import contextlib
import math
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import pyarrow as pa
import uvloop

from rollcall.drill import handback, results, sizing, stage
from rollcall.drill import out as output
from rollcall.drill.conductor import Conductor, Record
from rollcall.drill.estate import Estate
from rollcall.drill.events import Operator
from rollcall.drill.files import SiteFiles
from rollcall.drill.janitor import Janitor
from rollcall.drill.members import Members
from rollcall.drill.replicas import Replicas, free_addresses
from rollcall.drill.site import Site
from rollcall.drill.waiting import Clock, Say
from rollcall.replica.server import layout


@dataclass(frozen=True)
class Options:
    replicas: int = 3
    agents_per_process: int | None = None
    gateways: int | None = None
    keep: bool = False
    recipe: str = ""  # The options that generated the estate, if any did.
    standby: bool = False


@dataclass(frozen=True)
class Finished:
    timings: dict[str, Any]
    client_config: Path
    wait: Callable[[], None]  # With `keep`: serves until interrupted.


@contextlib.contextmanager
def drill(folder: Path, out: Path, options: Options, say: Say) -> Iterator[Finished]:
    """Runs the drill and writes `out`, which `rollcall.drill.out.clear` has prepared. Leaving stops everything."""
    estate = Estate(folder, options.replicas)
    if cast := handback.cast_of(folder):
        standby = ["standby", "--backup", str(folder.resolve() / "backup")]
        estate.script.on_store[:0] = Operator(0, standby), Operator(0, ["call"])
    with contextlib.ExitStack() as stack:
        addresses = stack.enter_context(free_addresses(options.replicas + estate.script.newcomers))
        janitor = stack.enter_context(Janitor())
        gateways = options.gateways or sizing.gateways_per_replica(len(estate.hosts), options.replicas)
        cluster = layout.init(janitor.folder / "store", addresses[: options.replicas], gateways=gateways)
        site = _set_up(estate, janitor, cluster, options, gateways, say)
        stack.callback(site.files.copy_logs, out / "logs" / "agents.log")
        configs = {number: cluster.server_config(number) for number in range(options.replicas)}
        members = Members(janitor, cluster, addresses[options.replicas :], gateways)
        replicas = Replicas(janitor, configs, out / "logs", members)
        runner = stack.enter_context(asyncio.Runner(loop_factory=uvloop.new_event_loop))
        stack.callback(replicas.stop)

        async def conduct() -> tuple[Record, float]:
            script = estate.script
            await replicas.start(partitionable=script.has("cut_replica"), stallable=script.has("stall_replica"))
            conductor = Conductor(estate, cluster.client_config(), out, janitor, say, site, replicas, options.standby)
            return await conductor.run(), conductor.clock.origin

        record, origin = runner.run(conduct())
        if not (options.keep or cast):
            replicas.stop()
            site.stop()
        record.timings |= {
            "replica_peak_mib": round(max(replicas.peak_bytes.values()) / 2**20, 1),
            "recipe": options.recipe,
            "replicas": options.replicas,
            "gateways": gateways,
            "agents": len(site.plan.agents),
            "agent_processes": len(site.plan.processes),
        }
        timings = _write_up(out, site, record, origin)
        if cast:
            (clock := Clock()).origin, config = origin, cluster.client_config()
            act = handback.LastAct(cast, config, out / handback.FOLDER, janitor, site, replicas, clock, say)
            runner.run(act.run())
            if not options.keep:
                replicas.stop()
                site.stop()
            act.write_up()
            site.files.copy_logs(out / "logs" / "agents.log")
            timings["tracebacks"] = output.crashes(out / "logs")
            output.write_timings(out, timings)
        yield Finished(timings, cluster.client_config(), lambda: runner.run(asyncio.sleep(10**9)))


def _set_up(estate: Estate, janitor: Janitor, cluster: layout.Site, options: Options, gateways: int, say: Say) -> Site:
    began, files = time.monotonic(), SiteFiles.create(janitor.scratch, janitor.folder)
    affordable = sizing.agents_per_process(len(estate.hosts), estate.live_bytes(), options.replicas)
    per_process = options.agents_per_process or affordable
    sizing.require_threads(len(estate.hosts), per_process)
    plan = stage.write_site(estate, files, cluster, stage.old_controller(estate, cluster.authority), per_process)
    pa.default_memory_pool().release_unused()  # Arrow would keep what it took to generate and split the estate.
    say(
        f"Set up in {time.monotonic() - began:.1f} s: {len(plan.agents)} agents in {len(plan.processes)} processes "
        f"(--agents-per-process {per_process}), and {options.replicas} replicas (--gateways {gateways})."
    )
    return Site(janitor, files, plan)


def _write_up(out: Path, site: Site, record: Record, origin: float) -> dict[str, Any]:
    result = results.collect(site.files, site.plan, origin)
    results.write_after(out / "after", site.files, site.plan.layout, result.journals)
    results.write_commands(out / "commands.jsonl", result.commands)
    record.played += [{"line": line, "at": round(at, 6)} for line, at in site.played.items()]
    record.timings |= results.timings([result], record.timings.get("ended_s", math.inf))
    site.files.copy_logs(out / "logs" / "agents.log")
    record.timings["tracebacks"] = output.crashes(out / "logs")
    return output.write_record(out, record)
