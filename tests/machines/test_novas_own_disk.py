"""nova's own `disk`, on a file server and not open. See journal/bugs/novas-disk-on-a-file-server.md."""

import contextlib

import pytest

from rollcall.agent.machines.hypervisor import file_servers, overlays
from rollcall.agent.machines.hypervisor.disks import Disk, unmatched
from tests.machines.test_links import VOLUME, overlay_on, server

__all__ = ["server"]


@pytest.fixture
def look(server):
    def look(base):
        (server / "disk").write_bytes(overlay_on(base)) if base else (server / "disk").mkdir()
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


def test_a_header_that_cannot_be_read_is_a_doubt_and_keeps_no_other_from_being_read(look):
    found, (doubt,) = look(None)
    assert "template" in found and "has not been read" in doubt.source
