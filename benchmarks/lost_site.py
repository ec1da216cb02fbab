"""The queue with every third rack dark: `python -m benchmarks.lost_site ESTATE`. One ledger, with no log or network."""

import argparse
import time
from collections import Counter
from pathlib import Path
from unittest.mock import patch

from benchmarks.dark_rack import live_rows, rebuilt
from rollcall.model import requests
from rollcall.replica.queries import queue
from rollcall.replica.queries.queue import affected, sites


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("estate", type=Path)
    hosts = live_rows(estate := parser.parse_args().estate, "hosts")
    racks = sorted({row["rack"] for row in hosts})[::3]
    desk = rebuilt(estate, {row["host"] for row in hosts if row["rack"] in racks})

    def show(what: str) -> None:
        start, items = time.thread_time(), queue.page(desk.world, requests.QueueQuery(limit=1000)).items
        print(f"{what}: {dict(Counter(item.cause for item in items))} in {time.thread_time() - start:.2f} s")

    print(f"{len(hosts):,} hosts, {len(racks)} dark racks")
    for _ in range(3):
        nobody = lambda _, hosts: {host: set() for host in hosts}  # noqa: E731
        with patch.object(sites, "find", lambda *_: []), patch.object(affected, "by_hosts", nobody):
            show("by rack, with no customers")
        show("as it is")
    desk.decide(requests.Attest(racks=racks))
    show("attested")


if __name__ == "__main__":
    main()
