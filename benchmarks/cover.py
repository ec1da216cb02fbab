"""What cover costs in a large fleet, with no rows but hosts, cables and subnets: `python -m benchmarks.cover`."""

import argparse
import gc
from functools import partial

from benchmarks.ledger import timed
from rollcall.model import requests
from rollcall.replica.queries import queue
from rollcall.replica.queries.scopes import Scopes
from tests.ledger.desk import Desk, host_row, rows, scope_counts

RACK_SIZE = 41  # And a switch.
FLAPS = 1000


def fleet(racks: int, subnets: int, dark: int, cabled: bool) -> Desk:
    """Half the subnets reach one rack, and half reach all."""
    hosts = {f"r{r}": [f"sw-{r}", *(f"hv-{r}-{n}" for n in range(RACK_SIZE))] for r in range(racks)}
    reaches = (f"r{n // 2 % racks}" if n % 2 else "" for n in range(subnets))
    stated = [{"subnet": f"s{n}", "cidr": "10.0.0.0/24", "racks": reach} for n, reach in enumerate(reaches)]
    desk = Desk(rows(hosts=[host_row(host, rack) for rack, names in hosts.items() for host in names]), roster=False)
    for rack, (switch, *others) in list(hosts.items())[: racks - dark]:
        links = [{"host": switch, "peer": host} for host in others if cabled]
        desk.join(switch, rows(links=links, subnets=stated if rack == "r0" else []), rack=rack)
        for host in others:
            desk.join(host, rack=rack)
    if not cabled:
        desk.decide(requests.Roster())
    desk.settle()
    desk.world.judge()
    return desk


def flap(desk: Desk, racks: int) -> None:
    """A host falls silent, and an address in its rack is asked about."""
    for n in range(FLAPS):
        desk.cut(f"hv-{n % racks}-{n // racks}")
        desk.world.cover.reach(desk.world.topology.subnet(f"s{2 * (n % racks) + 1}"))


def main() -> None:
    parser = argparse.ArgumentParser()
    parser.add_argument("--racks", type=int, default=1000)
    parser.add_argument("--subnets", type=int, default=50_000)
    parser.add_argument("--dark", type=int, default=500, help="racks")
    parser.add_argument("--no-cables", action="store_true", help="confirm a roster with no file in their place")
    options = parser.parse_args()
    gc.set_threshold(2_000, 5, 10_000)
    desk = fleet(options.racks, options.subnets, options.dark, not options.no_cables)
    desk.restart()
    timed("first question after a restart", desk.world.cover.prepare)
    timed("all scopes", partial(scope_counts, desk.world))
    timed("the cloud's scope", partial(Scopes(desk.world).get, "cloud"))
    timed("queue", partial(queue.queue, desk.world))
    timed(f"{FLAPS:,} flaps", partial(flap, desk, options.racks - options.dark))


if __name__ == "__main__":
    main()
