"""A repair's files appear whole, and take the place only of an earlier repair's."""

import pytest

from rollcall.model.errors import BadInput
from rollcall.openstack.repair import sql


class FullDisk:
    def __format__(self, _):
        raise OSError("No space left on device")


def test_a_failed_write_leaves_the_earlier_repair(repair, complete, tmp_path, monkeypatch):
    repair(complete)
    earlier = {path: path.read_bytes() for path in (tmp_path / "out").rglob("*.*")}
    monkeypatch.setattr(sql, "SESSION", [FullDisk()])
    with pytest.raises((BadInput, OSError), match="No space"):
        repair(complete)
    assert {path: path.read_bytes() for path in (tmp_path / "out").rglob("*.*")} == earlier


def test_somebodys_own_report_is_not_overwritten(repair, complete, tmp_path):
    (tmp_path / "out").mkdir()
    (tmp_path / "out/report.txt").write_text("mine")
    with pytest.raises(BadInput, match="not from an earlier repair"):
        repair(complete)
