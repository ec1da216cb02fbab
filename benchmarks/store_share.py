"""The store's share of a rebuild: `python -m benchmarks.store_share`. `benchmarks.peers` runs it beside its peers.

Three real `rollcall server` replicas get encoded reports on their gateway ports, and the encoded backup through the
API. As for the peers, connections (and here sessions) exist before the clock starts. It stops once `status` has the
conflicts and `diff` the differences. The roll call that `diff` needs, to call something gone, is on the clock.
"""

import argparse
import asyncio
import gc
import hashlib
import itertools
import secrets
import signal
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Callable
from contextlib import AsyncExitStack
from functools import partial
from pathlib import Path
from random import Random

import msgspec
import uvloop

from benchmarks.peers.workload import COMPARED, Answers, Result, Workload, compare
from rollcall.backup import Backup
from rollcall.client import Client, rebuild
from rollcall.client.aio import AsyncClient
from rollcall.client.upload import Upload
from rollcall.common.net import tls
from rollcall.common.net.revocations import Revocations
from rollcall.drill import generate
from rollcall.drill.janitor import Janitor
from rollcall.drill.replicas import Replicas, free_addresses
from rollcall.gateway.core.core import TICK_S
from rollcall.gateway.core.effects import DialStore, Effect, Submit
from rollcall.gateway.core.uplink import Uplink
from rollcall.gateway.stores import Events, Stores
from rollcall.model import requests, views
from rollcall.model.protocol.agent import EMPTY_DIGEST, Hello, Report
from rollcall.model.protocol.gateway import Batch, Feed, NoQuorum, Opened, Pending, Renewed, Said, ToGateway
from rollcall.replica.server import layout

REPLICAS = 3
LIMIT_S = 300
CHANGES = ("created", "changed", "gone")
POLL_S = 0.01
READERS_CONNECTIONS = 8


class Gateway:
    """Speaks for its share of the hosts, through a real gateway's uplink and connections."""

    def __init__(self, reports: dict[str, list[bytes]]) -> None:
        self._reports = dict(enumerate(reports.items(), 1))  # By connection.
        self._digests = {n: hashlib.sha256(b"".join(blocks)).digest()[:16] for n, (_, blocks) in self._reports.items()}
        self._sessions: dict[int, int] = {}
        self._saved: set[int] = set()
        self._effects: list[Effect] = []
        self._answered = 0
        self._ended = ""
        self.moves = -1  # Changes of store.
        self.resent = 0  # Batches.
        self.slowest_renewal_s = 0.0  # Once it has reports to send.
        self._sent = 0
        self.has_sessions, self.all_saved = asyncio.Event(), asyncio.Event()

    async def serve(self, addresses: list[str], credentials: Path) -> None:
        uplink = self._uplink = Uplink(addresses, Random(), self._effects, time.monotonic())
        events = Events(
            connected=lambda: self._step(uplink.on_connected),
            lost=lambda: self._step(uplink.on_lost),
            message=lambda message: self._step(partial(self._on_message, message)),
            probed=lambda: self._step(uplink.on_probed),
            knock_answered=uplink.on_knock_answered,
            told=lambda documents: None,
            certified=lambda certificate: None,
        )
        self._stores = Stores(tls.context(credentials, server=False), Revocations(credentials), events)
        for connection, (host, _) in self._reports.items():
            uplink.outbox.add(Opened(connection, Hello(host, secrets.token_hex(8), 1, 0, 0), f"{connection:x}"))
        try:
            while not self._ended and not uplink.has_lost_lease(time.monotonic()):
                self._step(uplink.tick)
                await asyncio.sleep(TICK_S)
            raise ConnectionError(self._ended or "a gateway lost its lease")
        finally:
            self._stores.close()

    def report(self) -> None:
        for connection, (_, blocks) in self._reports.items():
            report = Report(self._sessions[connection], 1, EMPTY_DIGEST, self._digests[connection], added=blocks)
            self._uplink.outbox.add(Said(connection, report), sum(map(len, blocks)))
        self._step(self._uplink.flush)

    def _step(self, step: Callable[[float], None]) -> None:
        step(now := time.monotonic())
        self._uplink.flush(now)
        effects, self._effects[:] = self._effects.copy(), []
        for effect in effects:
            self.moves += isinstance(effect, DialStore)
            if isinstance(effect, Submit) and isinstance(effect.message, Batch):
                self.resent += effect.message.sequence <= self._sent
                self._sent = max(self._sent, effect.message.sequence)
            self._stores.perform(effect)

    def _on_message(self, message: ToGateway, now: float) -> None:
        if isinstance(message, Renewed):
            if self.has_sessions.is_set():
                self.slowest_renewal_s = max(self.slowest_renewal_s, now - min(self._uplink.lease.waiting_since, now))
            self._uplink.on_renewed(message, now)
        elif isinstance(message, Pending):
            self._uplink.on_pending(now)
        elif isinstance(message, NoQuorum):
            self._uplink.on_no_quorum()
        elif isinstance(message, Feed) and message.position.index >= self._uplink.position.index:
            self._uplink.on_feed(message, now)
            self._on_feed(message)

    def _on_feed(self, feed: Feed) -> None:
        if feed.expired or any(standing.ended for standing in feed.standings):
            self._ended = "the store ended a session"
        self._sessions |= {standing.connection: standing.session for standing in feed.standings if standing.session}
        self._saved.update(standing.connection for standing in feed.standings if standing.saved)
        if len(self._sessions) == len(self._reports):
            self.has_sessions.set()
        if len(self._saved) == len(self._reports):
            self.all_saved.set()
            if feed.round > self._answered:
                self._answered = feed.round
                self._uplink.outbox.answers |= dict.fromkeys(self._reports, feed.round)
                self._uplink.outbox.tick()


