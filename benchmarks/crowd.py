"""What a crowd of agents does to the replicas that it moves to, over links that are bound by packets.

    tests/real/lab/enter.sh python -m benchmarks.crowd [--fault cut|kill|none] [--at SECONDS] [--scale 1]

Needs root. Five replicas run in network namespaces under a `rollcall fleet` drill. Each link carries 25,000 packets or
200 MB a second each way for every 8,400 agents that the replica starts with. `cut` takes two followers off the network
for 16 s, and `kill` kills the leader. Each second it prints the packets for each agent, and the hosts covered.
"""

import argparse
import contextlib
import json
import random
import shutil
import sys
import time
from collections import Counter
from pathlib import Path

from rollcall.client import Client
from rollcall.model.errors import RollcallError
from tests.real.lab.nodes import Node, lab_folder

ROLLCALL = (sys.executable, "-m", "rollcall")
AGENTS_AT_SCALE_1, PACKET_BYTES, QUEUE_S, CUT_S = 4200, 8000, 0.025, 16
BYTES_PER_S = 200e6 / 10  # Each way, at scale 1.
OWN_BYTES_PER_S = 400 * PACKET_BYTES  # For what replicas say to each other at any scale.
MTU = 60_000


def limit(here: Node, node: Node, bytes_per_s: float) -> None:
    here.run("bridge", "link", "set", "dev", node.name, "flood", "off")  # Or it would get what is sent to a cut node.
    queue = max(int(bytes_per_s * QUEUE_S), 400_000)
    shape = ("root", "stab", "overhead", PACKET_BYTES, "tbf", "rate", f"{int(bytes_per_s)}bps")
    for owner, device in ((here, node.name), (node, "eth0")):
        owner.run("ip", "link", "set", device, "mtu", MTU)
        owner.run("tc", "qdisc", "add", "dev", device, *shape, "burst", 150_000, "limit", queue)


def packets(here: Node, nodes: list[Node]) -> Counter[str]:
    """Passed and lost so far, into the replicas and out of them."""
    counts: Counter[str] = Counter()
    for node in nodes:
        for way, owner, device in (("in", here, node.name), ("out", node, "eth0")):
            (queue,) = json.loads(owner.run("tc", "-s", "-j", "qdisc", "show", "dev", device))
            counts.update({way: queue["packets"], "lost " + way: queue["drops"]})
    return counts


def look(client: Client) -> tuple[int, int, bool]:
    """The term, the hosts that are covered, and whether the store is settled."""
    with contextlib.suppress(RollcallError):
        status = client.status(allow_stale=False)
        return status.replica.term, status.hosts.get("covered", 0), status.settled
    return 0, 0, False


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--fault", choices=("cut", "kill", "none"), default="cut")
    parser.add_argument("--at", type=float, default=25, help="seconds after the order")
    parser.add_argument("--seconds", type=int, default=60)
    parser.add_argument("--setup", type=int, default=45, help="seconds before the order")
    parser.add_argument("--scale", type=float, default=1, help="of Larkspur")
    parser.add_argument("--link", type=float, default=1, help="multiplies the links' speed")
    parser.add_argument("--seed", type=int, default=random.randrange(10**6))
    parser.add_argument("--out", type=Path, help="keep the replicas' logs here")
    options = parser.parse_args()
    folder, here = lab_folder(), Node("controller", 1)
    bundle, agents = folder / "bundle", AGENTS_AT_SCALE_1 * options.scale
    nodes = [Node(f"s{number}", 10 + number).boot() for number in range(5)]
    for node in nodes:
        limit(here, node, BYTES_PER_S * options.scale * options.link + OWN_BYTES_PER_S)
    here.run(
        *(*ROLLCALL, "fleet", "prepare", bundle, "--preset", "larkspur", "--scale", options.scale, "--parts", 1),
        *("--seed", options.seed, "--gateways", 1, *(f"--replica={node.address}" for node in nodes)),
        *("--script", "quiet"),
    )
    start = int(time.time()) + options.setup
    for number, node in enumerate(nodes):
        node.start("fleet", *ROLLCALL, "fleet", "replica", bundle, number, "--start", start, "--out", node.folder)
    part = ("fleet", "part", bundle, 0, "--agents-per-process", 100)
    here.start("part", *ROLLCALL, *part, "--start", start, "--out", here.folder)
    here.start("conduct", *ROLLCALL, "fleet", "conduct", bundle, "--start", start, "--out", folder / "out")

    time.sleep(start - 4 - time.time())
    victims: list[Node] = []
    before, counted_at, heal_at = packets(here, nodes), time.time(), float("inf")
    with Client.from_file(next(bundle.rglob("operate/client.toml")), timeout_s=3) as client:
        while time.time() < start + options.seconds:
            time.sleep(1 - time.time() % 1)
            if not victims and options.fault != "none" and time.time() >= start + options.at:
                leader = client.replica().leader or 0
                if options.fault == "kill":
                    (victims := [nodes[leader]])[0].stop("fleet")
                else:
                    victims, heal_at = [nodes[(leader + rank) % 5] for rank in (1, 2)], time.time() + CUT_S
                    for node in victims:
                        node.cut()
                print(options.fault, *(node.name for node in victims))
            if time.time() >= heal_at:
                heal_at = float("inf")
                for node in victims:
                    node.heal()
            now, count = time.time(), packets(here, nodes)
            rates = [f"{(count[name] - before[name]) / (now - counted_at) / agents:.2f} {name}" for name in count]
            before, counted_at, (term, covered, settled) = count, now, look(client)
            print(
                f"{now - start:3.0f} s: {', '.join(rates)}, term {term}, {covered} covered",
                "settled" * settled,
            )
    for node in nodes:
        log = "".join(path.read_text() for path in node.folder.glob("replica-*.log"))
        print(f"{node.name}: sent its agents away {log.count('dropping agents')} times")
    print(f"seed {options.seed}")
    if options.out:
        shutil.copytree(folder, options.out, ignore=shutil.ignore_patterns("tmp", "bundle", "out"), dirs_exist_ok=True)


if __name__ == "__main__":
    main()
