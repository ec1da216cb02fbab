"""Runs a drill, and says where the CPU time between the order and settled went.

    python benchmarks/drill_cpu.py --preset larkspur [any option of `rollcall drill`]

It uses only the command and its output, so it can time any version. Its last line is `settled_s=SECONDS`.
"""

import contextlib
import json
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

import psutil

SHOWN = ("connect_s", "backup_read_s", "backup_saved_s", "first_provision_s", "export_s", "rows_resent")
SHOWN += ("said_settled_s",)
SHOWN += ("replica_peak_mib", "recoveries", "read_ms", "provision_ms", "agents_s", "agents_dropped", "recipe")
TABLES = shutil.ignore_patterns("*.csv")


def servers(drill: psutil.Process) -> dict[psutil.Process, str]:
    found = {}
    for child in drill.children(recursive=True):
        with contextlib.suppress(psutil.Error):
            if child.name().startswith("rollcall-"):
                found[child] = child.name().removeprefix("rollcall-")
    return found


def spent(processes: dict[psutil.Process, str]) -> dict[object, float]:
    machine = psutil.cpu_times()
    seconds: dict[object, float] = {"machine": sum(machine) - machine.idle - machine.iowait}
    for process in processes:
        with contextlib.suppress(psutil.Error):
            seconds[process] = sum(process.cpu_times()[:2])
    return seconds


def show_reads(history: Path, until: float) -> None:
    """In milliseconds, of those sent before the store had settled."""
    slowest, waits = [0] * int(4 * until + 1), []
    for line in map(json.loads, history.read_text().splitlines()):
        if "state" in line and 0 <= line["sent"] < until:
            quarter, wait = int(4 * line["sent"]), round(1000 * (line["done"] - line["sent"]))
            slowest[quarter] = max(slowest[quarter], wait)
            waits.append(wait)
    print("Slowest read in each quarter second:", *slowest)
    if waits:
        print(f"storm_reads={len(waits)} storm_p99_ms={sorted(waits)[len(waits) * 99 // 100]}")


def main() -> int:
    with tempfile.TemporaryDirectory() as out:
        command = [sys.executable, "-m", "rollcall", "drill", "--out", out, *sys.argv[1:]]
        drill = psutil.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        processes, before = {}, {}
        for line in drill.stdout:
            if line.startswith(("Agents connected", "Standing by")):
                processes = servers(drill)
                before = spent(processes)
            elif line.startswith("Settled after"):
                used = {who: seconds - before[who] for who, seconds in spent(processes).items()}
                print(f"CPU seconds: the whole machine {used.pop('machine'):.1f}")
                for name in sorted({processes[process] for process in used}):  # A fault may have ended some.
                    each = sorted(seconds for process, seconds in used.items() if processes[process] == name)
                    print(f"  {name}: {sum(each):.1f} in {len(each)} processes, at most {each[-1]:.1f}")
            elif line.startswith(("Generating", "VIOLATED", "Every promise", "The drill", "The logs", "    ")):
                print(line[:200].rstrip())
        if drill.wait():
            print("The drill failed. Its logs are in", shutil.copytree(out, f"{out}-failed", ignore=TABLES))
        timings = json.loads(Path(out, "timings.json").read_text())
        show_reads(Path(out, "history.jsonl"), timings["settled_s"])
    print(*(f"{name}={timings.get(name)}" for name in SHOWN))
    print(f"settled_s={timings['settled_s']}")
    return drill.wait()


if __name__ == "__main__":
    sys.exit(main())
