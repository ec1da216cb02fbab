"""A repair is the same, or is refused in the same words, whether or not other processes read its inputs."""

import gc
import ipaddress
import itertools
import random
from pathlib import Path

import psutil
import pytest

from rollcall.backup.openstack.dump import aside
from rollcall.database.mysql.statements import Statement
from rollcall.model.errors import BadInput
from rollcall.openstack.ovn.running import range_of
from rollcall.openstack.repair.steps import write_repair
from tests.openstack.tenants import DUMP, Tenants


def outcome(export, dump, copy, out):
    try:
        write_repair(export, [dump], out, northbound=copy)
    except BadInput as error:
        return error.message, error.code, error.next_step
    return {path.name: path.read_bytes() for path in out.rglob("*.*")}


@pytest.mark.parametrize("cut", ["", "dump", "copy"])
def test_processes_change_nothing(tmp_path, monkeypatch, cut):
    cloud, dump, before = Tenants(tmp_path / "export"), tmp_path / "dump.sql.gz", psutil.Process().children()
    dump.write_bytes(DUMP.read_bytes())
    if path := {"dump": dump, "copy": cloud.copy}.get(cut):
        path.write_bytes(path.read_bytes()[:-100])
    alone = outcome(cloud.folder, dump, cloud.copy, tmp_path / "alone")
    monkeypatch.setattr(aside, "LARGE_BYTES", 1)
    assert outcome(lambda: cloud.folder, dump, cloud.copy, tmp_path / "aside") == alone
    assert isinstance(alone, tuple) == bool(cut)
    assert gc.isenabled() and set(psutil.Process().children()) <= set(before)


def test_a_descriptor_is_read_by_the_process_that_has_it():
    with DUMP.open() as file:
        assert aside.size_of(DUMP) > aside.size_of(DUMP, Path(f"/dev/fd/{file.fileno()}")) == 0


def test_ranges_are_those_of_the_standard_library():
    draw = random.Random(1)
    drawn = (f"{ipaddress.ip_address(draw.randbytes(size))}/{draw.randint(0, size * 8)}" for size in [4, 16] * 500)
    for address in (*drawn, "10.0.0.1", "::1", "10.0.0.1/255.0.0.0", "::ffff:1.2.3.4/120"):
        assert range_of(address) == str(ipaddress.ip_network(address, strict=False))
    for bad in ("10.0.0.1/33", "::/129", "010.0.0.1/8", "10.0.1/8", "10.0.0.1/-1", "\0/8", ""):
        with pytest.raises(ValueError, match="does not appear"):
            range_of(bad)


def test_every_run_of_escapes_is_read():
    meanings = {"\\\\": "\\", '\\"': '"', "\\'": "'", "''": "'", "\\n": "\n", '"': '"', "n": "n"}
    for run in itertools.product(meanings, repeat=4):
        statement = Statement("", "", (DUMP, 1), f"('a{''.join(run)}')", 0, ["text"], ["text"])
        assert statement.rows == [("a" + "".join(map(meanings.get, run)),)]
