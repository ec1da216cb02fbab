"""What hosts cost the rules thread, in all and in its longest step: `python -m benchmarks.rules_thread`.

A fleet shaped like Larkspur connects, reports and answers through twenty gateways, and then meets each event that
concerns every host or subnet. Reports bring only their summaries, so no row is indexed. Times are the thread's CPU.
"""

import argparse
import gc
import time
import uuid
from collections import Counter
from collections.abc import Callable
from functools import partial
from random import Random
from typing import Any
from unittest.mock import patch

import msgspec

from rollcall.model import blocks, requests, views
from rollcall.model.protocol import agent, gateway, log
from rollcall.model.rows import HostRow, SubnetRow
from rollcall.model.signed import Generation, sign
from rollcall.model.tables import Row
from rollcall.replica.control.node import Node
from rollcall.replica.decide.operator import chores
from rollcall.replica.decide.planner import is_settled
from rollcall.replica.decide.rulings import together
from rollcall.replica.facts import entries
from rollcall.replica.facts.rows.summary import Summary
from rollcall.replica.ledger import prefetch, reports
from rollcall.replica.queries import status
from rollcall.replica.queries.scopes import Scopes
from rollcall.replica.rules.world import World
from rollcall.replica.store.steps import lasting
from tests.ledger.desk import KEY

GATEWAYS, BATCH, HYPERVISORS, PART_ROWS = 20, 50, 40, 4096
STORM = ("grant", "report", "backup", "answer")
REPLICA = views.ReplicaView(replica=0, role="follower", term=1, leader=1, serving=True)
encode, decode = msgspec.msgpack.encode, msgspec.msgpack.Decoder(Summary).decode


def packed(rows: list[Row]) -> msgspec.Raw:
    return msgspec.Raw(encode(rows))


