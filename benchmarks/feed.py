"""What the feed of changes costs: `python -m benchmarks.feed ESTATE`. One ledger, with no log or network."""

import argparse
import time
from pathlib import Path
from unittest.mock import patch

import msgspec

from benchmarks.dark_rack import live_rows, rebuilt
from rollcall.replica.rules import missing
from rollcall.replica.rules.world import World
from tests.ledger.billing import Billing
from tests.ledger.desk import vm


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("estate", type=Path)
    estate, steps, remember = parser.parse_args().estate, list[float](), missing.remember

    def timed(world: World) -> None:
        start = time.thread_time()
        remember(world)
        steps.append(1000 * (time.thread_time() - start))

    def show(what: str) -> None:
        notes = desk.world.missing
        print(f"{what}: {sum(steps):.0f} ms in {len(steps):,} entries, {max(steps):.1f} ms at most", end="; ")
        print(f"{len(notes.gaps):,} gaps and {len(notes.turns):,} turns, {len(msgspec.msgpack.encode(notes)):,} bytes")
        steps.clear()

    def read(what: str) -> None:
        start, count = time.thread_time(), len(reader.read(desk.world))
        print(f"{what}: {count:,} changes in {1000 * (time.thread_time() - start):,.1f} ms")

    with patch.object(missing, "remember", timed):
        desk, reader = rebuilt(estate, set()), Billing()
        show("the storm")
        read("the listing")
        for what in ("the next 30 s", "30 s more", "30 s more"):
            desk.run(30)
            show(what)
        read("deletions since the backup")
        read("nothing new")
        host = live_rows(estate, "vms")[0]["host"]
        desk.report(host, vm("new", host, ip="10.0.0.5"))
        read("one new VM")


if __name__ == "__main__":
    main()
