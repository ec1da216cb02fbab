"""Ways to load a dump into a scratch server, in turns. See journal/restoring-side-by-side.md.

.venv/bin/python experiments/restoring/compare.py DUMP.gz CONNECTIONS ROUNDS [WAY...]
"""

import gzip
import resource
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from itertools import chain, groupby, islice
from pathlib import Path
from unittest.mock import patch

from rollcall.backup.openstack.restore import parts
from rollcall.backup.openstack.verify.scratch import scratch_server

DUMP, CONNECTIONS, ROUNDS = Path(sys.argv[1]), int(sys.argv[2]), int(sys.argv[3])


def piped(server):
    with gzip.open(DUMP, "rt") as text:
        server.execute(iter(partial(text.read, 1 << 20), ""), "the dump")


def largest_first(portions):
    return sorted(portions, key=lambda each: -min(each.size, parts.PORTION_BYTES))


def taking_turns(portions):
    tables = [list(own) for _, own in groupby(portions, lambda each: (each.database, each.table))]
    placed = ((place / len(own), portion) for own in tables for place, portion in enumerate(own))
    return [portion for _, portion in sorted(placed, key=lambda each: each[0])]


def side_by_side(server, size, before="", order=largest_first):
    def load(portion):
        script = cut.script(portion)
        *opening, _ = islice(script, len(portion.session) + 2)
        server.execute(chain(opening, [before], script), portion.table)

    with tempfile.TemporaryFile() as spool, patch.object(parts, "PORTION_BYTES", size):
        cut = parts.Parts(spool)
        cut.add(DUMP)
        server.execute(chain(cut.databases.values(), *cut.definitions.values()), "the definitions")
        with ThreadPoolExecutor(CONNECTIONS) as pool:
            list(pool.map(load, order(cut.portions)))


WAYS = {
    "piped": piped,
    "tables": partial(side_by_side, size=1 << 60),
    # MariaDB sorts what one transaction puts into an empty table, and builds each index from the bottom.
    "tables-in-bulk": partial(side_by_side, size=1 << 60, before="BEGIN;"),
    "portions-in-order": partial(side_by_side, size=16 << 20, before="SET unique_checks = 1;"),
    "taking-turns": partial(side_by_side, size=16 << 20, before="SET unique_checks = 1;", order=taking_turns),
    "chosen": lambda server: server.restore(DUMP),
}


def cpu_s():
    return sum(sum(resource.getrusage(who)[:2]) for who in (resource.RUSAGE_SELF, resource.RUSAGE_CHILDREN))


for name in (sys.argv[4:] or list(WAYS)) * ROUNDS:
    before = cpu_s()
    with scratch_server() as scratch:
        began = time.monotonic()
        WAYS[name](scratch)
        wall_s = time.monotonic() - began
    print(f"{name}: {wall_s:.1f} s, {cpu_s() - before:.1f} s of CPU", flush=True)
