"""One ledger, with no log or network: `python -m benchmarks.ledger ESTATE`."""

import argparse
import gc
import io
import time
from collections.abc import Callable
from pathlib import Path
from random import Random

import msgspec

from benchmarks.peers.workload import Workload
from rollcall.model import requests
from rollcall.model.protocol import agent, gateway
from rollcall.model.signed import Generation, sign
from rollcall.replica.facts import entries
from rollcall.replica.formats import snapshot
from rollcall.replica.queries import diff, queue
from rollcall.replica.store import archive
from tests.ledger.desk import KEY, Desk

REPORTS_PER_BATCH = 50
BATCHES_PER_READ = 10


def encoded(estate: Path) -> tuple[dict[str, list[bytes]], list[bytes]]:
    cache = estate / "blocks.msgpack"
    if not cache.exists():
        workload = Workload(estate)
        cache.write_bytes(msgspec.msgpack.encode((workload.reports, workload.backup.blocks)))
    return msgspec.msgpack.decode(cache.read_bytes())


def timed(name: str, work: Callable[[], object]) -> None:
    wall, own, cpu = time.perf_counter(), time.thread_time(), time.process_time()
    work()
    spent = time.perf_counter() - wall, time.thread_time() - own, time.process_time() - cpu
    print("{} {:.2f} s (this thread {:.2f}, all {:.2f})".format(name, *spent))


def main() -> None:
    parser = argparse.ArgumentParser()
    parser.add_argument("estate", type=Path)
    parser.add_argument("--merge-only", action="store_true")
    options = parser.parse_args()
    reports, parts = encoded(options.estate)
    gc.set_threshold(2_000, 5, 10_000)
    desk = Desk(order=False)
    world = desk.world
    generation = sign(Generation(1, world.state.store, 0), KEY)
    desk.commit(entries.Begin("order", "", requests.Rebuild(generation=generation, backup="b", parts=len(parts))))
    for host in (hosts := Random(1).sample(list(reports), len(reports))):
        desk.connect(host)

    def merge_backup() -> None:
        for number, part in enumerate(parts):
            desk.commit(entries.BackupPart("b", number, part))

    def merge_reports() -> None:
        for number, first in enumerate(range(0, len(hosts), REPORTS_PER_BATCH)):
            batch = hosts[first : first + REPORTS_PER_BATCH]
            said = {host: agent.Report(desk.source(host).session, 1, b"", b"1", added=reports[host]) for host in batch}
            desk.send(*(gateway.Said(desk.connections[host], report) for host, report in said.items()))
            if not number % BATCHES_PER_READ:
                world.judge()
        world.judge()

    timed("backup", merge_backup)
    timed("reports", merge_reports)
    if options.merge_only:
        return
    desk.settle()
    keys = [world.claims.columns.row("ips", n) for n in Random(1).choices(range(world.claims.count("ips")), k=10_000)]
    timed("10,000 reads", lambda: [desk.read("ip", key[1], key[0]) for key in keys])
    timed("diff", lambda: diff.diff(world, "", 1))
    timed("queue", lambda: queue.queue(world))
    timed("export", lambda: archive.write(world, io.BytesIO()))
    file = io.BytesIO()
    timed("snapshot", lambda: snapshot.write(world, file))
    file.seek(0)
    timed("restore", lambda: snapshot.read(file).judge())


if __name__ == "__main__":
    main()
