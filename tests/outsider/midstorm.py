"""Adds faults and readers to the first seconds of a generated estate, which the drill's own chaos mostly spares.

python -m tests.outsider.midstorm ESTATE SEED REPLICAS SECONDS

ESTATE is the `estate` folder that a drill with the script `default` left. Its events are rewritten in place.
"""

import json
import sys
from pathlib import Path
from random import Random

from tests.outsider.estate import read_lines, read_table

DISKS = ["keep", "old", "empty"]


def replica_faults(dice, replicas, seconds):
    at = dice.uniform(0.2, seconds / 2)
    for _ in range(3):
        who, lasts = dice.choice(["leader", "leader", "follower"]), dice.uniform(0.3, 3)
        fault = dice.choice(["kill", "kill", "all", "pause", "cut", "gateway"])
        if fault == "kill":
            yield {"at": at, "fault": "kill_replica", "replica": who}
            yield {"at": at + lasts, "fault": "start_replica", "disk": dice.choice(DISKS)}
        elif fault == "all":
            yield {"at": at, "fault": "kill_replica", "replica": "all"}
            yield {"at": at + lasts, "fault": "start_replica", "replica": "all", "disk": "keep"}
        elif fault == "gateway":
            yield {"at": at, "fault": "kill_gateway", "replica": dice.randrange(replicas)}
        else:
            yield {"at": at, "fault": f"{fault}_replica", "replica": who, "seconds": lasts}
        at += lasts + (4 + seconds if fault in ("kill", "all") else 0.5)  # Never two bad disks at once.


def agent_faults(dice, hosts, seconds):
    for host in dice.sample(hosts, len(hosts) // 20):
        at, lasts = dice.uniform(0, seconds), dice.uniform(0.05, 2)
        fault, repair = dice.choice([("kill_agent", "start_agent"), ("blind", "unblind"), ("cut", "heal")])
        yield {"at": at, "fault": fault, "hosts": [host]}
        yield {"at": at + lasts, "fault": repair, "hosts": [host], "disk": dice.choice(DISKS)}


def readers(dice, estate, events, replicas, seconds):
    changed = [r["vm"] for event in events for r in event.get("remove", {}).get("vms", ())]
    pools = [changed, *([r["vm"] for r in read_table(estate / f"{side}/vms.csv")] for side in ("live", "backup"))]
    for number in range(int(200 * seconds)):
        read = {"vm": dice.choice(dice.choice(pools))}
        yield {"at": number / 200, "id": f"storm-{number}", "read": read, "via": number % replicas}


def main(estate, seed, replicas, seconds):
    dice, events = Random(seed), read_lines(estate / "events.jsonl")
    dark = {event["rack"] for event in events if event.get("fault") == "cut" and "rack" in event}
    hosts = [cells["host"] for cells in read_table(estate / "live/hosts.csv") if cells["rack"] not in dark]
    faults = list(replica_faults(dice, replicas, seconds))
    print(*faults, sep="\n")
    events += [*faults, *agent_faults(dice, hosts, seconds), *readers(dice, estate, events, replicas, faults[-1]["at"])]
    for command in dice.sample(["seal --all", "call", "roster confirm", "epoch advance"], dice.randrange(3)):
        events.append({"at": dice.uniform(0, seconds), "operator": command.split()})
    events.sort(key=lambda event: event["at"])
    (estate / "events.jsonl").write_text("".join(json.dumps(event) + "\n" for event in events))


if __name__ == "__main__":
    main(Path(sys.argv[1]), int(sys.argv[2]), int(sys.argv[3]), float(sys.argv[4]))
