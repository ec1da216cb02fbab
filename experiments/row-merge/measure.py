"""`benchmarks.index` for the merge: `measure.py SHARE`. It gets the largest lots, and no reader interrupts it."""

import gc
import os
import sys
import time
from pathlib import Path
from random import Random

import msgspec
import psutil
from benchmarks.ledger import timed

from benchmarks.store_share import Share
from rollcall.core.ledger import entries
from rollcall.core.ledger.apply import apply
from rollcall.model import requests
from rollcall.model.signed import Generation, sign
from rollcall.protocol import agent, gateway, log
from rollcall.store.loader import Loader
from tests.ledger.desk import KEY, Desk

gc.disable()
share = msgspec.msgpack.decode(Path(sys.argv[1]).read_bytes(), type=Share)
desk, parts = Desk(order=False), share.backup.blocks
world, generation = desk.world, sign(Generation(1, desk.world.state.store, 0), KEY)
desk.commit(entries.Begin("order", "", requests.Rebuild(generation=generation, backup="b", parts=len(parts))))
for host in share.reports:
    desk.connect(host)
hosts, logged = Random(1).sample(list(share.reports), len(share.reports)), []
for number, first in enumerate(range(0, len(hosts), 50), world.state.gateways["g"].sequence + 1):
    batch = hosts[first : first + 50]
    said = {host: agent.Report(desk.source(host).session, 1, b"", b"1", added=share.reports[host]) for host in batch}
    logged.append(gateway.Batch("g", number, [gateway.Said(desk.connections[host], said[host]) for host in batch]))
for number, part in enumerate(parts):
    logged.insert(2 * number, entries.WaitingPart("b", number, part))
logged.insert(3 * len(parts), entries.AdmitBackup())
coming = [log.Entry(n, 1, "data", entries.encode(each, 0)) for n, each in enumerate(logged, world.state.index + 1)]


def take():
    loader, longest = Loader(), 0
    for entry in coming:
        began = time.perf_counter()
        apply(world, entry)
        loader.top_up(world)
        if entry is coming[-1]:
            world.catch_up()
        longest = max(longest, time.perf_counter() - began)
    print(f"longest step {longest * 1000:.0f} ms; troubles {dict(+world.troubles.roots)}")


before = psutil.Process().memory_info().rss
timed("reports and backup", take)
print(f"memory grew by {(psutil.Process().memory_info().rss - before) / 2**30:.2f} GiB")
began = time.perf_counter()
if not (child := os.fork()):
    os._exit(0)
print(f"fork {(time.perf_counter() - began) * 1000:.0f} ms")
os.waitpid(child, 0)
