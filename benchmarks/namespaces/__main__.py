"""Five replicas in network namespaces, each with a file system of its own, under faults and a `rollcall fleet` drill.

    python -m benchmarks.namespaces [SCHEDULE ...] [--scale 0.05] [--seed N] [--out DIR]

Needs root, iproute2, nftables and loop devices. It plays each schedule of schedules.py, or those named, with a fresh
seed. The checker judges the clients' record, and the exit code is 1 if any run failed. `--no-sync` turns the replicas'
syncs into nothing, to show that a power loss here does drop writes: `power` and `slow-disks` must then fail.
A run at Larkspur's size takes three minutes, and leaves 1 GiB of output.
"""

import argparse
import json
import os
import random
import shutil
import statistics
import subprocess
import sys
import time
from collections import Counter
from collections.abc import Iterable
from pathlib import Path
from typing import Any

import zstandard

from benchmarks.namespaces.faults import EVERYONE, Faults, Network
from benchmarks.namespaces.machine import ROLLCALL, Machine
from benchmarks.namespaces.schedules import SCHEDULES, Schedule
from benchmarks.namespaces.witness import Witness
from tests.real.lab.nodes import Node, lab_folder

ENTER = Path(__file__).parents[2] / "tests/real/lab/enter.sh"
BAD_SIGNS = ("Traceback", "will rejoin as an empty disk")  # No schedule damages a log.


def play(schedule: Schedule, options: argparse.Namespace, out: Path) -> Faults:
    """Leaves the conductor's output in `out`, and every result and log under its `logs`."""
    controller, bundle = Node("controller", 1), lab_folder() / "bundle"
    network, agents, dark = Network(controller), Node("agents", 2).boot(), Node("dark", 3).boot()
    network.drop(([dark.address], EVERYONE))
    machines = [Machine(number, syncs=not options.no_sync) for number in range(5)]
    parts = 20 if schedule.dark else 1
    partitioned = [random.Random(options.seed).randrange(parts)] if schedule.dark else []
    controller.run(
        *(*ROLLCALL, "fleet", "prepare", bundle, "--preset", "larkspur", "--scale", options.scale, "--parts", parts),
        *("--seed", options.seed, "--gateways", 2, *(f"--replica={machine.node.address}" for machine in machines)),
        *("--script", f"default:seconds={schedule.seconds},provisions=40,reads=200"),
        *(f"--partitioned={part}" for part in partitioned),
    )
    start = int(time.time()) + options.setup
    arguments = (bundle, "--start", start)
    for machine in machines:
        machine.start(arguments)
    players = [
        (dark if part in partitioned else agents).start(
            f"part-{part}", *ROLLCALL, "fleet", "part", *arguments, part, "--out", agents.folder / "results"
        )
        for part in range(parts)
    ]
    conductor = controller.start("conduct", *ROLLCALL, "fleet", "conduct", *arguments, "--out", out)
    witness = Witness(next(bundle.rglob("operate/client.toml")), start, schedule.seconds)
    faults = Faults(machines, network, witness, arguments, options.scale)
    try:
        faults.at(-2)
        if any(process.poll() is not None for process in (conductor, *players)):
            raise SystemExit(f"The drill did not start. See {out / 'logs'}, or allow more with --setup.")
        schedule.play(faults)
        conductor.wait()
        witness.finish()
        for player in players:
            player.children()[0].terminate()
        for machine in machines:
            machine.kill()
            machine.wait()
        for player in players:
            player.wait()
    finally:
        for folder in (lab_folder() / "logs", *lab_folder().glob("*/results")):
            shutil.copytree(folder, out / "logs", dirs_exist_ok=True)
        for name, lines in (("faults", faults.told), ("views", witness.views), ("writes", witness.writes)):
            (out / f"{name}.jsonl").write_text("".join(json.dumps(line) + "\n" for line in lines))
    return faults


