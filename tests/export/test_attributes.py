"""An export works out one example of each shape of row. Every row must still say what a read of it says."""

import csv
import io
import tarfile
from random import Random

import pytest
import zstandard

from rollcall.model.requests import Ref
from rollcall.replica.queries import readings
from rollcall.replica.store import archive
from tests.ledger.desk import Desk, host_row, rows
from tests.ledger.test_addresses import WIDE

NAMES = ("device", "state", "held", "colour")
VALUES = ("", "", "a", 'b,"c"', "d\ne", "ü")


def tables(random, *, reported):
    def more(*unseen):
        own = {name: random.choice(VALUES) for name in random.choice(((), NAMES))}
        return own | {"host": "a", "unseen": random.choice(unseen) * reported}

    numbers = random.sample(range(2, 250), 200)
    return rows(
        vms=[{"vm": f"v{n}", "name": random.choice(VALUES)} | more("", "name", "project") for n in numbers],
        ips=[
            {"subnet": "s", "ip": f"10.0.0.{n}", "port": f"new{n}" if reported else random.choice(("", f"old{n}"))}
            | more("", "port")
            for n in numbers
        ],
    )


@pytest.mark.parametrize("seed", range(3))
def test_each_row_has_the_fields_of_its_reading(seed):
    random = Random(seed)
    desk = Desk(rows(hosts=[host_row("a")], subnets=[WIDE]) | tables(random, reported=False))
    desk.join("a", tables(random, reported=True))
    desk.settle()
    archive.write(desk.world, file := io.BytesIO())
    with tarfile.open(fileobj=io.BytesIO(zstandard.ZstdDecompressor().stream_reader(file.getvalue()).read())) as tar:
        for kind in ("vm", "ip"):
            exported = list(csv.DictReader(io.TextIOWrapper(tar.extractfile(f"{kind}s.csv"), "utf-8", newline="")))
            assert len(exported) > 200
            for row in exported:
                read = readings.read(desk.world, Ref(kind=kind, id=row[kind], within=row.get("subnet", ""))).fields
                shown = {name: value for name, value in row.items() if value and name not in readings.VERDICT_COLUMNS}
                assert shown == {readings.header(name): value for name, value in read.items() if value}
