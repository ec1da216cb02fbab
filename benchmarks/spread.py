"""Times bulk through the log alone, with small commits and reads beside it: `python -m benchmarks.spread`.

With --config, run it on every replica's machine at once, on the empty folders that `rollcall init` wrote.
"""

import argparse
import asyncio
import itertools
import random
import shutil
import statistics
import sys
import tempfile
import time
from contextlib import contextmanager
from pathlib import Path

import psutil
import uvloop

from rollcall.common import config
from rollcall.model.protocol.log import (
    Applied,
    AskIndex,
    Committed,
    IndexIs,
    Join,
    LogStatus,
    Propose,
    Released,
    Subscribe,
    ToStore,
)
from rollcall.replica.control.inbox import Inbox
from rollcall.replica.log import admin
from rollcall.replica.log.wire import Paced
from tests.log.processes import Cluster, until

KEY_BYTES = 24
READS = itertools.count()
LOG = """
import ast, pathlib, runpy, sys, rollcall.common.config as c, rollcall.replica.log.process as p
tuning = p.Tuning(**{name: ast.literal_eval(value) for name, value in (pair.split("=") for pair in sys.argv[3:])})
sys.argv[2] and runpy.run_module(sys.argv[2])
p.run(c.load(pathlib.Path(sys.argv[1]), c.ServerConfig), tuning)
"""


class Replica:
    """Stands for the store, and for the gateways: like them it proposes again only after an election."""

    def __init__(self):
        self.link = Paced(ToStore, 1 << 30, self._receive)
        self.side = Paced(ToStore, 1 << 30, self._receive)  # For small requests, as the API has a link of its own.
        self.status = LogStatus(-1, "rejoining", 0, None, False)
        self.keys, self.terms, self.waiting = set(), set(), {}
        self.bulk, self._inbox = 0, Inbox()

    def _receive(self, link, message):
        if isinstance(message, Committed | Released):
            self._inbox.put(message)
            while self._inbox.due:
                (entry,) = self._inbox.take().entries
                key = bytes(entry.data[:KEY_BYTES])
                self.bulk += key.startswith(b"bulk") and key not in self.keys
                self.keys.add(key)
                self.terms.add(entry.term)
                self._answered(key)
                link.send(Applied(entry.index))
        elif isinstance(message, IndexIs):
            self._answered(message.id)
        elif link is self.link:
            before, self.status = self.status, message
            if message.serving and (not before.serving or before.term != message.term):
                for request, _ in self.waiting.values():
                    self._send(request)

    def _send(self, request):
        (self.link if len(getattr(request, "data", b"")) > KEY_BYTES else self.side).send(request)

    def _answered(self, key):
        if key in self.waiting:
            self.waiting.pop(key)[1].set_result(None)

    async def ask(self, key, request):
        start, answered = time.perf_counter(), asyncio.get_running_loop().create_future()
        self.waiting[key] = request, answered
        self._send(request)
        await asyncio.shield(answered)
        return time.perf_counter() - start

    def write(self, name, body=b"", stream=""):
        key = name.encode().ljust(KEY_BYTES)
        return self.ask(key, Propose(key + body, stream=stream))

    async def meet(self, name, size):
        await self.write(f"{name} {self.status.replica}")
        await until(lambda: all(f"{name} {n}".encode().ljust(KEY_BYTES) in self.keys for n in range(size)), 600)


async def probe(request, times):
    for number in itertools.count():
        times.append(await request(number))
        await asyncio.sleep(0.01)


def spread_of(times):
    times = sorted(times) or [0]
    return f"{statistics.median(times) * 1000:.1f}/{times[len(times) * 99 // 100] * 1000:.0f} ms"


class Log:
    def __init__(self, options):
        self.settings = config.load(options.config, config.ServerConfig)
        self._command = [sys.executable, "-c", LOG, options.config, options.variant, *options.tuning]
        self._out = options.config.with_name("log.out")

    async def start(self):
        with open(self._out, "ab") as out:
            self.process = psutil.Popen(self._command, stdout=out, stderr=out)
        replica, address = Replica(), admin.socket_address(self.settings.data)
        for link, greeting in (replica.link, Subscribe(0)), (replica.side, Join()):
            while not link.open:
                try:
                    await asyncio.get_running_loop().create_unix_connection(lambda link=link: link, address)
                except OSError:
                    await asyncio.sleep(0.01)
            link.send(greeting)
        return replica

    def kill(self):
        self.process.kill()
        self.process.wait()

    def cpu(self):
        return sum(self.process.cpu_times()[:2])


