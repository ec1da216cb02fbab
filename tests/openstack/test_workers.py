"""A dump gives the same tables, or the same refusal, whether or not other processes read it."""

import os

import psutil
import pytest

from rollcall.backup.openstack import convert
from rollcall.backup.openstack.dump import aside, workers
from rollcall.model.errors import BadInput, RollcallError
from tests.openstack.samples import dump_text


def converted(folder, text):
    folder.mkdir()
    (folder / "dump.sql").write_text(text)
    try:
        convert([folder / "dump.sql"], folder / "out")
    except BadInput as error:
        assert not list(folder.glob("out/*"))
        return error.message.replace(str(folder), ""), error.code
    return {path.name: path.read_bytes() for path in (folder / "out").iterdir()}


@pytest.mark.parametrize("damage", ["", "('x'),\n", "('p','no address','s','n'),\n"])
def test_processes_change_nothing(tmp_path, monkeypatch, damage):
    head = "INSERT INTO `ipallocations` VALUES\n"
    text, before = dump_text().replace(head, head + damage), psutil.Process().children()
    monkeypatch.setattr(workers, "ALONE", 10**9)
    alone = converted(tmp_path / "alone", text)
    monkeypatch.setattr(workers, "ALONE", 0)
    monkeypatch.setattr(aside, "LARGE_BYTES", 1)
    assert converted(tmp_path / "shared", text) == alone
    assert isinstance(alone, tuple) == bool(damage)
    assert set(psutil.Process().children()) <= set(before)  # An earlier test's may have been reaped meanwhile.


def test_results_keep_their_order():
    assert list(workers.map_in_processes(str, range(100))) == list(map(str, range(100)))


def test_a_process_that_dies_fails_the_work(monkeypatch):
    monkeypatch.setattr(workers, "ALONE", 0)
    with pytest.raises(RollcallError, match="ended with status 9"):
        list(workers.map_in_processes(os._exit, [9] * 20))
