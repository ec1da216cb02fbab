"""The store's share of a rebuild: `python -m benchmarks.store_share`. `benchmarks.peers` runs it beside its peers.

Three real `rollcall server` replicas get encoded reports on their gateway ports, and the encoded backup through the
API. As for the peers, connections (and here sessions) exist before the clock starts. It stops once `status` has the
conflicts and `diff` the differences. The roll call that `diff` needs, to call something gone, is on the clock.
"""

import asyncio
import hashlib
import secrets
import sys
import time
from collections import Counter
from pathlib import Path

import uvloop

from benchmarks.peers.workload import COMPARED, Answers, Result, Workload, compare
from rollcall.client import Client, rebuild
from rollcall.client.upload import Upload
from rollcall.config import split_address
from rollcall.core.gateway.outbox import Outbox
from rollcall.drill.janitor import Janitor
from rollcall.drill.replicas import Replicas, free_addresses
from rollcall.model import requests, views
from rollcall.net import tls
from rollcall.net.link import Link
from rollcall.protocol.agent import EMPTY_DIGEST, Hello, Position, Report
from rollcall.protocol.gateway import MAX_FRAME_BYTES, RENEW_EVERY_S, Attach, Feed, Opened, Renew, Said, ToGateway
from rollcall.server import layout

REPLICAS = 3
LIMIT_S = 60
CHANGES = ("created", "changed", "gone")
POLL_S = 0.01


class Gateway:
    """Speaks for its share of the hosts, batching as a real gateway does. It resends nothing: a fault fails the run."""

    def __init__(self, reports: dict[str, list[bytes]]) -> None:
        self._id = secrets.token_hex(12)
        self._reports = dict(enumerate(reports.items(), 1))  # By connection.
        self._digests = {n: hashlib.sha256(b"".join(blocks)).digest()[:16] for n, (_, blocks) in self._reports.items()}
        self._outbox = Outbox(self._id)
        self._sessions: dict[int, int] = {}
        self._saved: set[int] = set()
        self._position = Position()
        self._renewals = self._answered = 0
        self.has_sessions, self.all_saved = asyncio.Event(), asyncio.Event()

    async def serve(self, address: str, credentials: Path) -> None:
        _, self._link = await asyncio.get_running_loop().create_connection(
            lambda: Link(ToGateway, MAX_FRAME_BYTES, self._on_message),
            *split_address(address),
            ssl=tls.context(credentials, server=False),
        )
        for connection, (host, _) in self._reports.items():
            self._outbox.add(Opened(connection, Hello(host, secrets.token_hex(8), 1, 0, 0), f"{connection:x}"))
        self._link.send(Attach(self._id, 0))
        try:
            while self._link.open:
                self._renewals += 1
                self._link.send(Renew(self._id, self._renewals, self._position))
                await asyncio.sleep(RENEW_EVERY_S)
            raise ConnectionError(f"the store at {address} closed the link")
        finally:
            self._link.close()

    def report(self) -> None:
        for connection, (_, blocks) in self._reports.items():
            report = Report(self._sessions[connection], 1, EMPTY_DIGEST, self._digests[connection], added=blocks)
            self._outbox.add(Said(connection, report), sum(map(len, blocks)))
        self._flush()

    def _on_message(self, _: Link[ToGateway], feed: ToGateway) -> None:
        if not isinstance(feed, Feed) or not feed.renewed:
            return
        if feed.expired or any(standing.ended for standing in feed.standings):
            return self._link.close()
        self._position = feed.position
        self._outbox.share(feed.gateways)
        self._outbox.acknowledge(feed.sequence)
        self._sessions |= {standing.connection: standing.session for standing in feed.standings if standing.session}
        self._saved.update(standing.connection for standing in feed.standings if standing.saved)
        if len(self._sessions) == len(self._reports):
            self.has_sessions.set()
        if len(self._saved) == len(self._reports):
            self.all_saved.set()
            if feed.round > self._answered:
                self._answered = feed.round
                self._outbox.answers |= dict.fromkeys(self._reports, feed.round)
                self._outbox.tick()
        self._flush()

    def _flush(self) -> None:
        while self._outbox.can_send:
            self._link.send(self._outbox.next_batch())


class Store:
    name = "Rollcall"

    def __init__(self, workload: Workload) -> None:
        self._workload, self._expected = workload, _expected(workload)
        hosts = list(workload.reports.items())
        self._shares = [dict(hosts[number::REPLICAS]) for number in range(REPLICAS)]

    def run(self) -> Result:
        with Janitor() as janitor, free_addresses(REPLICAS) as addresses:
            site = layout.init(janitor.folder / "site", addresses, gateways=1)
            replicas = Replicas(janitor, {n: site.server_config(n) for n in range(REPLICAS)}, janitor.folder)
            try:
                with Client.from_file(site.client_config(), LIMIT_S) as client:
                    seconds, stages, found = uvloop.run(self._measure(site, replicas, client))
            except Exception as error:
                error.add_note((janitor.folder / "replica-0.log").read_text(errors="replace")[-3000:])
                raise
            finally:
                replicas.stop()
        return Result(seconds, stages, len(found), compare(found, self._expected))

    async def _measure(
        self, site: layout.Site, replicas: Replicas, client: Client
    ) -> tuple[float, dict[str, float], Answers]:
        await replicas.start(partitionable=False)
        for addresses in site.replicas:
            with client.only(addresses.api) as one:
                one.status(allow_stale=False)
        self._order(client)
        upload = Upload(client, rebuild.UPLOADS_AT_ONCE)
        gateways = list(map(Gateway, self._shares))
        credentials = site.server_config(0).with_name("credentials")
        stages: dict[str, float] = {}

        async def stage(name: str, work: object) -> None:
            await work
            stages[name] = time.perf_counter() - start

        async with asyncio.timeout(LIMIT_S), asyncio.TaskGroup() as tasks:
            serving = [
                tasks.create_task(gateway.serve(addresses.store, credentials))
                for gateway, addresses in zip(gateways, site.replicas, strict=True)
            ]
            await asyncio.gather(*(gateway.has_sessions.wait() for gateway in gateways))
            start = time.perf_counter()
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
            for task in serving:
                task.cancel()
        return seconds, stages, _answers(status, diff)

    def _order(self, client: Client) -> None:
        backup = self._workload.backup
        key = rebuild.operator_key(client.config)
        generation = rebuild.new_generation(client.status(allow_stale=False), key, backup.epoch)
        parts = len(backup.blocks)
        client.rebuild(
            requests.Rebuild(generation=generation, backup=backup.id, parts=parts, backup_epoch=backup.epoch)
        )

    def _upload(self, upload: Upload) -> None:
        backup = self._workload.backup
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


if __name__ == "__main__":
    from benchmarks.peers.__main__ import main

    sys.exit(main(only=("rollcall",)))