class Share(msgspec.Struct):
    """All that a run needs of a workload. At ten times Larkspur that takes minutes to make, so it can be kept."""

    reports: dict[str, list[bytes]]
    backup: Backup
    expected: Answers


class Store:
    name = "Rollcall"

    def __init__(self, share: Share) -> None:
        self.share = share
        self.reads_per_s = 0.0
        self.notes = ""  # Of the last run.

    @classmethod
    def of(cls, workload: Workload) -> "Store":
        return cls(Share(workload.reports, workload.backup, _expected(workload)))

    @staticmethod
    def kept(keep: Path | None, seed: int, scale: float) -> "Store":
        if keep and keep.exists():
            return Store(msgspec.msgpack.decode(keep.read_bytes(), type=Share))
        with tempfile.TemporaryDirectory(prefix="rollcall-estate-") as scratch:
            generate.write(Path(scratch), "larkspur", seed, scale)
            store = Store.of(Workload(Path(scratch)))
        if keep:
            keep.write_bytes(msgspec.msgpack.encode(store.share))
        return store

    def run(self) -> Result:
        with Janitor() as janitor, free_addresses(REPLICAS) as addresses:
            site = layout.init(janitor.folder / "site", addresses, gateways=1)
            replicas = Replicas(janitor, {n: site.server_config(n) for n in range(REPLICAS)}, janitor.folder)
            try:
                return self.run_on(site, replicas)
            except Exception as error:
                error.add_note((janitor.folder / "replica-0.log").read_text(errors="replace")[-3000:])
                raise
            finally:
                replicas.stop()

    def run_on(self, site: layout.Site, replicas: Replicas | None = None) -> Result:
        """Without `replicas`, the site's are running already, on empty disks."""
        with Client.from_file(site.client_config(), LIMIT_S) as client:
            seconds, stages, found = uvloop.run(self._measure(site, replicas, client))
        return Result(seconds, stages, len(found), compare(found, self.share.expected))

    async def _measure(
        self, site: layout.Site, replicas: Replicas | None, client: Client
    ) -> tuple[float, dict[str, float], Answers]:
        if replicas:
            await replicas.start(partitionable=False)
        for addresses in site.replicas:
            with client.only(addresses.api) as one:
                one.status(allow_stale=False)
        self._order(client)
        upload = Upload(client, rebuild.UPLOADS_AT_ONCE)
        hosts, count = list(self.share.reports.items()), len(site.replicas)
        gateways = [Gateway(dict(hosts[number::count])) for number in range(count)]
        credentials = site.server_config(0).with_name("credentials")
        stores = [addresses.store for addresses in site.replicas]
        stages: dict[str, float] = {}

        async def stage(name: str, work: object) -> None:
            await work
            stages[name] = time.perf_counter() - start

        async with asyncio.timeout(LIMIT_S), AsyncExitStack() as stack, asyncio.TaskGroup() as tasks:
            each = (msgspec.structs.replace(client.config, servers=[at.api]) for at in site.replicas)
            readers = [await stack.enter_async_context(AsyncClient(settings, LIMIT_S)) for settings in each]
            await asyncio.gather(*(reader.connect(READERS_CONNECTIONS) for reader in readers if self.reads_per_s))
            serving = [
                tasks.create_task(gateway.serve(stores[number:] + stores[:number], credentials))
                for number, gateway in enumerate(gateways)
            ]
            await asyncio.gather(*(gateway.has_sessions.wait() for gateway in gateways))
            start = time.perf_counter()
            serving.append(tasks.create_task(self._read(readers)))
            uploading = tasks.create_task(stage("backup saved", asyncio.to_thread(self._upload, upload)))
            for gateway in gateways:
                gateway.report()
            await stage("reports saved", asyncio.gather(*(gateway.all_saved.wait() for gateway in gateways)))
            await uploading
            while not (status := await asyncio.to_thread(client.status, allow_stale=False)).settled:
                await asyncio.sleep(POLL_S)
            stages["settled"] = time.perf_counter() - start
            diff = await asyncio.to_thread(client.diff, limit=1)
            seconds = time.perf_counter() - start
            await asyncio.to_thread(self.afterwards, site, client)
            for task in serving:
                task.cancel()
        self._note(client, site, gateways)
        return seconds, stages, _answers(status, diff)

    async def _read(self, readers: list[AsyncClient]) -> None:
        """At a fixed rate, whether or not earlier reads have been answered, and at each replica in turn."""
        self._waits, start = [], time.perf_counter()

        async def one(number: int) -> None:
            began = time.perf_counter()
            await readers[number % len(readers)].read(requests.Ref(kind="vm", id=f"vm-{number}"))
            self._waits.append((time.perf_counter() - began, began - start))

        async with asyncio.TaskGroup() as reads:
            for number in itertools.count() if self.reads_per_s else ():
                await asyncio.sleep(max(start + number / self.reads_per_s - time.perf_counter(), 0))
                reads.create_task(one(number))

    def _note(self, client: Client, site: layout.Site, gateways: list[Gateway]) -> None:
        views = []
        for addresses in site.replicas:
            with client.only(addresses.api) as one:
                views.append(one.replica())
        self.notes = (
            f"longest step {max(view.longest_step_s for view in views) * 1000:.0f} ms, term {views[0].term},"
            f" {sum(each.moves for each in gateways)} changes of store, {sum(each.resent for each in gateways)} resent,"
            f" slowest renewal {max(each.slowest_renewal_s for each in gateways) * 1000:.0f} ms"
        )
        if waits := sorted(self._waits):
            median, p99 = (waits[int(len(waits) * share)][0] * 1000 for share in (0.5, 0.99))
            self.notes += f"; {len(waits)} reads, median {median:.0f} ms, p99 {p99:.0f} ms"
            worst = {int(began * 2): wait for wait, began in waits}
            self.notes += f"; the slowest of each half second: {[round(worst[half] * 1000) for half in sorted(worst)]}"

    def afterwards(self, site: layout.Site, client: Client) -> None:
        """For other benchmarks: the store has settled, and its hosts stay reachable until this returns."""

    def _order(self, client: Client) -> None:
        backup = self.share.backup
        key = rebuild.operator_key(client.config)
        generation = rebuild.new_generation(client.status(allow_stale=False), key, backup.epoch)
        parts = len(backup.blocks)
        client.rebuild(
            requests.Rebuild(generation=generation, backup=backup.id, parts=parts, backup_epoch=backup.epoch)
        )

    def _upload(self, upload: Upload) -> None:
        backup = self.share.backup
        with upload:
            upload.send(backup.id, backup.blocks, range(len(backup.blocks)))


