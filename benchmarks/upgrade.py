"""The gaps of an upgrade, and of a power cut after it, under a whole simulated fleet: `python -m benchmarks.upgrade`.

The agents are of this code throughout, as after an upgrade's first step. The replicas begin as the last release, which
orders the rebuild. All are then stopped, and started as this code. Later all are killed, and started again.
Each gap is the longest time without a success. The nth VM or subnet gets 1/n of the first one's requests.
"""

import argparse
import asyncio
import itertools
import multiprocessing
import os
import random
import signal
import subprocess
import sys
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import structlog

from benchmarks.gaps import SUCCESSES, sender
from rollcall.client import Client
from rollcall.drill import generate, sizing, stage
from rollcall.drill.estate import Estate
from rollcall.drill.files import SiteFiles
from rollcall.drill.janitor import Janitor, signal_group
from rollcall.drill.replicas import free_addresses
from rollcall.drill.site import Site
from rollcall.model.errors import Unavailable
from rollcall.replica.server import layout
from tests.outsider import releases
from tests.outsider.cloud import until
from tests.outsider.estate import read_table

PATIENCE_S = 300


class Store:
    def __init__(self, janitor, cluster, replicas, logs):
        self._janitor, self._cluster, self._numbers, self._logs = janitor, cluster, range(replicas), logs
        self._running, self._environment = [], {}

    def start(self, source=None):
        self._environment = os.environ | ({"PYTHONPATH": str(source)} if source else {})
        for number in self._numbers:
            with (self._logs / f"replica-{number}.log").open("ab") as log:
                arguments = "server", "--config", self._cluster.server_config(number)
                options = {"stdout": log, "stderr": log, "env": self._environment}
                self._running.append(self._janitor.start("rollcall", *arguments, **options))

    def stop(self, how):
        for child in self._running:
            signal_group(child.pid, how)
        for child in self._running:
            child.wait()
            self._janitor.kill(child)
        until(lambda: all(self._janitor.is_gone(child.pid) for child in self._running))
        self._running = []

    def command(self, *arguments):
        command = [sys.executable, "-m", "rollcall", *arguments, "--config", self._cluster.client_config()]
        subprocess.run(command, env=self._environment, check=True, stdout=subprocess.DEVNULL)

    def has(self, status, hosts):
        time.sleep(0.2)
        try:
            with Client.from_file(self._cluster.client_config()) as client:
                return client.status(allow_stale=False).hosts.get(status) == hosts
        except Unavailable:
            return False


def wanted(store, folder):
    """Returns subnets that are open, and VMs that are live."""
    store.command("export", "--format", "csv", "--out", folder)
    scopes = (each["scope"] for each in read_table(folder / "scopes.csv") if each["state"] != "blocked")
    subnets = [scope.removeprefix("subnet:") for scope in scopes if scope.startswith("subnet:")]
    vms = [each["vm"] for each in read_table(folder / "vms.csv") if each["state"] == "live"]
    return [random.sample(each, min(len(each), 1000)) for each in (subnets, vms)]


def report(outages, answers):
    print("| Outage | Stopping, s | Provision gap, s | Read gap, s | 9 in 10 reads are `live` again, s |")
    print("| --- " * 5 + "|")
    for title, began, started, ended in outages:
        within = [each for each in answers if began < each.done < ended]
        moments = [sorted(a.done for a in within if (a.kind, a.outcome) == each) for each in SUCCESSES.items()]
        gaps = [max(b - a for a, b in itertools.pairwise([began, *each, ended])) for each in moments]
        reads = sorted((each.done, each.outcome != "live") for each in within if each.kind == "read")
        poor = [reads[n][0] for n in range(50, len(reads)) if sum(bad for _, bad in reads[n - 50 : n]) > 5]
        whole_s = max(gaps[1], max(poor, default=began) - began)
        print(f"| {title} | {started - began:.2f} | {gaps[0]:.2f} | {gaps[1]:.2f} | {whole_s:.2f} |")
    outcomes = Counter(f"{each.kind} {each.outcome}" for each in answers)
    given = [(each.key, each.ip) for each in answers if each.outcome == "created"]
    wrong = len(given) - len(set(given)) + outcomes["read absent"]
    print(f"\n{dict(outcomes)}\nAddresses given twice, and live VMs read as absent: {wrong}")
    return wrong


def play(options, janitor, addresses, runner):
    folder, outages = janitor.folder, []
    old = options.old or releases.build(releases.LAST, folder / "release")
    generate.write(folder / "estate", "larkspur", options.seed, options.scale, "quiet")
    estate = Estate(folder / "estate", options.replicas)
    hosts = len(estate.hosts)
    cluster = layout.init(folder / "store", addresses, gateways=sizing.gateways_per_replica(hosts, options.replicas))
    per_process = options.agents_per_process or sizing.agents_per_process(hosts, estate.live_bytes(), options.replicas)
    files = SiteFiles.create(janitor.scratch, folder)
    plan = stage.write_site(estate, files, cluster, stage.old_controller(estate, cluster.authority), per_process)
    site, store = Site(janitor, files, plan), Store(janitor, cluster, options.replicas, options.logs or folder)
    print(f"Seed {options.seed}: {hosts} agents in {len(plan.processes)} processes, and {options.replicas} replicas.")
    store.start(old)
    runner.run(site.start())
    until(lambda: not site.unconnected(), PATIENCE_S)
    hosts = site.connected()
    print(f"{hosts} of them answer.")
    until(lambda: store.has("connected", hosts), PATIENCE_S)
    store.command("rebuild", "--backup", folder / "estate/backup", "--roster", folder / "estate/live/hosts.csv")
    subnets, vms = wanted(store, folder / "export")
    loads, ending = [("provision", options.provisions, subnets), ("read", options.reads, vms)], folder / "ending"
    with ProcessPoolExecutor(len(loads), multiprocessing.get_context("spawn")) as pool:
        senders = [pool.submit(sender, cluster.client_config("provision"), *load, ending) for load in loads]
        try:
            for title, how in ("The upgrade", signal.SIGTERM), ("A power cut", signal.SIGKILL):
                time.sleep(options.seconds)
                began = time.monotonic()
                store.stop(how)
                started = time.monotonic()
                store.start()
                until(lambda: store.has("covered", hosts), PATIENCE_S)
                time.sleep(5)
                outages.append((title, began, started, time.monotonic()))
        finally:
            ending.touch()
    site.stop()
    return report(outages, [answer for each in senders for answer in each.result()])


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--old", type=Path, help="the last release's built `src` folder, if not from git's history")
    parser.add_argument("--scale", type=float, default=1, help="times Larkspur's 4,200 hosts")
    parser.add_argument("--seed", type=int, default=random.randrange(10**6))
    parser.add_argument("--replicas", type=int, default=3)
    parser.add_argument("--agents-per-process", type=int)
    parser.add_argument("--provisions", type=float, default=20, help="a second")
    parser.add_argument("--reads", type=float, default=500, help="a second")
    parser.add_argument("--seconds", type=float, default=20, help="of load before each outage")
    parser.add_argument("--logs", type=Path, help="a folder for the replicas' logs")
    options = parser.parse_args()
    structlog.configure(logger_factory=structlog.ReturnLoggerFactory())
    with free_addresses(options.replicas) as addresses, Janitor() as janitor, asyncio.Runner() as runner:
        return play(options, janitor, addresses, runner)


if __name__ == "__main__":
    sys.exit(bool(main()))
