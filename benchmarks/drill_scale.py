"""Runs a drill, and reports what could stop a larger one: memory, lost leases, elections and the store's idle work.

    python -m benchmarks.drill_scale --preset larkspur --scale 10 [any option of `rollcall drill`, and --out DIR]

Times are seconds since the order. A replica's memory is the resident sizes of its processes, plus the private pages of
the children that its store forks for snapshots and exports.
"""

import argparse
import contextlib
import json
import subprocess
import sys
import threading
import time
from collections import Counter
from datetime import datetime
from pathlib import Path
from typing import NamedTuple

import psutil

from benchmarks.drill_cpu import SHOWN, servers
from benchmarks.scratch import drill_folder

EVERY_S, IDLE_S = 0.5, 5
TROUBLES = {
    "leases lost": lambda line: line["event"].startswith("no lease"),
    "gateways that changed store": lambda line: line["event"] == "changing store",
    "elections": lambda line: line.get("role") == "leader",
    "processes restarted": lambda line: line["event"].startswith("ended"),
}


class Sample(NamedTuple):
    at: float
    machine_bytes: int
    replica_bytes: int  # Of the largest.
    cpu_s: Counter[int]  # Of the log and the store, by replica.


def sample(drill: psutil.Popen, processes: dict[psutil.Process, str]) -> Sample:
    sizes, cpu_s = Counter[int](), Counter[int]()
    for process, name in processes.items():
        with contextlib.suppress(psutil.Error, OSError):
            replica = process.ppid()
            if replica == drill.pid:  # It has been killed, and is an orphan.
                continue
            sizes[replica] += process.memory_info().rss
            if name == "log":
                sizes[replica] += psutil.Process(replica).memory_info().rss
            if name in ("log", "store"):
                cpu_s[replica] += sum(process.cpu_times()[:2])
            if name == "store":
                forked = Path(f"/proc/{process.pid}/task/{process.pid}/children").read_text().split()
                sizes[replica] += sum(psutil.Process(int(pid)).memory_full_info().uss for pid in forked)
    memory = psutil.virtual_memory()
    return Sample(time.time(), memory.total - memory.available, max(sizes.values(), default=0), cpu_s)


def watch(drill: psutil.Popen, samples: list[Sample]) -> None:
    """Finding the servers among thousands of agents is slow, so it looks again only while one is missing."""
    processes: dict[psutil.Process, str] = {}
    expected, looked_at = len(servers(drill)), 0.0
    while drill.poll() is None:
        if sum(map(psutil.Process.is_running, processes)) < expected and time.time() > looked_at + IDLE_S:
            with contextlib.suppress(psutil.Error):
                processes, looked_at = unforked(servers(drill)), time.time()
        samples.append(sample(drill, processes))
        time.sleep(EVERY_S)


def unforked(processes: dict[psutil.Process, str]) -> dict[psutil.Process, str]:
    return {process: name for process, name in processes.items() if process.parent() not in processes}


def idle_share(samples: list[Sample]) -> float | None:
    """Of a core: the busiest replica's, in the quietest few seconds."""
    spans = zip(samples, samples[round(IDLE_S / EVERY_S) :], strict=False)
    shares = [max((b.cpu_s - a.cpu_s).values(), default=0) / (b.at - a.at) for a, b in spans]
    return round(min(shares), 3) if shares else None


def report(out: Path, ordered_at: float, samples: list[Sample]) -> None:
    timings = json.loads((out / "timings.json").read_text())
    print(*(f"{name}={timings.get(name)}" for name in (*SHOWN, "queue_s", "ended_s", "tracebacks", "unfinished")))
    texts = [text for log in out.glob("logs/replica-*.log") for text in log.read_text().splitlines()]
    lines = [json.loads(text) for text in texts if text.startswith("{") and text.endswith("}")]
    for name, is_one in TROUBLES.items():
        times = sorted(
            datetime.fromisoformat(line["timestamp"]).timestamp() - ordered_at for line in filter(is_one, lines)
        )
        if times := [round(at) for at in times if at > 0]:
            print(f"{name}: {len(times)}, at {str(dict(Counter(times)))[:120]}")
        else:
            print(f"{name}: 0")
    settled_at, export_at = (ordered_at + (timings.get(name) or 0) for name in ("settled_s", "ended_s"))
    for name, first, last in (("before", 0, export_at), ("during", export_at, export_at + timings.get("export_s", 0))):
        peak = max((each.replica_bytes for each in samples if first <= each.at < last), default=0)
        print(f"replica MiB {name} the export: {peak >> 20}")
    print(f"machine GiB: {max(each.machine_bytes for each in samples) >> 30}")
    print(f"quietest log + store: {idle_share([each for each in samples if settled_at <= each.at < export_at])}")
    print(f"settled_s={timings['settled_s']}")


def main() -> int:
    with drill_folder() as scratch:
        parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
        parser.add_argument("--out", type=Path, default=Path(scratch))
        known, others = parser.parse_known_args()
        command = [sys.executable, "-m", "rollcall", "drill", "--out", known.out, *others]
        drill = psutil.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        samples: list[Sample] = []
        ordered_at = 0.0
        for line in drill.stdout:
            if line.startswith("Rebuild ordered"):
                ordered_at = time.time()
                threading.Thread(target=watch, args=(drill, samples), daemon=True).start()
            elif line.strip() and not line.startswith("kept") and len(line.split()) > 2:
                print(line[:200].rstrip(), flush=True)
        if (known.out / "timings.json").exists():
            report(known.out, ordered_at, samples)
    return drill.wait()


if __name__ == "__main__":
    sys.exit(main())
