"""What joining made-up ids costs the store's thread: `python -m benchmarks.made_up_ids ESTATE [--backup-last]`.

Give it an estate of the `libvirt` preset.
"""

import argparse
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from benchmarks.ledger import encoded
from rollcall.model import requests
from rollcall.model.protocol import agent
from rollcall.model.signed import Generation, sign
from rollcall.replica.facts import entries
from rollcall.replica.facts.rows.reported import JUDGED
from rollcall.replica.queries import census, diff, queue
from rollcall.replica.queries.scopes import Scopes
from tests.ledger.desk import KEY, Desk, scope_counts


@contextmanager
def timed(what: str) -> Iterator[None]:
    began = time.process_time()
    yield
    print(f"{what}: {time.process_time() - began:.2f} s of CPU", flush=True)


def load(desk: Desk, name: str, parts: list[bytes]) -> None:
    generation = sign(Generation(1, desk.world.state.store, 0), KEY)
    with timed(f"backup {name}"):
        order = requests.Rebuild(generation=generation, backup=name, parts=len(parts), replace=True)
        desk.commit(entries.Begin(name, "", order))
        for number, part in enumerate(parts):
            desk.commit(entries.BackupPart(name, number, part))
    steps = []
    while desk.world.state.operator.chores:
        began = time.process_time()
        desk.carry_on()
        steps.append(time.process_time() - began)
    if steps:
        print(f"renaming: {sum(steps):.2f} s of CPU in {len(steps)} slices, the longest {max(steps):.2f}")


def main() -> None:
    parser = argparse.ArgumentParser()
    parser.add_argument("estate", type=Path)
    parser.add_argument("--backup-last", action="store_true", help="it comes after every report")
    options = parser.parse_args()
    (reports, parts), desk = encoded(options.estate), Desk()
    if not options.backup_last:
        load(desk, "first", parts)
    with timed("reports"):
        for host, report in sorted(reports.items()):
            desk.connect(host)
            message = agent.Report(desk.source(host).session, 1, b"", b"1", added=report, made_up=host[:2] == "hv")
            desk.say(host, message)
    if options.backup_last:
        load(desk, "last", parts)
    with timed("judging"):
        desk.settle()
        desk.world.judge()
    with timed("scopes"):
        print(Counter(view.state for view in Scopes(desk.world).all()))
    with timed("status"):
        scope_counts(desk.world)
    with timed("census"):
        for table in JUDGED:
            print(table, Counter(census.LABELS[label][0] for label in census.take(desk.world, table).label.tolist()))
    with timed("queue"):
        print(Counter(item.cause for item in queue.queue(desk.world)))
    with timed("diff"):
        print(diff.diff(desk.world, "", 0).totals)
    load(desk, "replaced", parts)


if __name__ == "__main__":
    main()
