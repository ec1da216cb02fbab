"""How many provisions an everyday fault refuses that it could not touch: `python -m benchmarks.everyday`.

Three replicas and two racks of `exec` agents serve steady provisions. One `seal --all` comes first, and no command
follows a fault while it is measured. A reboot gives an agent a new boot id and /run, which takes root.
"""

import argparse
import itertools
import json
import random
import subprocess
import sys
import tempfile
import time
import uuid
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from tests.outsider.cloud import Cloud, until
from tests.outsider.estate import row
from tests.outsider.small_cloud import provision, roll_call, state

RACKS, VOLUMES = ("r1", "r2"), 400
BOOT = (
    'mount -t tmpfs run /run; mount --bind "$0/boot_id" /proc/sys/kernel/random/boot_id; '
    'mount --bind "$0/class" /sys/class; exec "$@"'
)
MIX = {"reg-r1": 20, "reg-r2": 20, "plain-r1": 10, "plain-r2": 10, "wide": 15, "st-r1": 12, "st-r2": 13}
LEASE = row("ips", "reg-r1", "10.1.200.1", "port-to-come", "sw-r1", "false")
EXPORT = row("exports", "exported", "st-r1", "hv-r1-0")


class Fleet(Cloud):
    def start_agent(self, host, source=None):
        """Each start of a switch or a storage node is a boot of the same board."""
        if host.startswith("hv"):
            return super().start_agent(host)
        (board := self.folder / f"board-{host}" / "class/dmi/id").mkdir(parents=True, exist_ok=True)
        (board / "product_uuid").write_text(host)
        (board.parents[2] / "boot_id").write_text(f"{uuid.uuid4()}\n")
        agent = [sys.executable, "-m", "rollcall", "agent", "--config", f"agents/{host}/agent.toml"]
        with (self.folder / f"{host}.log").open("a") as log:
            command = ["unshare", "--mount", "sh", "-ec", BOOT, board.parents[2], *agent]
            self.running[host] = subprocess.Popen(
                command, cwd=self.folder, stdout=log, stderr=log, start_new_session=True
            )
        return None


def build(cloud, seals, of_nodes):
    machines, racks, subnets = {}, {}, [row("subnets", "wide", "net-wide", "10.9.0.0/16", "", "")]
    for number, rack in enumerate(RACKS, 1):
        served = row("subnets", f"reg-{rack}", f"net-{rack}", f"10.{number}.0.0/16", rack, f"sw-{rack}")
        subnets += [served, row("subnets", f"plain-{rack}", f"plain-{rack}", f"10.{number + 4}.0.0/16", rack, "")]
        names = [f"st-{rack}-{n}" for n in range(VOLUMES)] + ["exported"] * (number == 1)
        volumes = [row("volumes", name, f"st-{rack}", 1, "p", "false") for name in names]
        own = {f"hv-{rack}-{n}": ("hypervisor", {"changes": []} if n else {}) for n in range(2)}
        links = [row("links", f"sw-{rack}", host) for host in own]
        own[f"sw-{rack}"] = "switch", {"subnets": [served], "links": links, "ips": [LEASE] * (number == 1)}
        own[f"st-{rack}"] = "storage", {"volumes": volumes, "exports": [EXPORT] * (number == 1)} | of_nodes
        machines, racks = machines | own, racks | dict.fromkeys(own, rack)
    cloud.start(*cloud.replicas)
    cloud.add_agents(machines, racks=racks)
    cloud.rebuild({"subnets": subnets})
    until(lambda: state(cloud, "vm", "nobody") == "absent", cloud.gap_s + 60)
    roll_call(cloud)
    if seals:
        cloud.cli("seal", "--all")


def reboot_without(cloud, host, table, lost):
    cloud.kill(host)
    with cloud.editing(host) as tables:
        tables[table] = [cells for cells in tables[table] if cells != lost]
    cloud.start_agent(host)


def restart(cloud, host):
    cloud.kill(host)
    cloud.start_agent(host)
    until(lambda: state(cloud, "volume", f"{host}-0") == "live")
    cloud.cli("epoch", "renew")


