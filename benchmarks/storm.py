"""A whole storm on real replicas, with no agents: `python -m benchmarks.storm --scale 10 --replicas 5`.

At ten times Larkspur, agents would fill any one machine. Here twenty gateways' uplinks send reports that were encoded
beforehand, with the drill's dark rack, reads and waiting provisions. Nothing changes meanwhile. The clock runs from the
order. Only the counts of rows and conflicts are checked, so judge a build's answers with a drill.
"""

import argparse
import asyncio
import gc
import json
import secrets
import signal
import sys
import tempfile
import time
from collections import Counter, defaultdict
from concurrent.futures import ProcessPoolExecutor
from contextlib import AsyncExitStack, suppress
from functools import partial
from pathlib import Path
from random import Random
from typing import Any

import msgspec
import uvloop

from benchmarks.peers.workload import encoded_reports, live_tables
from benchmarks.store_share import LIMIT_S, READERS_CONNECTIONS, Gateway
from rollcall.backup import Backup, read_backup
from rollcall.client import Client, rebuild
from rollcall.client.aio import AsyncClient
from rollcall.client.upload import Upload
from rollcall.drill import generate
from rollcall.drill.janitor import Janitor
from rollcall.drill.replicas import Replicas, free_addresses
from rollcall.drill.workers import cores
from rollcall.export import unpack
from rollcall.model import blocks, requests, views
from rollcall.model.errors import RollcallError
from rollcall.replica.server import layout

GATEWAYS, SCRIPT = 20, "default:seconds=60"
POLL_S, EARLY_POLL_S = 0.1, 0.5


class Storm(msgspec.Struct):
    backup: Backup
    listed: dict[str, int]  # The backup's rows, by table.
    requests: list[dict[str, Any]]
    conflicts: int
    reports: dict[str, list[bytes]] = {}
    rows: dict[str, int] = {}  # In those.


