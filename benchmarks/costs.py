"""Prints what safety may cost, for comparing two versions: time, requests not granted, and resources left unknown.

    python -m benchmarks.costs --seed N [--rollcall PATH] [any option of `rollcall drill`]

One drill rebuilds beside a dark rack. Another sends provisions, most to a few hot subnets, and a third restarts
the whole store. Each checks every answer. Give both versions the same seed, and run them in turn.
"""

import argparse
import csv
import json
import subprocess
import sys
from collections import Counter
from pathlib import Path

from benchmarks.scratch import drill_folder

SCRIPTS = ("default", "load:provisions=100,reads=500,seconds=10", "restart")
TABLES = ("vms", "ports", "ips", "volumes", "attachments")


def _states(export: Path) -> Counter[str]:
    states: Counter[str] = Counter()
    for table in TABLES:
        with (export / f"{table}.csv").open(newline="") as file:
            states.update(row["state"] for row in csv.DictReader(file))
    return states


def _figures(out: Path) -> str:
    timings, states = json.loads((out / "timings.json").read_text()), _states(out / "export")
    answers = map(json.loads, (out / "history.jsonl").read_text().splitlines())
    outcomes = Counter(answer["reason"] or answer["outcome"] for answer in answers if "outcome" in answer)
    provisions, reads = timings["provision_ms"], timings["read_ms"]
    return (
        f"settled in {timings['settled_s']:.2f} s, {timings['replica_peak_mib']:.0f} MiB, "
        f"reads' p99 {reads['p99']} ms, provisions' p50 {provisions['p50']} and p99 {provisions['p99']} ms, "
        f"{dict(outcomes.most_common())}, {states['unknown']} of {states.total()} unknown"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--rollcall", default=Path(sys.executable).with_name("rollcall"), help="the version to run")
    options, drill_options = parser.parse_known_args()
    for script in SCRIPTS:
        with drill_folder() as out:
            command = [options.rollcall, "drill", "--out", out, "--script", script, *drill_options]
            drill = subprocess.run(command, capture_output=True, text=True, check=False)
            if drill.returncode:
                raise SystemExit(f"The drill {script} failed:\n{drill.stdout}{drill.stderr}")
            print(f"{script}: {_figures(out)}", flush=True)


if __name__ == "__main__":
    main()
