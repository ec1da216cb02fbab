"""nova's own `disk`, on a file server and not open. See journal/bugs/novas-disk-on-a-file-server.md."""

import contextlib

import pytest

from rollcall.agent.machines.hypervisor import file_servers, overlays
from rollcall.agent.machines.hypervisor.disks import Disk, unmatched
from tests.machines.test_links import VOLUME, overlay_on, server

__all__ = ["server"]


@pytest.fixture
def look(server, monkeypatch):
    def look(base, spare_s=600):
        monkeypatch.setattr(file_servers, "_SPARE_S", spare_s)
        monkeypatch.setattr(file_servers, "_held_spares", {})
        (server / "disk").write_bytes(overlay_on(base))
        (server / "top").write_bytes(overlay_on("template"))
        own = Disk("vda", protocol="file", source=str(server / "disk"), format="qcow2")
        other = Disk("vdb", protocol="file", source=str(server / "top"), format="qcow2", volume="top")
        with contextlib.closing(file_servers.FileServers(600)) as servers:
            found = list(overlays.bases([own, other], servers))
        return [disk.volume or disk.name for disk in found], unmatched([own, *found], is_novas=True)

    return look


def test_a_volume_under_it_is_found(look):
    assert look(f"volume-{VOLUME}") == ([VOLUME, "template"], [])


def test_novas_cache_of_images_adds_nothing(look):
    assert look("../_base/0123abcd") == (["template"], [])


def test_its_reader_may_time_out_at_no_cost_to_a_volumes_header(look):
    assert look("../_base/0123abcd", spare_s=1e-9) == (["template"], [])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/novas-disk-on-a-file-server.md")
def test_a_volume_under_it_is_held_or_in_doubt_if_its_header_is_unread(look):
    found, doubts = look(f"volume-{VOLUME}", spare_s=0)
    assert VOLUME in found or doubts
