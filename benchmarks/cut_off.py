"""What provisions pay when replicas' machines are cut off from the other replicas, but not from agents and clients.

    tests/real/lab/enter.sh python -m benchmarks.cut_off [--faults follower leader ...] [--seed N] [--out DIR]

Needs root and nftables. Five replicas run in network namespaces, under a `rollcall fleet` drill whose answers are
checked. The faults come one after another. For each it prints the slowest provision, how many took over a second, how
many were not created, and how many times a gateway sent its agents away.
"""

import argparse
import json
import random
import shutil
import subprocess
import sys
import time
from pathlib import Path

from rollcall.client import Client
from tests.real.lab.nodes import Node, lab_folder

ROLLCALL = (sys.executable, "-m", "rollcall")
SETUP_S, FIRST_FAULT_S, FAULT_EVERY_S = 20, 8, 18
# The replicas that lose each other and the rest, by rank with the leader first, and for how many seconds.
FAULTS = {
    "follower": ((1,), 9.0),
    "leader": ((0,), 9.0),
    "two": ((0, 1), 9.0),
    "all-2s": (range(5), 2.0),
    "all-3s": (range(5), 3.0),
    "all-4s": (range(5), 4.0),
}


def cut(nodes: list[Node], victims: list[Node]) -> None:
    for node in nodes:
        unheard = ", ".join(other.address for other in (nodes if node in victims else victims) if other is not node)
        chain = f"chain inward {{ type filter hook input priority 0; ip saddr {{ {unheard} }} drop; }}"
        node.run("nft", "-f", "-", input=f"table ip cut {{\n{chain}\n}}\n")


def releases(nodes: list[Node]) -> int:
    logs = (path for node in nodes for path in (node.folder / "results").rglob("replica-*.log"))
    return sum(path.read_text().count("dropping agents") for path in logs)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--faults", nargs="+", choices=FAULTS, default=list(FAULTS))
    parser.add_argument("--seed", type=int, default=random.randrange(10**6))
    parser.add_argument("--scale", default="0.05", help="of Larkspur")
    parser.add_argument("--provisions", type=int, default=20, help="a second")
    parser.add_argument("--out", type=Path, help="keep the drill's output here")
    options = parser.parse_args()
    folder, here = lab_folder(), Node("controller", 1)
    bundle, out = folder / "bundle", folder / "out"
    nodes = [Node(f"s{number}", 10 + number).boot() for number in range(5)]
    seconds = FIRST_FAULT_S + FAULT_EVERY_S * len(options.faults)
    here.run(
        *(*ROLLCALL, "fleet", "prepare", bundle, "--preset", "larkspur", "--scale", options.scale, "--parts", 1),
        *("--seed", options.seed, "--gateways", 2, *(f"--replica={node.address}" for node in nodes)),
        *("--script", f"default:seconds={seconds},provisions={options.provisions},reads=50"),
    )
    start = int(time.time()) + SETUP_S
    timed = ("--start", start, "--for", seconds + 600)
    for number, node in enumerate(nodes):
        node.start("fleet", *ROLLCALL, "fleet", "replica", bundle, number, *timed, "--out", node.folder / "results")
    part = here.start("part", *ROLLCALL, "fleet", "part", bundle, 0, *timed, "--out", here.folder / "results")
    conductor = here.start("conduct", *ROLLCALL, "fleet", "conduct", bundle, "--start", start, "--out", out)

    faults, dropped = [], []
    with Client.from_file(next(bundle.rglob("operate/client.toml"))) as client:
        for turn, name in enumerate(options.faults):
            time.sleep(max(start + FIRST_FAULT_S + turn * FAULT_EVERY_S - time.time(), 0))
            dropped.append(releases(nodes))
            ranks, lasts_s = FAULTS[name]
            victims = [(client.replica().leader + rank) % len(nodes) for rank in ranks]
            began = time.time()
            cut(nodes, [nodes[number] for number in victims])
            when = {"began": began, "done": time.time(), "seconds": lasts_s + 0.5}
            faults += [{"fault": "cut_replica", "replica": number} | when for number in victims]
            time.sleep(lasts_s)
            for node in nodes:
                node.run("nft", "delete", "table", "ip", "cut")
    if conductor.wait():
        raise SystemExit(here.log("conduct").read_text())
    dropped.append(releases(nodes))
    part.terminate()
    for node in nodes:
        node.services["fleet"].children()[0].terminate()
    for process in (part, *(node.services["fleet"] for node in nodes)):
        process.wait()

    (folder / "faults.jsonl").write_text("".join(json.dumps(fault) + "\n" for fault in faults))
    results = [node.folder / "results" for node in (here, *nodes)]
    check = [*ROLLCALL, "fleet", "check", bundle, *results, "--faults", folder / "faults.jsonl", "--out", out]
    code = subprocess.run(check, check=False).returncode
    answers = [json.loads(line) for line in (out / "history.jsonl").read_text().splitlines()]
    print(f"seed {options.seed}")
    for turn, name in enumerate(options.faults):
        since = FIRST_FAULT_S + turn * FAULT_EVERY_S - 1
        asked = [each for each in answers if "outcome" in each and 0 <= each["sent"] - since < FAULT_EVERY_S]
        waits = [each["done"] - each["sent"] for each in asked]
        print(
            f"{name}: slowest {max(waits):.1f} s, {sum(wait > 1 for wait in waits)} of {len(waits)} over 1 s, "
            f"{sum(waits):.0f} s in all, {sum(each['outcome'] != 'created' for each in asked)} not created, "
            f"{dropped[turn + 1] - dropped[turn]} releases"
        )
    if options.out:
        for source in (out, *results):
            shutil.copytree(source, options.out, dirs_exist_ok=True)
    sys.exit(code)


if __name__ == "__main__":
    main()
