"""Finds the highest rate of provisions on hot subnets whose p99 stays under 1 s.

    python -m benchmarks.provision_rate --preset larkspur [--rates 200 400 ...] [any option of `rollcall drill`]

Each rate gets a drill of its own, whose answers are checked. Requests are sent on schedule, whatever became of earlier
ones. A rate holds only if every request was created. The last line is `provisions_per_s=RATE`.
"""

import argparse
import json
import subprocess
import sys
from collections import Counter
from pathlib import Path

from benchmarks.scratch import drill_folder

LIMIT_MS = 1000


def holds(rate: int, seconds: int, reads: int, drill_options: list[str]) -> bool:
    with drill_folder() as out:
        script = f"load:provisions={rate},reads={reads},seconds={seconds}"
        command = [sys.executable, "-m", "rollcall", "drill", "--out", out, "--script", script, *drill_options]
        drill = subprocess.run(command, capture_output=True, text=True, check=False)
        if drill.returncode:
            raise SystemExit(f"The drill at {rate}/s failed:\n{drill.stdout}{drill.stderr}")
        took = json.loads(Path(out, "timings.json").read_text())["provision_ms"]
        answers = map(json.loads, Path(out, "history.jsonl").read_text().splitlines())
        outcomes = Counter(answer["reason"] or answer["outcome"] for answer in answers if "outcome" in answer)
    print(f"{rate}/s: p50 {took['p50']:.0f} ms, p99 {took['p99']:.0f} ms, {dict(outcomes)}", flush=True)
    return bool(took["p99"] < LIMIT_MS and outcomes.keys() == {"created"})


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--rates", type=int, nargs="+", default=range(200, 2001, 100), help="to try, rising")
    parser.add_argument("--seconds", type=int, default=10, help="at each rate")
    parser.add_argument("--reads", type=int, default=50, help="a second, beside the provisions")
    options, drill_options = parser.parse_known_args()
    best = 0
    for rate in options.rates:
        if not holds(rate, options.seconds, options.reads, drill_options):
            break
        best = rate
    print(f"provisions_per_s={best}")


if __name__ == "__main__":
    main()
