"""What traces and flights cost: `python -m benchmarks.flights ESTATE`."""

import argparse
from pathlib import Path
from random import Random

from benchmarks.ledger import encoded, timed
from rollcall.model import blocks
from rollcall.model.protocol import agent
from rollcall.replica.queries import census
from rollcall.replica.rules.moves import traced
from tests.ledger.desk import Desk

MOVES = 2000


def measure(desk: Desk) -> None:
    world = desk.world
    world.judge()
    for name in ("first search for traces", "later search"):
        world.state.fleet.changed_index -= 1
        timed(f"  {name}", lambda: traced.find(world))
    absent, found = len(census.take(world, "vms", census.ABSENT).label), traced.find(world)
    print(
        f"  {absent:,} VMs are absent. Traces hold {len(found.vms):,}, with addresses in {len(found.subnets)} subnets."
    )


def migrate(desk: Desk, vms: list[tuple[str, ...]]) -> None:
    random, hosts = Random(1), sorted({row[1] for row in vms})
    for row in random.sample(vms, MOVES):
        target = random.choice([host for host in random.sample(hosts, 2) if host != row[1]])
        desk.report(row[1], removed={"vms": [row]}, why="migrated")
        desk.report(target, {"vms": [(row[0], target, *row[2:])]})
        desk.world.judge()


def main() -> None:
    parser = argparse.ArgumentParser()
    parser.add_argument("estate", type=Path)
    parser.add_argument("--dark", default="r07", help="The rack that reports last.")
    options = parser.parse_args()
    reports, parts = encoded(options.estate)
    desk, vms, dark = Desk(blocks.decode(parts)), [], {}
    for host, report in reports.items():
        tables = blocks.decode(report)
        vms += tables.get("vms", ())
        dark[host] = tables["hosts"][0][2] == options.dark
    for name, late in (("With one rack dark", False), ("With every rack", True)):
        print(name)
        for host in (host for host in reports if dark[host] == late):
            desk.connect(host)
            desk.say(host, agent.Report(desk.source(host).session, 1, b"", b"1", added=reports[host]))
        desk.settle()
        measure(desk)
    timed(f"{MOVES:,} migrations", lambda: migrate(desk, vms))
    desk.roll_call()
    measure(desk)


if __name__ == "__main__":
    main()
