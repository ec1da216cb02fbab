"""Runs Rollcall's store and its peers in turn, on one estate and the same cores, with TLS and fsync on.

The span is the same for all: encoded reports and backup in; saved on a majority; conflicts and differences found.
Every run starts a new cluster and has its answers checked. Needs the `bench` extra, PostgreSQL and etcd.
"""

import argparse
import gc
import os
import secrets
import signal
import statistics
import sys
import tempfile
from collections.abc import Callable
from importlib import import_module
from pathlib import Path
from typing import Protocol

from benchmarks.peers.servers import NotInstalled
from benchmarks.peers.workload import Result, Workload
from rollcall.cli.common import print_table
from rollcall.drill import generate


class Contender(Protocol):
    name: str

    def run(self) -> Result: ...


# Imported on demand, so that one contender runs without the others' client libraries.
CONTENDERS: dict[str, Callable[[Workload, list[Path]], Contender]] = {
    "rollcall": lambda workload, _: import_module("benchmarks.store_share").Store.of(workload),
    "postgres": lambda *given: import_module("benchmarks.peers.postgres").Postgres(*given),
    "duckdb": lambda workload, _: import_module("benchmarks.peers.duck").Duck(workload, saves=True),
    "duckdb-memory": lambda workload, _: import_module("benchmarks.peers.duck").Duck(workload, saves=False),
    "etcd-blobs": lambda *given: import_module("benchmarks.peers.etcd").Etcd(*given, per_record=False),
    "etcd-keys": lambda *given: import_module("benchmarks.peers.etcd").Etcd(*given, per_record=True),
}


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--only", nargs="+", choices=CONTENDERS, default=tuple(CONTENDERS))
    parser.add_argument("--bin", type=Path, action="append", default=[], help="a folder to look in before PATH")
    parser.add_argument("--estate", type=Path, help="use this one instead of generating one")
    parser.add_argument("--preset", choices=generate.PRESETS, default="larkspur")
    parser.add_argument("--scale", type=float, default=1.0)
    parser.add_argument("--seed", type=int, default=secrets.randbelow(10**6), help="default: a fresh one")
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()

    signal.signal(signal.SIGTERM, signal.default_int_handler)  # So that the servers and their files go too.
    gc.disable()  # A collection would walk millions of rows, in the middle of somebody's run.
    with tempfile.TemporaryDirectory(prefix="rollcall-estate-") as scratch:
        if not options.estate:
            generate.write(Path(scratch), options.preset, options.seed, options.scale)
        workload = Workload(options.estate or Path(scratch))
    estate = options.estate or f"{options.preset} x{options.scale:g}, seed {options.seed}"
    reported, believed = (sum(map(len, tables.values())) for tables in (workload.live, workload.believed))
    print(f"{estate}: {reported:,} reported rows, {believed:,} in the backup; {len(os.sched_getaffinity(0))} cores")
    try:
        results = {CONTENDERS[name](workload, options.bin): [] for name in options.only}
    except NotInstalled as error:
        parser.error(str(error))
    for _ in range(options.repeats):
        for contender, runs in results.items():
            runs.append(contender.run())
            print(f"  {contender.name}: {runs[-1].seconds:.2f} s", *runs[-1].wrong, sep="\n    ", file=sys.stderr)
    print_table(
        ("system", "median s", "runs", "stages over at", "answers"),
        (_row(contender.name, runs) for contender, runs in results.items()),
    )
    return int(any(run.wrong for runs in results.values() for run in runs))


def _row(name: str, runs: list[Result]) -> tuple[str, ...]:
    wrong = max(len(run.wrong) for run in runs)
    return (
        name,
        f"{statistics.median(run.seconds for run in runs):.2f}",
        " ".join(f"{run.seconds:.2f}" for run in runs),
        ", ".join(f"{stage} {statistics.median(run.stages[stage] for run in runs):.2f}" for stage in runs[0].stages),
        f"{wrong} of {runs[0].checked} WRONG" if wrong else f"{runs[0].checked} right",
    )


if __name__ == "__main__":
    sys.exit(main())