@contextmanager
def watching(replica, log, phase):
    """Prints what one phase cost, and how small requests fared meanwhile."""
    start, cpu, sent = time.perf_counter(), log.cpu(), psutil.net_io_counters(pernic=True)
    me, role, commits, reads, terms = log.settings.replica, replica.status.role, [], [], len(replica.terms)
    probes = [
        probe(lambda number: replica.write(f"{phase} {me} {number}", stream="small"), commits),
        probe(lambda _: replica.ask(number := next(READS), AskIndex(number)), reads),
    ]
    tasks = list(map(asyncio.ensure_future, probes))
    yield
    for task in tasks:
        task.cancel()
    links = psutil.net_io_counters(pernic=True)
    sent = max(links[name].bytes_sent - sent[name].bytes_sent for name in sent) / 1e6
    print(
        f"{phase}, {role} {me}: {time.perf_counter() - start:.2f} s; log {log.cpu() - cpu:.2f} CPU s,"
        f" {log.process.memory_info().rss >> 20} MiB; machine sent {sent:.0f} MB; median/p99 commit"
        f" {spread_of(commits)}, read {spread_of(reads)}; {len(replica.terms) - terms} more terms",
        flush=True,
    )


async def measure(log, options):
    me, size, replica = log.settings.replica, len(log.settings.peers), await log.start()
    piece, proposers = options.kib << 10, options.proposers or list(range(size))
    count = round(options.mb * 1e6 / piece)
    noise = random.Random(me).randbytes(piece + count)
    mine = (number for number in range(count) if proposers[number % len(proposers)] == me)

    async def gateway(stream):
        for number in mine:
            await replica.write(f"bulk {number}", memoryview(noise)[number : number + piece], stream)

    await until(lambda: replica.status.serving)
    await replica.meet("ready", size)
    with watching(replica, log, "storm"):
        streams = max(1, (options.window << 20) // len(proposers) // piece)
        await asyncio.gather(*(gateway(str(number % 4)) for number in range(streams)))
        await until(lambda: replica.bulk == count, 600)
    await replica.meet("done", size)
    for phase in options.then:
        await asyncio.sleep(0.5)
        if phase == "restart" or (phase == "empty" and me == size - 1):
            log.kill()
            if phase == "empty":
                shutil.rmtree(log.settings.data)
            start, replica = time.perf_counter(), await log.start()
            await until(lambda replica=replica: replica.bulk == count and replica.status.serving, 600)
            print(f"{phase} {me}: serving, with everything fed to the store, {time.perf_counter() - start:.2f} s")
            await replica.meet(f"after {phase}", size)
        else:
            with watching(replica, log, phase):
                await asyncio.sleep(2 * (phase == "idle"))
                await replica.meet(f"after {phase}", size)
    await asyncio.sleep(0.5)  # The others may not have heard yet.


def run_one(options):
    log = Log(options)
    try:
        uvloop.run(measure(log, options))
    finally:
        log.kill()


async def run_all(size):
    with tempfile.TemporaryDirectory() as folder:
        cluster = Cluster(Path(folder), size)
        command, runs = [sys.executable, "-m", "benchmarks.spread", *sys.argv[1:], "--config"], []
        for number in range(size):
            await cluster.configure(number)
            runs.append(await asyncio.create_subprocess_exec(*command, f"{folder}/{number}/server.toml"))
        try:
            await asyncio.gather(*(run.wait() for run in runs))
        finally:
            for run in runs:
                if run.returncode is None:
                    run.terminate()
                    await run.wait()


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--config", type=Path, help="this machine's server.toml")
    parser.add_argument("--replicas", type=int, default=3, help="on this machine, without --config")
    parser.add_argument("--mb", type=float, default=70, help="in all; Larkspur's rows take 70")
    parser.add_argument("--kib", type=int, default=512, help="in each proposal")
    parser.add_argument("--window", type=int, default=40, help="MiB proposed and not yet committed, in all")
    parser.add_argument("--proposers", type=int, nargs="+", help="default: every replica")
    parser.add_argument("--then", nargs="+", default=[], choices=["idle", "empty", "restart"], help="further phases")
    parser.add_argument("--tuning", nargs="+", default=[], metavar="NAME=VALUE")
    parser.add_argument("--variant", default="", help="a module that the log runs first")
    options = parser.parse_args()
    if options.config:
        run_one(options)
    else:
        uvloop.run(run_all(options.replicas))


if __name__ == "__main__":
    main()