def _count(packed: list[bytes]) -> Counter[str]:
    counts = Counter[str]()
    for block in map(blocks.unpack, packed):
        counts.update({table: len(codes) // (4 * blocks.width(table)) for table, codes in block.tables.items()})
    return counts


def _reports(seed: int, scale: float, parts: int, dark: str, part: int) -> dict[str, list[bytes]]:
    with tempfile.TemporaryDirectory() as folder:
        generate.write_part(Path(folder), "larkspur", seed, scale, part, parts, SCRIPT)
        live = live_tables(Path(folder))
    lit = {row[0] for row in live["hosts"] if row[2] != dark}
    return {host: packed for host, packed in encoded_reports(live).items() if host in lit}


def prepare(seed: int, scale: float) -> Storm:
    """Returns the storm of a generated estate. The reports are made a few racks at a time, to bound the memory."""
    with tempfile.TemporaryDirectory() as scratch:
        generate.write_control(folder := Path(scratch), "larkspur", seed, scale, SCRIPT)
        events = list(map(json.loads, (folder / "events.jsonl").read_text().splitlines()))
        conflicts = len(json.loads((folder / "planted.json").read_text())["conflicts"])
        backup = read_backup([folder / "backup"])
    asked = [event for event in events if "read" in event or "provision" in event]
    storm, parts = Storm(backup, dict(_count(backup.blocks)), asked, conflicts), 1 + int(2 * scale)
    dark = next(event["rack"] for event in events if event.get("fault") == "cut")
    with ProcessPoolExecutor(cores()) as pool:
        for some in pool.map(partial(_reports, seed, scale, parts, dark), range(parts)):
            storm.reports |= some
    storm.rows = dict(_count([block for packed in storm.reports.values() for block in packed]))
    return storm


class Run:
    def __init__(self, storm: Storm, site: layout.Site, client: Client) -> None:
        self._storm, self._site, self._client = storm, site, client
        self._began, self._readers = 0.0, list[AsyncClient]()
        self.stages: dict[str, float] = {}
        self.reads_s: list[float] = []

    def _note(self, stage: str) -> None:
        self.stages[stage] = time.monotonic() - self._began

    async def measure(self, replicas: Replicas, rest_s: float, export: Path | None) -> views.Status:
        await replicas.start(partitionable=False)
        hosts, stores = list(self._storm.reports.items()), [each.store for each in self._site.replicas]
        Random(0).shuffle(hosts)
        gateways = [Gateway(dict(hosts[number::GATEWAYS])) for number in range(min(GATEWAYS, len(hosts)))]
        credentials = self._site.server_config(0).with_name("credentials")
        async with asyncio.timeout(LIMIT_S), AsyncExitStack() as stack, asyncio.TaskGroup() as group:
            for each in self._site.replicas:
                settings = msgspec.structs.replace(self._client.config, servers=[each.api])
                self._readers.append(reader := await stack.enter_async_context(AsyncClient(settings, LIMIT_S)))
                await reader.status(allow_stale=False)
                await reader.connect(READERS_CONNECTIONS)
            tasks = []
            for number, gateway in enumerate(gateways):
                first = number % len(stores)
                tasks.append(group.create_task(gateway.serve(stores[first:] + stores[:first], credentials)))
            while (await self._readers[0].status()).hosts.get("connected", 0) < len(hosts):
                await asyncio.sleep(EARLY_POLL_S)
            await asyncio.sleep(rest_s)
            self._began = time.monotonic()
            tasks += [group.create_task(self._report(gateway)) for gateway in gateways]
            load = group.create_task(self._load())
            group.create_task(asyncio.to_thread(self._order))
            while not (status := await self._readers[0].status()).settled or "backup saved" not in self.stages:
                await asyncio.sleep(POLL_S if "backup saved" in self.stages else EARLY_POLL_S)
            self._note("settled")
            load.cancel()
            while status.conflicts_behind:
                status = await self._readers[0].status()
            if export:
                await asyncio.sleep(rest_s)
                self._began = time.monotonic()
                await asyncio.to_thread(lambda: unpack(self._client.export(), export))
                self._note("the export took")
            for task in tasks:
                task.cancel()
        return status

    def _order(self) -> None:
        client, backup = self._client, self._storm.backup
        signed = rebuild.new_generation(client.status(), rebuild.operator_key(client.config), backup.epoch)
        parts, rows = len(backup.blocks), self._storm.listed
        order = requests.Rebuild(generation=signed, backup=backup.id, parts=parts, backup_epoch=backup.epoch, rows=rows)
        client.rebuild(order)
        with Upload(client, rebuild.UPLOADS_AT_ONCE) as upload:
            upload.send(backup.id, backup.blocks, range(parts))
        self._note("backup saved")

    async def _report(self, gateway: Gateway) -> None:
        await gateway.has_sessions.wait()
        gateway.report()
        await gateway.all_saved.wait()
        self._note("reports saved")

    async def _load(self) -> None:
        async with asyncio.TaskGroup() as group:
            for turn, request in enumerate(self._storm.requests):
                await asyncio.sleep(self._began + request["at"] - time.monotonic())
                group.create_task(self._ask(self._readers[turn % len(self._readers)], request))

    async def _ask(self, reader: AsyncClient, request: dict[str, Any]) -> None:
        if not (wanted := request.get("read")):
            with suppress(RollcallError):
                await reader.provision(msgspec.convert(request["provision"], requests.Provision))
            return
        kind, began = "ip" if "ip" in wanted else next(iter(wanted)), time.monotonic()
        try:
            await reader.read(requests.Ref(kind=kind, id=wanted[kind], within=wanted.get("subnet", "")))
        finally:  # One that is still waiting at the end has taken at least this long.
            self.reads_s.append(time.monotonic() - began)


def waits(log: Path) -> str:
    """Returns the sums of a replica's lines `applying bulk`."""
    sums = defaultdict[str, int](int)
    for line in (json.loads(text) for text in log.read_text().splitlines() if '"applying bulk"' in text):
        for name in (name for name in line if name.endswith("ms") and "lag" not in name):
            sums[name] += line[name]
    return " ".join(f"{name}={spent}" for name, spent in sorted(sums.items()))


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--scale", type=float, default=1.0, help="of the preset larkspur")
    parser.add_argument("--seed", type=int, default=secrets.randbelow(10**6), help="default: a fresh one")
    parser.add_argument("--keep", type=Path, help="a file that holds the encoded estate; it is made if it is missing")
    parser.add_argument("--replicas", type=int, default=3, help="0 only makes that file")
    parser.add_argument("--rest", type=float, default=12, help="seconds before the order, and before the export")
    parser.add_argument("--export", action="store_true", help="go on to time one")
    options = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # So that the servers and their files go too.
    gc.disable()
    if options.keep and options.keep.exists():
        storm = msgspec.msgpack.decode(options.keep.read_bytes(), type=Storm)
    else:
        storm = prepare(options.seed, options.scale)
        if options.keep:
            options.keep.write_bytes(msgspec.msgpack.encode(storm))
    if not options.replicas:
        return 0
    with Janitor() as janitor, free_addresses(options.replicas) as addresses:
        site = layout.init(janitor.folder / "site", addresses, gateways=1)
        replicas = Replicas(janitor, {n: site.server_config(n) for n in range(options.replicas)}, janitor.folder)
        try:
            with Client.from_file(site.client_config(), LIMIT_S) as client:
                run, export = Run(storm, site, client), janitor.folder / "export" if options.export else None
                status = uvloop.run(run.measure(replicas, options.rest, export))
        finally:
            replicas.stop()
        print(*map(waits, sorted(janitor.folder.glob("replica-*.log"))), sep="\n")
    reads_s = sorted(run.reads_s) or [0]
    p50, p99 = (reads_s[len(reads_s) * share // 100] for share in (50, 99))
    print(f"{len(run.reads_s)} reads: p50 {p50:.3f} s, p99 {p99:.3f} s")
    print(f"a replica's peak: {max(replicas.peak_bytes.values()) / 2**30:.2f} GiB")
    print(*(f"{stage} {seconds:.2f} s" for stage, seconds in run.stages.items()), sep=", ")
    is_right = all(status.rows[table] == count for table, count in storm.rows.items())
    if not (is_right and status.conflicts == storm.conflicts):
        print(f"WRONG: {status.rows} and {status.conflicts} conflicts, for {storm.rows} and {storm.conflicts}")
        return 1
    return 0


if __name__ == "__main__":
    sys.exit(main())
