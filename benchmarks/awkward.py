"""Times every command on awkward estates, at one and ten times their usual size: `python -m benchmarks.awkward`.

Three real replicas are filled as in `benchmarks.store_share`. Each command is a process of its own, and asks the first
replica, where a thread keeps reading one VM. Beside each time are the longest of those reads, that store's longest step
since it started and its steps of over 50 ms meanwhile, and the replica's memory with what its children add.
"""

import argparse
import contextlib
import gc
import secrets
import shlex
import signal
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from threading import Event

import psutil

from benchmarks.awkward_shapes import SHAPES, Estate
from benchmarks.store_share import Share, Store
from rollcall.client import Client
from rollcall.model.requests import QueueQuery, Ref
from rollcall.replica.server import layout

LASTED_S = 2.5  # A conflict must last 2 s to reach the queue.
COMMANDS = (
    "status",
    "hosts",
    "scopes",
    "queue",
    "queue --json",
    "explain vm awkward-0",
    "explain ip 100.64.0.2 --subnet awkward",
    "explain volume awkward",
    "explain scope cloud",
    "search 100.64.0.2",
    "list ip --state reserved",
    "list vm --all --json",
    "list subnet",
    "diff",
    "plan leftovers",
    "plan delete awkward-0",
    "report",
    "export --format csv --out export",
)


def _drafts(client: Client) -> list[str]:
    """The first `resolve` and the first class plan that the queue offers."""
    items = client.queue_page(QueueQuery(limit=1000)).items
    items += [item for item in client.queue() if "awkward" in item.id][:1]
    offered = [line.removeprefix("rollcall ") for item in items[::-1] for line in item.commands]
    firsts = (next((line for line in offered if line.startswith(verb)), "") for verb in ("resolve", "plan conflicts"))
    return list(filter(None, firsts))


def _longest_read(client: Client, over: Event) -> float:
    longest = 0.0
    while not over.wait(0.005):
        start = time.perf_counter()
        client.read(Ref(kind="vm", id="any"))
        longest = max(longest, time.perf_counter() - start)
    return longest


def _peak_mib(server: psutil.Process, over: Event) -> int:
    """A forked reader counts only for the pages that it does not share."""
    peak = 0
    while True:
        with contextlib.suppress(psutil.Error):
            parts = server.children()
            size = sum(process.memory_info().rss for process in (server, *parts))
            peak = max(peak, size + sum(child.memory_full_info().uss for part in parts for child in part.children()))
        if over.wait(0.1):
            return peak >> 20


class Timed(Store):
    def __init__(self, share: Share, only: list[str]) -> None:
        super().__init__(share)
        self._only = only

    def afterwards(self, site: layout.Site, client: Client) -> None:
        time.sleep(LASTED_S)
        config = str(site.server_config(0))
        server = next(each for each in psutil.Process().children() if config in each.cmdline())
        print(f"  {'command':44}{'s':>7}{'out MB':>8}{'read ms':>9}{'step ms':>9}{'>50 ms':>8}{'MiB':>7}")
        with client.only(site.replicas[0].api) as first, tempfile.TemporaryDirectory() as scratch:
            for line in (*COMMANDS, *_drafts(client)):
                if not self._only or line.split()[0] in self._only:
                    self._time(line, site, first, server, scratch)

    def _time(self, line: str, site: layout.Site, first: Client, server: psutil.Process, scratch: str) -> None:
        words = [sys.executable, "-m", "rollcall", *shlex.split(line), "--config", str(site.client_config())]
        before, over, start = first.replica(), Event(), time.perf_counter()
        with ThreadPoolExecutor() as pool:
            read, peak = pool.submit(_longest_read, first, over), pool.submit(_peak_mib, server, over)
            done = subprocess.run(words, capture_output=True, cwd=scratch, check=False)
            seconds = time.perf_counter() - start
            over.set()
        after = first.replica()
        steps = f"{1000 * after.longest_step_s:9.0f}{after.long_steps - before.long_steps:8}"
        trouble = done.stderr.decode().partition(":")[0][:40] if done.returncode else ""
        figures = f"{seconds:7.2f}{len(done.stdout) / 1e6:8.2f}{1000 * read.result():9.0f}{steps}{peak.result():7}"
        print(f"  {line[:43]:44}{figures}  {trouble}".rstrip(), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--shapes", nargs="+", choices=SHAPES, default=list(SHAPES))
    parser.add_argument("--sizes", nargs="+", type=int, default=[1, 10], help="of the awkward part")
    parser.add_argument("--only", nargs="+", default=[], metavar="COMMAND")
    parser.add_argument("--scale", type=float, default=1.0, help="of the preset larkspur, which each is added to")
    parser.add_argument("--seed", type=int, default=secrets.randbelow(10**6), help="default: a fresh one")
    parser.add_argument("--keep", type=Path, help="as for benchmarks.store_share")
    options = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # So that the servers and their files go too.
    gc.disable()
    ordinary = Store.kept(options.keep, options.seed, options.scale).share
    for name in options.shapes:
        for size in options.sizes:
            SHAPES[name](estate := Estate(ordinary), size)
            print(f"{name} x{size}. At x1: {SHAPES[name].__doc__}", flush=True)
            print(f"  The rebuild took {Timed(estate.share(), options.only).run().seconds:.1f} s.")


if __name__ == "__main__":
    main()
