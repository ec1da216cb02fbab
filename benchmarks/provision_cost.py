"""What a provision costs the stores: `python -m benchmarks.provision_cost`.

A leader and a follower run in this process. All that was proposed in one turn commits in the next, and agents answer
at once. So it counts entries, commits in a row, and the stores' processor time, none of which needs an idle machine.
"""

import argparse
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager
from random import Random
from statistics import median

from rollcall.model import blocks
from rollcall.model.protocol import agent, gateway, log
from rollcall.model.requests import Provision
from rollcall.model.tables import Tables
from rollcall.replica.control.node import Node
from rollcall.replica.facts import entries
from tests.ledger.desk import Desk, host_row, new_id, rows, vm

RACKS, HOSTS_PER_RACK, TURN_S = 10, 20, 0.003
# How many requests are under way, over how many subnets, and how many other VMs are reported in each turn.
LOADS = {"one at a time": (1, 10, 0), "uneven": (48, 10, 0), "one subnet": (48, 1, 0), "and a storm": (48, 1, 50)}


def fleet() -> Desk:
    """Each subnet has 1,022 addresses, so the requests all but fill a single one."""
    racks = {f"{kind}{n}": f"r{n}" for n in range(RACKS) for kind in ("sw", *(f"h{h}-" for h in range(HOSTS_PER_RACK)))}
    hosts = {host: host_row(host, rack) | {"vcpus": "9999", "ram_mb": "9999999"} for host, rack in racks.items()}
    desk = Desk(rows(hosts=hosts.values()))
    for host, rack in racks.items():
        served = {"subnet": rack, "network": rack, "cidr": "10.0.0.0/22", "racks": rack, "registrar": host}
        theirs = {"subnet": "theirs", "network": "theirs", "cidr": "10.0.0.0/8"}
        desk.connect(host)
        desk.report(host, rows(hosts=[hosts[host]], subnets=[served, theirs] if host.startswith("sw") else []))
    desk.settle()
    return desk


class Cluster:
    def __init__(self, random: Random) -> None:
        desk, self._random = fleet(), random
        self.nodes, self.cpu_s, self._connections = [Node(0, random), Node(1, random)], [0.0, 0.0], desk.connections
        self.proposed, self.turns, self._others = list[bytes](), 0, 0
        self._asked_leave: set[str] = set()
        for node in self.nodes:
            node.on_log(log.Committed(desk.log))
        self.nodes[0].on_log(log.LogStatus(0, "leader", 1, 0, True, ""))
        self.state = self.nodes[0].world.state

    @contextmanager
    def timing(self, replica: int) -> Iterator[Node]:
        began = time.process_time()
        yield self.nodes[replica]
        self.cpu_s[replica] += time.process_time() - began

    def turn(self, storm: int) -> None:
        self.turns += 1
        committed = [
            log.Entry(index, 1, "data", data) for index, data in enumerate(self.proposed, self.state.index + 1)
        ]
        for replica in range(2):
            with self.timing(replica) as node:
                node.to_log = []
                node.on_log(log.Committed(committed))
                node.advance(self.turns * TURN_S, 0)
        stormy = self._random.sample([host for host in self._connections if host[0] == "h"], storm)
        items = [item for host in self._connections for item in self._agent(host, host in stormy)]
        batch = gateway.Batch("g", self.state.fleet.gateways["g"].sequence + 1, items)
        self.proposed = [entries.encode(batch, 0)] * bool(items)  # It overtakes what the leader has decided.
        self.proposed += (each.data for each in self.nodes[0].to_log if isinstance(each, log.Propose))

    def _agent(self, host: str, has_news: bool) -> Iterator[gateway.Item]:
        fleet, number = self.state.fleet, self._connections[host]
        source = fleet.sources[fleet.gateways["g"].connections[number].source]
        if (called := max(source.called, fleet.round)) > source.round:
            yield gateway.Answered(called, [number])
        done = [task.order for task in source.tasks if task.intent != "awaited"]
        intent = next((task.order.id for task in source.tasks if task.intent == "awaited"), "")
        if intent in self._asked_leave or not (done or intent or has_news):
            return
        self._asked_leave.add(intent or "none")
        added: list[Tables] = [order.rows for order in done]
        if has_news:
            n = self._others = self._others + 1
            added.append(vm(f"other{n}", host, ip=f"10.{n >> 16}.{n >> 8 & 255}.{n & 255}", subnet="theirs"))
        packed, outcomes = [b for each in added for b in blocks.encode(each)], [agent.Outcome(o.id, True) for o in done]
        numbers = source.session, source.sequence + 1, source.digest, self._random.randbytes(8)
        yield gateway.Said(number, agent.Report(*numbers, added=packed, outcomes=outcomes, intent=intent))


def measure(random: Random, requests: int, at_once: int, subnets: int, storm: int) -> str:
    cluster, waiting, took = Cluster(random), dict[str, int](), list[int]()
    first, created = cluster.state.index, cluster.state.requests.created
    given = Counter[tuple[str, str]]()
    subnet_of: dict[str, str] = {}
    while len(took) < requests:
        while len(waiting) < at_once and (number := len(waiting) + len(took)) < requests:
            (n,) = random.choices(range(subnets), [1 / (1 + n) ** 2 for n in range(subnets)])
            id = f"{cluster.state.history.era}-{number}"
            request = Provision(request=id, vm=new_id(str(number)), vcpus=1, ram_mb=1, subnet=f"r{n}")
            with cluster.timing(0) as node:
                cluster.proposed.append(entries.encode(node.ask(request, ""), 0))
            waiting[request.vm], subnet_of[request.vm] = cluster.turns, request.subnet
        cluster.turn(storm)
        for name in [name for name in waiting if name in created]:
            took.append(cluster.turns - waiting.pop(name))
            given[subnet_of[name], created[name].ip] += 1
        if cluster.state.requests.refused or len(given) < len(took):
            raise SystemExit(f"An address was given twice, or a request was refused: {cluster.state.requests.refused}")
    leader, follower = (round(1e6 * each / requests) for each in cluster.cpu_s)
    logged = (cluster.state.index - first) / requests
    return f"leader {leader} µs, follower {follower} µs, {logged:.2f} entries, {median(took):.0f} commits ({max(took)})"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--requests", type=int, default=1000, help="under each load")
    options = parser.parse_args()
    for name, load in LOADS.items():
        print(f"{name}: {measure(Random(options.seed), options.requests, *load)}", flush=True)


if __name__ == "__main__":
    main()