def _expected(workload: Workload) -> Answers:
    """Rollcall goes further than the peers. What a conflict touches is unknown, whatever else happened to it, and
    counts as one conflict with its cause.
    """
    found, live = workload.findings, workload.live
    vms, volumes = found["vms in conflict"], found["volumes in conflict"]
    ports_of_vms = {row[:1] for row in live["ports"] if row[2:3] in vms}
    ports = ports_of_vms | found["ports in conflict"]
    ips_of_ports = {row[:2] for row in live["ips"] if row[2:3] in ports}
    attachments = {row[:2] for row in live["attachments"] if row[1:2] in vms or row[:1] in volumes}
    ips = ips_of_ports | found["ips in conflict"]
    attached = Counter(row[0] for row in live["attachments"])  # A VM on two hosts attaches its volumes twice.
    doubled = {row[:1] for row in live["volumes"] if row[4] == "false" and attached[row[0]] > 1}
    unknown = {"vms": vms, "ports": ports, "ips": ips, "volumes": doubled, "attachments": attachments}
    expected = {"conflicts": sum(map(len, (vms, volumes, ports - ports_of_vms, ips - ips_of_ports)))}
    for table, keys in unknown.items():
        expected[f"{table} unknown"] = len(keys)
        expected |= {f"{table} {change}": len(found[f"{table} {change}"] - keys) for change in CHANGES}
    return expected


def _answers(status: views.Status, diff: views.Diff) -> Answers:
    found = {"conflicts": status.conflicts + status.moving}
    for table in COMPARED:
        totals = diff.totals.get(table.removesuffix("s"), {})
        found |= {f"{table} {change}": totals.get(change, 0) for change in (*CHANGES, "unknown")}
    return found


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--scale", type=float, default=1.0, help="of the preset larkspur")
    parser.add_argument("--seed", type=int, default=secrets.randbelow(10**6), help="default: a fresh one")
    parser.add_argument("--keep", type=Path, help="a file that holds the encoded estate; it is made if it is missing")
    parser.add_argument(
        "--site", type=Path, help="what `rollcall init` wrote, for one run on replicas that you started"
    )
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--reads", type=float, default=200, help="a second, beside the rebuild")
    options = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # So that the servers and their files go too.
    gc.disable()
    store = Store.kept(options.keep, options.seed, options.scale)
    wrong, store.reads_per_s = False, options.reads
    for _ in range(1 if options.site else options.repeats):
        run = store.run_on(layout.Site.load(options.site)) if options.site else store.run()
        stages = ", ".join(f"{stage} {seconds:.2f}" for stage, seconds in run.stages.items())
        print(f"done in {run.seconds:.2f} s ({stages}); {len(run.wrong)} of {run.checked} answers wrong", *run.wrong)
        print(f"  {store.notes}")
        wrong |= bool(run.wrong)
    return int(wrong)


if __name__ == "__main__":
    sys.exit(main())
