"""Times the answers that read every row: `diff`, `queue`, lists, the report and each export format.

Three real replicas are filled as in `benchmarks.store_share`, with no agent processes. Queries are timed through the
API, and the rest as whole commands. PostgreSQL runs on loopback with its default settings. Needs the `bench` extra.
"""

import argparse
import gc
import os
import secrets
import shutil
import signal
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import partial
from pathlib import Path

import psycopg

from benchmarks.peers.servers import find_program, servers, wait_for
from benchmarks.peers.workload import Workload
from benchmarks.store_share import Share, Store
from rollcall.cli.common import print_table
from rollcall.client import Client
from rollcall.drill import generate
from rollcall.drill.janitor import Janitor
from rollcall.model.requests import Filter
from rollcall.replica.server import layout

QUERIES = ("diff", "queue", "list")  # So short that they run three times a round.
FORMATS = ("csv", "spreadsheet", "jsonl", "sqlite", "postgres")
PAUSE_S = 0.5  # For the last child to be torn down.


class Settled(Store):
    def __init__(self, share: Share, use: Callable[[Client, Path], None]) -> None:
        super().__init__(share)
        self._use = use

    def afterwards(self, site: layout.Site, client: Client) -> None:
        self._use(client, site.client_config())


@contextmanager
def postgres(folders: list[Path]) -> Iterator[str]:
    programs = find_program("initdb", folders).parent
    with servers() as cluster:
        cluster.run(programs / "initdb", "-D", "data", "-U", "bench", "-A", "trust", "-E", "UTF8", "--locale=C.UTF-8")
        where = ("-h", layout.LOOPBACK, "-p", cluster.ports[0], "-k", "")
        cluster.start(programs / "postgres", "-D", "data", *where, stop=signal.SIGQUIT)
        url = f"postgresql://bench@{layout.LOOPBACK}:{cluster.ports[0]}/postgres"
        wait_for(lambda: not psycopg.connect(url).close(), "PostgreSQL", psycopg.OperationalError)
        yield url


def measure(options: argparse.Namespace, url: str, scratch: Path, client: Client, config: Path) -> None:
    def command(*words: object) -> None:
        line = [sys.executable, "-m", "rollcall", *map(str, words), "--config", str(config)]
        subprocess.run(line, check=True, stdout=subprocess.DEVNULL)

    def tidy() -> None:
        shutil.rmtree(scratch, ignore_errors=True)
        with psycopg.connect(url, autocommit=True) as database:
            database.execute("DROP SCHEMA IF EXISTS rollcall CASCADE")
        time.sleep(PAUSE_S)

    works: dict[str, Callable[[], object]] = {
        "diff": partial(client.diff, limit=1),
        "queue": client.queue,
        "list": partial(client.listing, Filter(kind="ip", state="reserved", limit=50)),
        "report": partial(command, "report", "--out", scratch / "out"),
        **{form: partial(command, "export", "--format", form, "--out", scratch / "out") for form in FORMATS},
        "postgres-url": partial(command, "export", "--format", "postgres", "--url", url),
    }
    runs: dict[str, list[float]] = {name: [] for name in works if name in (options.only or works)}
    for name in options.repeats * [each for each in runs for _ in range(3 if each in QUERIES else 1)]:
        start = time.perf_counter()
        works[name]()
        runs[name].append(time.perf_counter() - start)
        tidy()
    rows = ((name, f"{statistics.median(s):.3f}", " ".join(f"{each:.2f}" for each in s)) for name, s in runs.items())
    print_table(("what", "median s", "runs"), rows)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--only", nargs="+", choices=(*QUERIES, "report", *FORMATS, "postgres-url"))
    parser.add_argument("--bin", type=Path, action="append", default=[], help="a folder that holds postgres")
    parser.add_argument("--estate", type=Path, help="use this one instead of generating one")
    parser.add_argument("--preset", choices=generate.PRESETS, default="larkspur")
    parser.add_argument("--scale", type=float, default=1.0)
    parser.add_argument("--seed", type=int, default=secrets.randbelow(10**6), help="default: a fresh one")
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()

    signal.signal(signal.SIGTERM, signal.default_int_handler)  # So that the servers and their files go too.
    gc.disable()  # A collection would walk millions of rows, in the middle of a run.
    with tempfile.TemporaryDirectory(prefix="rollcall-estate-") as scratch:
        if not options.estate:
            generate.write(Path(scratch), options.preset, options.seed, options.scale)
        share = Store.of(Workload(options.estate or Path(scratch))).share
    estate = options.estate or f"{options.preset} x{options.scale:g}, seed {options.seed}"
    print(f"{estate}: {len(os.sched_getaffinity(0))} cores")
    with postgres(options.bin) as url, Janitor() as janitor:
        Settled(share, partial(measure, options, url, janitor.folder / "written")).run()


if __name__ == "__main__":
    main()
