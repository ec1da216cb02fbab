"""What agents and gateways spend on a rebuild, and then at rest. It runs a drill, so it can time any version.

    python -m benchmarks.agents --scale 0.25                                          # A process for each agent.
    python -m benchmarks.agents --scale 1.5 --agents-per-process 64 --gateways 1      # 2,100 agents to a gateway.

Options go to `rollcall drill`. The agents' figures include their simulated machines and the drill's records.
"""

import contextlib
import signal
import subprocess
import sys
import time
from pathlib import Path

import psutil

from benchmarks.scratch import drill_folder

AGENTS_AT_SCALE_1 = 4200
CALM_AFTER_S, IDLE_S = 3, 8


def threads(drill: psutil.Process) -> dict[str, list[Path]]:
    found: dict[str, list[Path]] = {"agents": [], "gateways": []}
    for child in drill.children(recursive=True):
        with contextlib.suppress(psutil.Error):
            kind = "gateways" if child.name() == "rollcall-gate" else "agents" * (child.nice() > drill.nice())
            if kind:
                found[kind] += Path(f"/proc/{child.pid}/task").glob("*/schedstat")
    return found


def spent(watched: dict[str, list[Path]]) -> dict[str, float]:
    """Microseconds. The usual counters move in steps of 10 ms, which is more than an agent uses."""
    return {kind: sum(int(path.read_bytes().split()[0]) for path in paths) / 1000 for kind, paths in watched.items()}


def show(what: str, before: dict[str, float], after: dict[str, float], among: float) -> None:
    print(f"{what}:", ", ".join(f"{kind} {(after[kind] - before[kind]) / among:.0f}" for kind in after), flush=True)


def main() -> int:
    options = sys.argv[1:]
    agents = AGENTS_AT_SCALE_1 * float(options[options.index("--scale") + 1] if "--scale" in options else 1)
    with drill_folder() as out:
        command = [sys.executable, "-m", "rollcall", "drill", "--out", out, "--preset", "larkspur"]
        command += ["--script", "quiet", "--keep", *options]
        drill = psutil.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        is_kept = False
        for line in drill.stdout:
            is_kept |= line.startswith("Every promise")
            if line.startswith(("Agents connected", "Settled after", "VIOLATED", "Every promise", "The drill")):
                print(line[:100].rstrip(), flush=True)
            if line.startswith("Agents connected"):
                before = spent(watched := threads(drill))  # This must be quicker than reading the backup.
                show("Starting and connecting, µs for each agent", dict.fromkeys(watched, 0), before, agents)
            elif line.startswith("Settled after"):
                show("From the order to settled, µs for each agent", before, spent(watched), agents)
            elif line.startswith(("VIOLATED", "Every promise")):
                time.sleep(CALM_AFTER_S)
                began, before = time.monotonic(), spent(watched)
                time.sleep(began + IDLE_S - time.monotonic())
                show("At rest, µs a second for each agent", before, spent(watched), agents * IDLE_S)
                drill.send_signal(signal.SIGTERM)
    drill.wait()
    return int(not is_kept)


if __name__ == "__main__":
    sys.exit(main())
