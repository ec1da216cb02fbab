"""How long a fleet that starts together takes to learn its ports' bindings from one agent's relay.

    tests/real/lab/enter.sh .venv/bin/python -m benchmarks.relay HOSTS

Each host has 75 ports and asks once a second, over TCP. The hosts are threads of eight other processes.
"""

import sys
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from multiprocessing import get_context

import psutil

from benchmarks.sources import LOCAL_PORTS, address, cpu_s, fill_southbound
from rollcall.agent.machines.network.relay import Relay, Relayed
from rollcall.agent.machines.settings import Database
from tests.machines.samples import Guest
from tests.real.lab.nodes import Node

RELAY = Database(database="tcp:127.0.0.1:6648")
LATER_SCANS = 10


def host(number):
    """When it was first sure, and in how many of its later scans it was not."""
    wanted = {Guest(n).port: [address(n)] for n in range(number * LOCAL_PORTS, (number + 1) * LOCAL_PORTS)}
    reader, sure_at, later = Relayed(RELAY), 0, []
    while len(later) <= LATER_SCANS:
        bindings = reader.bindings(set(wanted), 0)
        if not reader.trouble:
            assert {port: each.addresses for port, each in bindings.items()} == wanted
            sure_at = sure_at or time.monotonic()
        later += [bool(reader.trouble)] * bool(sure_at)
        time.sleep(1)
    return sure_at, sum(later)


def hosts(numbers):
    with ThreadPoolExecutor(len(numbers)) as pool:
        return list(pool.map(host, numbers))


def main(count):
    server, where = fill_southbound(Node("controller", 1), count * LOCAL_PORTS)
    started, before, relay = time.monotonic(), cpu_s(server), Relay(RELAY, Database(**where))
    relay.keep_running()
    own = psutil.Process(relay._process.pid)
    with ProcessPoolExecutor(8, get_context("spawn")) as pool:
        results = [each for part in pool.map(hosts, [range(n, count, 8) for n in range(8)]) for each in part]
    print(f"All are sure after {max(at for at, _ in results) - started:.0f} s.")
    print(f"Later scans that were unsure: {sum(n for _, n in results):,} of {count * LATER_SCANS:,}.")
    print(f"CPU: the server {cpu_s(server) - before:.0f} s, the relay {sum(own.cpu_times()[:2]):.0f} s.")
    print(f"The relay's memory: {own.memory_info().rss >> 20:,} MiB.")


if __name__ == "__main__":
    main(int(sys.argv[1]))
