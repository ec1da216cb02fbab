"""`export --wait` reads its files at once, and asks nothing of the store until it is told to go on."""

import os
import sys
import time
from contextlib import nullcontext
from types import SimpleNamespace

import pytest

from rollcall.backup.openstack.dump import aside
from rollcall.cli import export
from rollcall.model.errors import BadInput, Refused
from rollcall.openstack.ovn import copy
from rollcall.openstack.repair.steps import write_repair
from tests.openstack.tenants import DUMP, Tenants


def files(folder):
    return {path.name: path.read_bytes() for path in folder.rglob("*.*")}


@pytest.fixture(params=[1, 1 << 30], ids=["in forks", "alone"])
def site(request, tmp_path, monkeypatch):
    cloud, asked = Tenants(tmp_path / "export"), []
    write_repair(cloud.folder, [DUMP], tmp_path / "plain", northbound=cloud.copy)
    monkeypatch.setattr(aside, "LARGE_BYTES", request.param)
    monkeypatch.setattr(export, "connect", lambda _: None)
    monkeypatch.setattr(export, "exporting", lambda *_: asked.append("export") or nullcontext(lambda: cloud.folder))
    monkeypatch.setattr(export, "_done", lambda *_: {})

    def run(readline):
        monkeypatch.setattr(sys, "stdin", SimpleNamespace(isatty=bool, readline=readline))
        options = {"dumps": [DUMP], "northbound": cloud.copy, "as_json": True, "wait": True}
        export.export(export.Format.OPENSTACK, tmp_path / "waited", **options)

    return SimpleNamespace(run=run, asked=asked, copy=cloud.copy)


def test_it_writes_the_same_repair(site, tmp_path):
    site.run(lambda: site.asked.append("line") or "\n")
    assert site.asked == ["line", "export"] and files(tmp_path / "waited") == files(tmp_path / "plain")


def test_it_does_nothing_if_its_input_ends(site, tmp_path):
    with pytest.raises(Refused, match="Nothing was changed"):
        site.run(str)
    assert not site.asked and not (tmp_path / "waited").exists()


def test_a_file_that_has_changed_meanwhile_is_read_again(site):
    with pytest.raises(BadInput, match="is no copy"):
        site.run(lambda: site.copy.write_text("another") and "\n")


def test_a_copy_that_is_still_being_taken_is_read_only_once_it_is_whole(site, tmp_path, monkeypatch):
    whole = site.copy.read_bytes()
    second = whole.rindex(b"OVSDB JSON")
    sizes = [3, 11, 14, 30, 100, second, second + 5, second + 40, second + 100, len(whole) - 1, len(whole)]
    site.copy.write_bytes(b"")

    def grow(seconds):
        site.copy.write_bytes(whole[: sizes.pop(0)])

    monkeypatch.setattr(copy, "time", SimpleNamespace(time=time.time, sleep=grow))
    site.run(lambda: "\n")
    assert not sizes and files(tmp_path / "waited") == files(tmp_path / "plain")


def test_a_copy_that_has_stopped_growing_is_refused(site):
    site.copy.write_bytes(site.copy.read_bytes()[:-1])
    os.utime(site.copy, (0, time.time() - copy.QUIET_S))
    with pytest.raises(BadInput, match="cut off"):
        site.run(lambda: "\n")
