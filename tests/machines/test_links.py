"""A local file may be only another name for a volume."""

import pytest

from rollcall.agent.machines.hypervisor import overlays
from rollcall.agent.machines.hypervisor.disks import Disk, behind_links, unmatched
from tests.machines.test_unseen import VOLUME


def behind(path, **more):
    return list(overlays.other_names([Disk("vdb", protocol="file", source=str(path), **more)]))


def test_links_are_followed_through_folders_and_other_links(tmp_path):
    (tmp_path / "store").mkdir()
    (tmp_path / "store/data").symlink_to(f"../volume-{VOLUME}")
    (tmp_path / "vms").symlink_to(tmp_path / "store")
    assert [disk.volume for disk in behind(tmp_path / "vms/data")] == [VOLUME]


def test_a_link_to_a_device_is_no_local_file(tmp_path):
    (link := tmp_path / "data").symlink_to("/dev/mapper/mpatha")
    assert unmatched(behind(link), is_novas=False)
    assert not behind(link, volume=VOLUME)


def test_novas_own_disk_raises_no_doubt_wherever_it_is_kept(tmp_path):
    (link := tmp_path / "disk").symlink_to("/dev/mapper/mpatha")
    assert not unmatched(behind(link), is_novas=True)


def test_nothing_on_a_file_server_is_touched(tmp_path):
    (tmp_path / "server").mkdir()
    (tmp_path / "server/data").symlink_to("elsewhere")
    (link := tmp_path / "data").symlink_to("server/data")
    assert behind_links(str(link), {str(tmp_path / "server")}) == str(tmp_path / "server/data")


@pytest.mark.parametrize("content", [None, b"", b"QFI\xfb\0\0\0\3" + b"\xff" * 200])
def test_a_plain_or_damaged_file_has_no_other_name(tmp_path, content):
    if content is not None:
        (tmp_path / "data").write_bytes(content)
    assert not behind(tmp_path.resolve() / "data", format="qcow2")


def test_a_loop_of_links_ends(tmp_path):
    (link := tmp_path / "data").symlink_to("data")
    assert not any(disk.volume for disk in behind(link))
