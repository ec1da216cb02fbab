"""How much is open and known once the hosts that answer have reported: `python -m benchmarks.availability ESTATE`."""

import argparse
import json
from collections import Counter
from contextlib import ExitStack
from pathlib import Path

import numpy as np

from benchmarks.ledger import encoded
from rollcall.backup import read_rows
from rollcall.model import blocks, requests
from rollcall.model.protocol import agent
from rollcall.model.signed import Generation, sign
from rollcall.replica.facts import entries
from rollcall.replica.facts.rows.reported import JUDGED
from rollcall.replica.queries import census, queue
from rollcall.replica.queries.scopes import Scopes
from tests.ledger.desk import KEY, Desk
from tests.sim.mutations import RULES, without


def dark_hosts(estate: Path) -> set[str]:
    """Those in the racks that are cut from the start."""
    events = map(json.loads, (estate / "events.jsonl").read_text().splitlines())
    racks = {event.get("rack") for event in events if event.get("fault") == "cut" and not event["at"]}
    return {row[0] for row in read_rows(estate / "live" / "hosts.csv", "hosts") if row[2] in racks}


def main() -> None:
    parser = argparse.ArgumentParser()
    parser.add_argument("estate", type=Path)
    parser.add_argument("--no-dark-rack", action="store_true")
    parser.add_argument("--no-cables", action="store_true")
    parser.add_argument("--scrap", metavar="HOST", help="it is silent, and no cable leads to it")
    parser.add_argument("--confirm", action="store_true", help="confirm the roster, with no file")
    parser.add_argument("--without", nargs="+", default=(), choices=RULES, metavar="RULE", help="take these rules out")
    options = parser.parse_args()
    with ExitStack() as patches:
        for rule in options.without:
            patches.enter_context(without(rule))
        measure(options)


def measure(options: argparse.Namespace) -> None:
    reports, parts = encoded(options.estate)
    desk = Desk(order=False)
    generation = sign(Generation(1, desk.world.state.store, 0), KEY)
    desk.commit(entries.Begin("order", "", requests.Rebuild(generation=generation, backup="b", parts=len(parts))))
    for number, part in enumerate(parts):
        desk.commit(entries.BackupPart("b", number, part))
    silent = {options.scrap, *(() if options.no_dark_rack else dark_hosts(options.estate))}
    for host in sorted(reports.keys() - silent):
        report = reports[host]
        if (options.no_cables or options.scrap) and any("links" in blocks.unpack(block).tables for block in report):
            tables = blocks.decode(report)
            tables["links"] = [row for row in tables["links"] if not options.no_cables and row[1] != options.scrap]
            report = blocks.encode(tables)
        desk.connect(host)
        desk.say(host, agent.Report(desk.source(host).session, 1, b"", b"1", added=report))
    if options.confirm:
        desk.decide(requests.Roster())
    desk.settle()
    desk.world.judge()
    scopes = Counter(f"{view.scope.partition(':')[0]} {view.state}" for view in Scopes(desk.world).all())
    labels = {table: census.take(desk.world, table).label for table in JUDGED}
    print("scopes", dict(sorted(scopes.items())))
    print("unknown", {table: int(np.count_nonzero(found > census.RESERVED)) for table, found in labels.items()})
    print("queue", dict(Counter(item.cause for item in queue.queue(desk.world))))


if __name__ == "__main__":
    main()
