"""A rebuild of a cloud full of conflicts, and the first commands after it: `python -m benchmarks.conflicts`.

Three real replicas are filled as in `benchmarks.store_share`, and one client keeps reading. The clock starts with the
first report. Each command is a process of its own, and its time is its own. Every answer is checked.
"""

import argparse
import asyncio
import gc
import json
import secrets
import signal
import subprocess
import sys
import time
from itertools import product
from pathlib import Path
from typing import Any

import msgspec
import psutil

from benchmarks import conflicts_estate
from benchmarks.peers.workload import COMPARED, Answers
from benchmarks.store_share import CHANGES, Gateway, Share, Store
from rollcall.client import Client, rebuild
from rollcall.client.upload import Upload
from rollcall.drill.replicas import Replicas
from rollcall.model import blocks
from rollcall.model.requests import Ref
from rollcall.replica.server import layout

POLL_S = 0.05
LASTED_S = 3.0  # A conflict must last 2 s to reach the queue.
READ_HOSTS = 50


class Conflicts(Store):
    async def _measure(
        self, site: layout.Site, replicas: Replicas | None, client: Client
    ) -> tuple[float, dict[str, float], Answers]:
        if replicas:
            await replicas.start(partitionable=False)
        for addresses in site.replicas:
            with client.only(addresses.api) as one:
                one.status(allow_stale=False)
        self._order(client)
        hosts, stores = list(self.share.reports.items()), [addresses.store for addresses in site.replicas]
        gateways = [Gateway(dict(hosts[number :: len(stores)])) for number in range(len(stores))]
        credentials, refs, waits = site.server_config(0).with_name("credentials"), self._refs(), list[float]()
        async with asyncio.TaskGroup() as tasks:
            serving = [
                tasks.create_task(gateway.serve(stores[number:] + stores[:number], credentials))
                for number, gateway in enumerate(gateways)
            ]
            await asyncio.gather(*(gateway.has_sessions.wait() for gateway in gateways))
            start = time.perf_counter()
            serving.append(tasks.create_task(_keep_reading(client, refs, waits)))
            tasks.create_task(asyncio.to_thread(self._upload, Upload(client, rebuild.UPLOADS_AT_ONCE)))
            for gateway in gateways:
                gateway.report()
            figures, found = await asyncio.to_thread(self._operate, site, client, start)
            for task in serving:
                task.cancel()
        figures["longest read"] = max(waits)
        figures["GiB in a store"] = max(each.memory_info().rss for each in _servers_parts()) / 2**30
        return figures["counted"], figures, found

    def _refs(self) -> list[Ref]:
        reports = list(self.share.reports.values())
        rows = (row for own in reports[:: len(reports) // READ_HOSTS + 1] for row in blocks.decode(own).get("ips", ()))
        return [Ref(kind="ip", id=row[1], within=row[0]) for row in rows]

    def _operate(self, site: layout.Site, client: Client, start: float) -> tuple[dict[str, float], Answers]:
        while not (status := client.status(allow_stale=False)).settled:
            time.sleep(POLL_S)
        figures = {"settled": time.perf_counter() - start}
        while status.conflicts_behind:
            status = client.status(allow_stale=False)
        figures["counted"] = time.perf_counter() - start
        return figures, {"conflicts": status.conflicts + status.moving} | self._ask(site, figures)

    def _ask(self, site: layout.Site, figures: dict[str, float]) -> Answers:
        figures["diff"], diff = _command(site, "diff", "--json")
        time.sleep(max(LASTED_S - figures["diff"], 0))
        figures["queue"], page = _command(site, "queue", "--json", "--page", "1")
        found = {"queued": page.get("troubles", 0)}
        for table in COMPARED:
            totals = diff.get("totals", {}).get(table.removesuffix("s"), {})
            found |= {f"{table} {change}": totals.get(change, 0) for change in CHANGES}
            found[f"{table} listed as unknown"] = totals.get("unknown", 0)
        return found


class Standby(Conflicts):
    def _order(self, client: Client) -> None:
        from rollcall.client.standby import stand_by  # Here, so that the rest runs on 0.4.0 too.

        stand_by(client, self.share.backup, time.time())

    def _upload(self, upload: Upload) -> None:
        """The order has brought the backup."""

    def _ask(self, site: layout.Site, figures: dict[str, float]) -> Answers:
        time.sleep(LASTED_S)
        figures["readiness"], readiness = _command(site, "readiness", "--json")
        figures["drift"], drift = _command(site, "drift", "list", "--json")
        found, states = {"queued": drift["lasting"]["duplicate"]}, readiness["forecast"]["states"]
        for table, state in product(COMPARED, ("live", "unknown")):
            found[f"{table} {state}"] = states[table.removesuffix("s")].get(state, 0)
        return found


async def _keep_reading(client: Client, refs: list[Ref], waits: list[float]) -> None:
    while True:
        began = time.perf_counter()
        await asyncio.to_thread(client.read, secrets.choice(refs))
        waits.append(time.perf_counter() - began)
        await asyncio.sleep(POLL_S)


def _command(site: layout.Site, *words: str) -> tuple[float, Any]:
    line, began = [sys.executable, "-m", "rollcall", *words, "--config", str(site.client_config())], time.perf_counter()
    done = subprocess.run(line, stdout=subprocess.PIPE, check=False)
    return time.perf_counter() - began, json.loads(done.stdout or "{}")


def _servers_parts() -> list[psutil.Process]:
    return [part for server in psutil.Process().children() for part in server.children()]


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--scale", type=float, default=1.0, help="of the preset larkspur")
    parser.add_argument("--copied", type=float, default=0.31, help="the share of VMs that have a stopped copy")
    parser.add_argument("--seed", type=int, default=secrets.randbelow(10**6), help="default: a fresh one")
    parser.add_argument("--keep", type=Path, help="a file that holds the encoded estate; it is made if it is missing")
    parser.add_argument("--standby", action="store_true", help="stand by, and time `readiness` and `drift`")
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # So that the servers and their files go too.
    gc.disable()
    if options.keep and options.keep.exists():
        share = msgspec.msgpack.decode(options.keep.read_bytes(), type=Share)
    else:
        share = conflicts_estate.make(options.seed, options.scale, options.copied)
        if options.keep:
            options.keep.write_bytes(msgspec.msgpack.encode(share))
    share.expected["queued"], wrong = share.expected["conflicts"], False
    for _ in range(options.repeats):
        run = (Standby if options.standby else Conflicts)(share).run()
        print(f"{share.expected['conflicts']:,} conflicts; {len(run.wrong)} of {run.checked} answers wrong", *run.wrong)
        print(", ".join(f"{name} {figure:.2f}" for name, figure in run.stages.items()), flush=True)
        wrong |= bool(run.wrong)
    return int(wrong)


if __name__ == "__main__":
    sys.exit(main())
