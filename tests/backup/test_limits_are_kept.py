"""A cell that limits what is given out is read or refused, and never passed over."""

import csv

import pytest

from rollcall.backup.read import read_backup
from rollcall.model import blocks
from rollcall.model.errors import BadInput
from tests.ledger.desk import Desk, host_row, rows
from tests.sim.truth import merged

SUBNET = {"subnet": "s", "network": "n", "cidr": "10.0.0.0/24"}


def save(folder, table, cells):
    with (folder / f"{table}.csv").open("w", newline="") as file:
        csv.writer(file).writerows([cells, cells.values()])


def outcomes(folder, is_reported=False):
    desk = Desk(merged(blocks.decode(read_backup([folder]).blocks), rows(hosts=[host_row("a")])))
    desk.join("a", rows(subnets=[SUBNET] * is_reported))
    desk.settle()
    return [desk.provision(ip, ip=ip).outcome for ip in ("10.0.0.2", "10.0.0.99")]


@pytest.mark.parametrize("is_reported", [False, True])
@pytest.mark.parametrize("column", ["kept_back", "Kept Back"])
@pytest.mark.parametrize(
    "cell",
    ["10.0.0.2", "10.0.0.2 10.0.0.3", "10.0.0.2, 10.0.0.3", "10.0.0.1 - 10.0.0.20", "10.0.0.1-20", "10.0.0.0/28"],
)
def test_what_is_kept_back_stays_so_whoever_else_describes_the_subnet(tmp_path, column, cell, is_reported):
    save(tmp_path, "subnets", SUBNET | {column: cell})
    assert outcomes(tmp_path, is_reported) == ["refused", "created"]


@pytest.mark.parametrize(
    ("column", "cell"),
    [
        *(("kept_back", cell) for cell in ("10.0.0.1 to 10.0.0.20", "1-20", "10.0.0.9-10.0.0.1", "the routers")),
        *(("allocation_pools", cell) for cell in ("NONE", "None")),
        *(("gateway", f"10.0.0.1{rest}") for rest in ("-10.0.0.3", " - 10.0.0.3", "-3", " to 10.0.0.3")),
    ],
)
def test_a_cell_that_could_mean_two_things_is_refused(tmp_path, column, cell):
    save(tmp_path, "subnets", SUBNET | {column: cell})
    with pytest.raises(BadInput, match=f"line 2: {column}"):
        read_backup([tmp_path])


def test_a_sites_own_verdicts_drop_no_row(tmp_path):
    save(tmp_path, "subnets", SUBNET)
    save(tmp_path, "ips", {"subnet": "s", "ip": "10.0.0.2", "state": "absent", "reason": "a printer", "source": "ping"})
    assert outcomes(tmp_path) == ["refused", "created"]


@pytest.mark.parametrize("delimiter", "\t|")
@pytest.mark.parametrize("between", [0, 3])
def test_quotes_in_two_names_do_not_swallow_the_rows_between_them(tmp_path, delimiter, between):
    names = ['"prod', *["web"] * between, 'rack 19"']
    lines = [["vm", "host", "name", "project"], *([f"vm-{n}", "a", name, "p"] for n, name in enumerate(names))]
    (tmp_path / "vms.tsv").write_text("".join(delimiter.join(line) + "\n" for line in lines))
    with pytest.raises(BadInput, match=r"line 2: .*quote"):
        read_backup([tmp_path])


def test_a_quoted_name_may_still_span_lines(tmp_path):
    (tmp_path / "vms.tsv").write_text('vm\thost\tname\tproject\nv\ta\t"one\ttwo\nthree"\tp\n')
    assert read_backup([tmp_path]).rows["vms"] == 1