def fail_one_scan(cloud, host):
    path, failures = cloud.folder / f"{host}.json", cloud.log(host).count("blind")
    with cloud.editing(host) as tables:  # No action can run meanwhile.
        path.write_text("cannot read the machine")
        until(lambda: cloud.log(host).count("blind") > failures)
        path.write_text(json.dumps(tables))


# Each with the kinds of request that need the faulty host. Those whose doubts may last come last.
FAULTS = {
    "no fault": (lambda cloud: None, ()),
    "one scan fails": (lambda cloud: fail_one_scan(cloud, "hv-r1-0"), ()),
    "a registrar reboots without a binding": (lambda cloud: reboot_without(cloud, "sw-r1", "ips", LEASE), ("reg-r1",)),
    "a node reboots without an export": (lambda cloud: reboot_without(cloud, "st-r1", "exports", EXPORT), ("st-r1",)),
    "one scan fails that may have used up changes": (lambda cloud: fail_one_scan(cloud, "hv-r1-1"), ()),
    "a storage node is off": (lambda cloud: cloud.kill("st-r1"), ("st-r1",)),
    "a hypervisor is off too": (lambda cloud: cloud.kill("hv-r2-0"), ("st-r1",)),
    "the other node's agent restarts too": (lambda cloud: restart(cloud, "st-r2"), ("st-r1",)),
}


def measure(cloud, fault, touched, options, dice, numbers):
    """Returns the answers to requests that arrive at random from the fault on."""
    kinds, answers, began = [kind for kind in MIX if kind not in touched], [], time.monotonic()
    with ThreadPoolExecutor(64) as pool:
        faulting, due = pool.submit(fault, cloud), began
        while (due := due + dice.expovariate(options.rate)) < began + options.seconds:
            time.sleep(max(due - time.monotonic(), 0))
            (kind,) = dice.choices(kinds, [MIX[kind] for kind in kinds])
            terms = {"subnet": "reg-r2", "volume": f"{kind}-{next(numbers[kind])}"} if kind[:2] == "st" else {}
            answers.append(pool.submit(provision, cloud, **{"subnet": kind, "project": "p"} | terms))
        faulting.result()
    return [answer.result() for answer in answers]


def check(cloud, answers):
    made = [act["rows"] for act in cloud.acts() if act["action"] == "create"]
    held = [cells["ip"] for rows in made for cells in rows["ips"]]
    held += [cells["volume"] for rows in made for cells in rows.get("attachments", ())]
    assert len(held) == len(set(held)), "an address or a volume was given twice"
    vms = {rows["vms"][0]["vm"] for rows in made}
    assert all((each["outcome"] == "created") == (each["vm"] in vms) for each in answers), "an answer is wrong"
    assert not cloud.tracebacks()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--gap", type=float, default=300, help="each hypervisor's gap_s, which the start waits out")
    parser.add_argument("--seconds", type=float, default=30, help="measured from each fault on")
    parser.add_argument("--rate", type=float, default=5, help="provisions a second")
    parser.add_argument("--seed", type=int, default=random.randrange(10**6))
    parser.add_argument("--unsealed", action="store_true", help="leave out the `seal --all`")
    parser.add_argument("--polled", action="store_true", help="the storage nodes' scripts print no `changes`")
    options, everything = parser.parse_args(), []
    dice, numbers = random.Random(options.seed), {kind: itertools.count() for kind in MIX}
    with tempfile.TemporaryDirectory() as folder, Fleet(Path(folder), gap_s=options.gap) as cloud:
        build(cloud, not options.unsealed, {} if options.polled else {"changes": []})
        print(f"seed {options.seed}")
        for name, (fault, touched) in FAULTS.items():
            everything += (answers := measure(cloud, fault, touched, options, dice, numbers))
            codes = Counter(each["problem"]["code"] for each in answers if each["outcome"] != "created")
            print(f"{name}: {codes.total()} of {len(answers)} not granted {dict(codes) or ''}", flush=True)
            if "reboots" in name:
                cloud.cli("epoch", "renew")
                roll_call(cloud)
        check(cloud, everything)


if __name__ == "__main__":
    main()