def fleet(racks: int, overlays: int) -> tuple[dict[str, Summary], list[Row]]:
    """Each rack has four subnets of its own. There are no rows, so `replay` has what those cost."""
    random, found = Random(7), dict[str, Summary]()

    def subnet(rack: str, registrar: str) -> Row:
        return SubnetRow(
            *(str(uuid.UUID(int=random.getrandbits(128))) for _ in "sn"), "10.0.0.0/16", rack, registrar, ""
        )

    wide = [subnet("", f"sw-{number}") for number in range(racks // 8)]
    subnets = [subnet("", "") for _ in range(overlays)]
    for number in range(racks):
        rack, switch, storage = f"r{number}", f"sw-{number}", f"st-{number}"
        own, hosts = [subnet(rack, by) for by in (switch, switch, "", "")], range(HYPERVISORS)
        names, served = [f"hv-{number * HYPERVISORS + n}" for n in hosts], own + wide[number : number + 1]
        links = [(switch, peer, "") for peer in (*names, storage)]
        clients = names + [f"hv-{random.randrange(racks * HYPERVISORS)}" for _ in range(70)]
        found[switch] = Summary([(switch, "switch", rack, "", "", "")], packed(served), links)
        found[storage] = Summary([(storage, "storage", rack, "", "", "")], clients=clients)
        for name in names:
            found[name] = Summary(
                [(name, "hypervisor", rack, "128", "400000", "")], packed(own[2:]), (), (), 30, 100, 300_000
            )
        subnets += served
    return found, subnets


class Bench:
    def __init__(self) -> None:
        self.node, self.phase = Node(0, Random(1)), ""
        self.spent, self.longest, self._sequences = Counter[str](), Counter[str](), Counter[int]()
        self.node.on_log(log.LogStatus(0, "follower", 1, 1, True, ""))

    def step(self, work: Callable[[], Any], phase: str = "") -> Any:
        began, phase = time.thread_time(), phase or self.phase
        with lasting():
            result = work()
        self.spent[phase] += (seconds := time.thread_time() - began)
        self.longest[phase] = max(self.longest[phase], seconds)
        return result

    def _advance(self) -> bool:
        node = self.node
        node.advance(0, 0)
        encode(node.to_gateways)
        node.to_gateways, node.to_log = [], []
        return node.world.cover.behind

    def append(self, kind: str, data: bytes) -> None:
        self.step(partial(self.node.on_log, log.Committed([log.Entry(self.node.world.state.index + 1, 1, kind, data)])))
        while self.step(self._advance):
            pass

    def commit(self, entry: entries.Entry) -> None:
        self.append("data", entries.encode(entry, 0))
        while (world := self.node.world).state.operator.pending or world.state.operator.chores:
            ruling = self.step(lambda: chores.urgent(self.node.world) or chores.next_slice(self.node.world))
            self.append("data", entries.encode(together(world, [ruling]), 0))

    def send(self, number: int, items: list[gateway.Item]) -> None:
        self._sequences[number] += 1
        self.commit(gateway.Batch(f"g{number}", self._sequences[number], items))

    def poll(self, phase: str) -> None:
        self.step(partial(status.status, self.node.world, REPLICA, False, {}), phase)

    def call(self, shares: list[list[str]]) -> None:
        self.commit(entries.CallRound(None))
        for number, hosts in enumerate(shares):
            self.send(number, [gateway.Answered(self.node.world.state.fleet.round, list(range(1, len(hosts) + 1)))])


def storm(bench: Bench, shares: list[list[str]], summaries: dict[str, Summary], subnets: list[Row]) -> None:
    world, bench.phase = bench.node.world, "connect"
    bench.append("cold", b"1")
    for number, hosts in enumerate(shares):
        bench.node.on_gateway(number, gateway.Attach(f"g{number}", 0))
        bench.commit(gateway.Renew(f"g{number}", 1, agent.Position(), logged=True))
        hellos = [gateway.Opened(n, agent.Hello(host, host, 1, 0, 0), "") for n, host in enumerate(hosts, 1)]
        for first in range(0, len(hellos), 10 * BATCH):
            bench.send(number, hellos[first : first + 10 * BATCH])
    bench.phase, signed = "grant", sign(Generation(1, world.state.store, 0), KEY)
    bench.commit(entries.Begin("order", "", requests.Rebuild(generation=signed)))
    bench.phase, rows = "backup", [HostRow(*summary.hosts[0]) for summary in summaries.values()]
    for first in range(0, max(len(rows), len(subnets)), PART_ROWS):
        part = slice(first, first + PART_ROWS)
        bench.step(partial(world.topology.take_backup, rows[part], [], subnets[part]))
        bench.commit(entries.Migrated())
    bench.phase = "report"
    for first in range(0, len(shares[0]), BATCH):
        for number, hosts in enumerate(shares):
            items = []
            for connection, host in enumerate(hosts[first : first + BATCH], first + 1):
                session, added = world.topology.agent(host).session, [encode(summaries[host])]
                items.append(gateway.Said(connection, agent.Report(session, 1, b"", b"1", added=added, obeys=True)))
            bench.send(number, items)
        bench.poll("status in the storm")
    bench.phase = "answer"
    bench.call(shares)
    assert is_settled(world)
    bench.commit(entries.Warm(1))


def afterwards(bench: Bench, shares: list[list[str]]) -> None:
    world = bench.node.world
    bench.poll("status")
    if status.hosts_are_quick(world):  # Or else a child lists them.
        slices, found = bench.step(partial(status.hosts_in_slices, world), "hosts"), []
        while (some := bench.step(partial(next, slices, None), "hosts")) is not None:
            found += some
        bench.step(lambda: encode(status.in_order(found)), "hosts")
    states = Scopes(world).states()
    while bench.step(partial(next, states, None), "counting scopes"):
        pass
    bench.phase = "another roll call"
    bench.call(shares)
    for bench.phase, what in ("roster", requests.Roster()), ("seal", requests.Seal()), ("release", requests.Release()):
        bench.commit(entries.Decide("", requests.Decision(id=bench.phase, what=what)))
    loaded = World(world.state)
    while bench.step(loaded.cover.prepare, "first question after a restart"):
        pass
    bench.phase = "a gateway's expiry"
    bench.commit(gateway.Renew("g0", 2, agent.Position(1, b"another history"), logged=True))
    bench.phase, signed = "a new generation", sign(Generation(2, world.state.store, 0), KEY)
    bench.commit(entries.Decide("", requests.Decision(id="epoch", what=requests.Epoch(generation=signed))))
    bench.phase = "cold start"
    bench.append("cold", b"2")


def _take(world: World, saved: reports.SavedReport) -> None:
    world.topology.take(world.state.fleet.sources[saved.origin.source], decode(saved.report.added[0]))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--racks", type=int, default=1000, help="Larkspur has 100")
    parser.add_argument("--dark", type=int, default=1, help="racks")
    parser.add_argument("--overlays", type=int, default=0, help="more subnets, with no reach and no registrar")
    options = parser.parse_args()
    summaries, subnets = fleet(options.racks, options.overlays)
    hosts = list(summaries)[: (options.racks - options.dark) * (HYPERVISORS + 2)]
    Random(1).shuffle(hosts)
    shares, bench = [hosts[number::GATEWAYS] for number in range(GATEWAYS)], Bench()
    gc.freeze()
    gc.set_threshold(2_000, 5, 10_000)
    with (
        patch.object(reports, "change_rows", _take),
        patch.object(prefetch, "expect", lambda *_: None),
        patch.object(blocks, "stated_size", len),  # A summary stands in for each block.
    ):
        storm(bench, shares, summaries, subnets)
        afterwards(bench, shares)
    print(f"{'':32}{'ms':>8}{'µs a host':>12}{'longest step, ms':>18}")
    for phase, seconds in bench.spent.items():
        print(f"{phase:32}{seconds * 1e3:8.0f}{seconds / len(hosts) * 1e6:12.1f}{bench.longest[phase] * 1e3:18.0f}")
    print(f"{', '.join(STORM)}: {sum(bench.spent[phase] for phase in STORM) / len(hosts) * 1e6:.0f} µs a host")


if __name__ == "__main__":
    main()
