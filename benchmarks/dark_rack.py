"""What one dark rack costs, and what an operator's commands then free: `python -m benchmarks.dark_rack ESTATE`.

One ledger, with no log or network. The rack is the one that the estate's events cut off first. The estate says what
really runs there, so each step also counts how much of that the ledger has given up.
"""

import argparse
import json
import time
from collections import Counter
from csv import DictReader
from pathlib import Path

from benchmarks.ledger import encoded
from rollcall.model import requests
from rollcall.model.protocol import agent
from rollcall.model.signed import Generation, sign
from rollcall.replica.facts import entries
from rollcall.replica.queries import census, diff, leftovers
from rollcall.replica.rules.verdicts import verdicts
from tests.ledger.desk import KEY, Desk


def live_rows(estate: Path, table: str) -> list[dict[str, str]]:
    with (estate / "live" / f"{table}.csv").open(encoding="utf-8", newline="") as file:
        return list(DictReader(file))


def rebuilt(estate: Path, dark: set[str]) -> Desk:
    (reports, parts), desk = encoded(estate), Desk(order=False)
    generation = sign(Generation(1, desk.world.state.store, 0), KEY)
    desk.commit(entries.Begin("order", "", requests.Rebuild(generation=generation, backup="b", parts=len(parts))))
    for number, part in enumerate(parts):
        desk.commit(entries.BackupPart("b", number, part))
    for host in sorted(reports.keys() - dark):
        desk.connect(host)
        desk.say(host, agent.Report(desk.source(host).session, 1, b"", b"1", added=reports[host]))
    desk.world.judge()
    desk.settle()
    return desk


def show(step: str, desk: Desk, real: set[tuple[str, str]]) -> None:
    world, start = desk.world, time.perf_counter()
    desk.roll_call()
    called = time.perf_counter()
    world.judge()
    totals, diffed = diff.diff(world, "", 0).totals, time.perf_counter()
    addresses = census.take(world, "ips", census.RESERVED)
    bindings = [binding.row[:2] for binding in leftovers.bindings(world, addresses)]
    states = Counter(verdicts.judge(world, "ips", key).state for key in real)
    print(f"{step} (roll call {called - start:.3f} s, diff {diffed - called:.3f} s)")
    print(f"  VMs {totals['vm']}\n  addresses {totals['ip']}")
    print(f"  to release {leftovers.releasable(world, addresses)}, to unbind {len(bindings)}", end="")
    print(f", of which real {len(real.intersection(bindings))}; the rack's real addresses read {dict(states)}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("estate", type=Path)
    estate = parser.parse_args().estate
    events = map(json.loads, (estate / "events.jsonl").read_text("utf-8").splitlines())
    rack = next(event["rack"] for event in events if event.get("fault") == "cut" and "rack" in event)
    dark = {row["host"] for row in live_rows(estate, "hosts") if row["rack"] == rack}
    real = {(row["subnet"], row["ip"]) for row in live_rows(estate, "ips") if row["host"] in dark and row["port"]}
    desk = rebuilt(estate, dark)
    show(f"{rack} is dark", desk, real)
    for decision in (requests.Attest(racks=[rack]), requests.Release(), requests.Retire(racks=[rack])):
        desk.decide(decision)
        show(f"after {type(decision).__name__.lower()}", desk, real)
    desk.cut(host := next(row["host"] for row in live_rows(estate, "vms") if row["host"] not in dark))
    show(f"after {host} stops", desk, real)


if __name__ == "__main__":
    main()
