"""Rows into one ledger, as a store takes them, with no log or network: `python -m benchmarks.index SHARE`.

SHARE is a file that `benchmarks.store_share --keep` has written.
"""

import argparse
import gc
import os
import tempfile
import time
from collections import deque
from collections.abc import Callable
from pathlib import Path
from random import Random

import msgspec
import psutil

from benchmarks.store_share import Share
from rollcall.model import requests
from rollcall.model.protocol import agent, gateway, log
from rollcall.model.signed import Generation, sign
from rollcall.replica.control.follow import follow
from rollcall.replica.facts import entries
from rollcall.replica.formats import snapshot
from rollcall.replica.ledger import prefetch
from rollcall.replica.store import pages
from tests.ledger.desk import KEY, Desk

REPORTS_PER_BATCH = 50
ENTRIES_AHEAD = 100


def connected(share: Share) -> Desk:
    desk = Desk(order=False)
    generation, parts = sign(Generation(1, desk.world.state.store, 0), KEY), len(share.backup.blocks)
    desk.commit(entries.Begin("order", "", requests.Rebuild(generation=generation, backup="b", parts=parts)))
    for host in share.reports:
        desk.connect(host)
    return desk


def storm(desk: Desk, share: Share) -> deque[log.Entry]:
    """The reports in any order, with the backup's parts among their first half."""
    hosts, state = Random(1).sample(list(share.reports), len(share.reports)), desk.world.state
    logged: list[entries.Entry] = []
    for number, first in enumerate(range(0, len(hosts), REPORTS_PER_BATCH), state.fleet.gateways["g"].sequence + 1):
        batch = hosts[first : first + REPORTS_PER_BATCH]
        said = {
            host: agent.Report(desk.source(host).session, 1, b"", b"1", added=share.reports[host]) for host in batch
        }
        logged.append(gateway.Batch("g", number, [gateway.Said(desk.connections[h], said[h]) for h in batch]))
    for number, part in enumerate(share.backup.blocks):
        logged.insert(2 * number, entries.BackupPart("b", number, part))
    return deque(log.Entry(n, 1, "data", entries.encode(each, 0)) for n, each in enumerate(logged, state.index + 1))


def take(desk: Desk, coming: deque[log.Entry], ahead: int) -> None:
    world, inbox, longest = desk.world, deque[log.Entry](), 0.0
    while coming or inbox:
        while coming and len(inbox) < max(ahead, 1):
            inbox.append(coming.popleft())
            if ahead:
                prefetch.expect(world, inbox[-1])
        began = time.perf_counter()
        if ready := prefetch.is_ready(world):
            follow(world, inbox.popleft())
        if not ready or not inbox:
            world.judge()
        longest = max(longest, time.perf_counter() - began)
        if not ready:
            time.sleep(0.001)
    print(f"longest step {longest * 1000:.0f} ms; troubles {dict(+world.troubles.roots)}")


def fork() -> None:
    began = time.perf_counter()
    if not (child := os.fork()):
        os._exit(0)
    print(f"fork {(time.perf_counter() - began) * 1000:.0f} ms")
    os.waitpid(child, 0)


def timed(name: str, work: Callable[[], object]) -> None:
    wall, own, cpu = time.perf_counter(), time.thread_time(), time.process_time()
    work()
    spent = time.perf_counter() - wall, time.thread_time() - own, time.process_time() - cpu
    print("{} {:.2f} s (this thread {:.2f}, all {:.2f})".format(name, *spent))


def main() -> None:
    parser = argparse.ArgumentParser()
    parser.add_argument("share", type=Path)
    parser.add_argument("--ahead", type=int, default=ENTRIES_AHEAD, help="0 indexes each report as it is applied")
    parser.add_argument("--snapshot", action="store_true", help="also compact, and write and load a snapshot")
    options = parser.parse_args()
    gc.disable()
    share = msgspec.msgpack.decode(options.share.read_bytes(), type=Share)
    desk = connected(share)
    coming, before = storm(desk, share), psutil.Process().memory_info().rss
    kept = list(coming)  # Or freeing them would hide some of the growth.
    timed("reports and backup", lambda: take(desk, coming, options.ahead))
    print(f"{len(kept)} entries; memory grew by {(psutil.Process().memory_info().rss - before) / 2**30:.2f} GiB")
    del kept, share
    fork()
    errand = pages.gathering([*desk.world.claims.columns.stretches(), *desk.world.backup.columns.stretches()])
    timed("into huge pages", errand.perform)
    fork()
    if options.snapshot:
        timed("compact", desk.world.claims.compact)
        with tempfile.TemporaryFile() as file:
            timed("snapshot", lambda: snapshot.write(desk.world, file))
            print(f"{file.tell() / 1e6:.0f} MB")
            del desk.world
            gc.collect()
            file.seek(0)
            timed("restore", lambda: snapshot.read(file).judge())


if __name__ == "__main__":
    main()