def judge(faults: Faults, out: Path) -> dict[str, Any]:
    print("Checking.", flush=True)
    check = ("fleet", "check", lab_folder() / "bundle", out / "logs", "--faults", out / "faults.jsonl", "--out", out)
    checked = subprocess.run([*ROLLCALL, *check, "--json"], stdout=subprocess.PIPE, check=False)
    if "verdicts" not in (report := json.loads(checked.stdout or "{}")):
        raise SystemExit(f"The run could not be checked: {report}. See {out / 'logs'}.")
    timings, failures = report["timings"], faults.witness.failures
    for verdict in report["verdicts"]:
        failures += [] if verdict["ok"] else [f"{verdict['promise']}: {'; '.join(verdict['violations'][:3])}"]
    failures += [f"the drill gave up waiting for {timings['unfinished']}"] if timings["unfinished"] else []
    if faults.dropped_bytes and not any(faults.dropped_bytes):
        failures.append("no power loss dropped anything, so the run shows nothing about one")
    for log in sorted((out / "logs").glob("*.log*")):
        text = zstandard.decompress(log.read_bytes()) if log.suffix == ".zst" else log.read_bytes()
        failures += [f"{log.name} holds {sign!r}" for sign in BAD_SIGNS if sign.encode() in text]
    history = [json.loads(line) for line in (out / "history.jsonl").read_text().splitlines()]
    provisions = [each for each in history if "outcome" in each]
    return {
        "settled_s": timings["settled_s"],
        "rows_resent": timings["rows_resent"],
        "provisions": dict(Counter(each["outcome"] for each in provisions)) | _waits(provisions),
        "reads": {"unanswered": sum(each.get("state", "") is None for each in history)}
        | _waits(each for each in history if "state" in each),
        "witnessed_writes": sum("index" in write for write in faults.witness.writes),
        "dropped_bytes": faults.dropped_bytes,
        "failures": failures,
    }


def _waits(requests: Iterable[dict[str, Any]]) -> dict[str, float]:
    waits = [each["done"] - each["sent"] for each in requests]
    return {"sent": len(waits), "median_s": round(statistics.median(waits), 3), "slowest_s": round(max(waits), 1)}


def in_lab(options: argparse.Namespace) -> bool:
    (name,) = options.schedules
    (out := options.out.absolute() / f"{name}-{options.seed}").mkdir(parents=True)
    print(f"{name}, seed {options.seed}", flush=True)
    faults = play(SCHEDULES[name], options, out)
    summary = {"schedule": name, "seed": options.seed} | judge(faults, out)
    (out / "summary.json").write_text(json.dumps(summary | {"faults": faults.notes}, indent=2) + "\n")
    print(json.dumps(summary), f"{'FAILED' if summary['failures'] else 'All kept'}: {out}", sep="\n", flush=True)
    return not summary["failures"]


def in_new_lab(name: str, options: argparse.Namespace) -> bool:
    """Its processes, links, rules and mounts all go with the lab, however the run ends."""
    seed = random.randrange(10**6) if options.seed is None else options.seed
    passed = {"scale": options.scale, "setup": options.setup, "out": options.out, "seed": seed}
    flags = [f"--{flag}={value}" for flag, value in passed.items()] + ["--no-sync"] * options.no_sync
    return not subprocess.run([ENTER, sys.executable, "-m", __package__, name, "--in-lab", *flags]).returncode


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("schedules", nargs="*", metavar="SCHEDULE", help=", ".join(SCHEDULES))
    parser.add_argument("--seed", type=int)
    parser.add_argument("--scale", type=float, default=1, help="of Larkspur")
    parser.add_argument("--setup", type=int, default=45, help="seconds for the agents to start and connect")
    parser.add_argument("--out", type=Path, default=Path("out/namespaces"))
    parser.add_argument("--no-sync", action="store_true")
    parser.add_argument("--in-lab", action="store_true", help=argparse.SUPPRESS)
    options = parser.parse_args()
    if unknown := set(options.schedules) - set(SCHEDULES):
        parser.error(f"no such schedule: {', '.join(sorted(unknown))}")
    if os.geteuid():
        parser.error("namespaces and mounts need root")
    if options.in_lab:
        sys.exit(not in_lab(options))
    kept = [in_new_lab(name, options) for name in options.schedules or SCHEDULES]
    sys.exit(not all(kept))


if __name__ == "__main__":
    main()
