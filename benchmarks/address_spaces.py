"""What address spaces cost, with one rack dark: `python -m benchmarks.address_spaces ESTATE`.

It builds one ledger three times: with the backup, with none, and with a backup whose subnets all have other ids.
"""

import argparse
import time
from collections.abc import Iterator
from pathlib import Path
from unittest.mock import patch

from benchmarks.ledger import encoded
from rollcall.model import blocks
from rollcall.model.protocol import agent
from rollcall.model.tables import Tables
from rollcall.replica.rules.addresses.spaces import Spaces
from rollcall.replica.rules.grants import proofs
from rollcall.replica.rules.world import World
from tests.ledger.desk import Desk

REPORTS_PER_READ = 500


def backups(parts: list[bytes]) -> Iterator[tuple[str, Tables]]:
    tables = blocks.decode(parts)
    yield "as it is", tables
    yield "only its hosts", {"hosts": tables["hosts"]}
    yield (
        "other subnet ids",
        tables | {t: [(f"old-{row[0]}", *row[1:]) for row in tables[t]] for t in ("subnets", "ips")},
    )


def open_subnets(world: World) -> int:
    reported = filter(None, map(world.topology.subnet, world.state.map.reported_subnets))
    return sum(isinstance(proofs.address_proof(world, subnet), str) for subnet in reported)


def measure(name: str, backup: Tables, reports: dict[str, list[bytes]]) -> None:
    desk, spent, refresh = Desk(backup), [], Spaces.refresh

    def timed(spaces: Spaces) -> None:
        began = time.perf_counter()
        refresh(spaces)
        spent.append(time.perf_counter() - began)

    with patch.object(Spaces, "refresh", timed):
        for number, host in enumerate(reports):
            desk.connect(host)
            desk.say(host, agent.Report(desk.source(host).session, 1, b"", b"1", added=reports[host]))
            if not number % REPORTS_PER_READ:
                desk.world.judge()
        desk.settle()
        desk.world.judge()
    with patch.object(Spaces, "neighbours", lambda *_: []):
        before = open_subnets(desk.world)
    print(f"Backup {name}: {open_subnets(desk.world)} reported subnets are open, and {before} without the rule.")
    print(f"  Keeping track took {sum(spent) * 1000:.0f} ms, and {max(spent) * 1000:.0f} ms at a time at most.")


def main() -> None:
    parser = argparse.ArgumentParser()
    parser.add_argument("estate", type=Path)
    parser.add_argument("--dark", default="r07", help="The rack that does not report.")
    options = parser.parse_args()
    reports, parts = encoded(options.estate)
    racks = {host: blocks.decode(report)["hosts"][0][2] for host, report in reports.items()}
    for name, backup in backups(parts):
        measure(name, backup, {host: report for host, report in reports.items() if racks[host] != options.dark})


if __name__ == "__main__":
    main()
