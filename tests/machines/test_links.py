"""A local file may be only another name for a volume."""

import contextlib
import os
import struct
import subprocess

import pytest

from rollcall.agent.machines.hypervisor import disks, file_servers, overlays, qemu
from rollcall.agent.machines.hypervisor.disks import Disk, behind_links, unmatched
from rollcall.agent.machines.hypervisor.domain import parse
from rollcall.agent.machines.hypervisor.rows import Describer
from rollcall.agent.machines.processes import open_files
from rollcall.model import requests
from rollcall.model.errors import Refused
from rollcall.replica.rules.verdicts.unsure import hosts_resting_on
from tests.ledger.desk import Desk, host_row, rows
from tests.ledger.test_grounds import LEFTOVERS, answer, approved, ending, sent, start
from tests.machines.samples import SUBNET
from tests.machines.test_unseen import IMAGE, VOLUME, A, cloud, is_given, plug, rbd, read, switch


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


def test_a_file_with_a_hard_link_may_be_any_volume(tmp_path):
    (path := tmp_path / "data").touch()
    disk = Disk("vdb", protocol="file", source=str(path))
    assert not unmatched([disk], is_novas=False)
    (tmp_path / "other").hardlink_to(path)
    assert unmatched([disk], is_novas=False)


@pytest.mark.parametrize(
    ("mount", "volumes", "is_unsure"),
    [
        (("/vms/data", "ext4", f"/store/volume-{VOLUME}"), [VOLUME], False),
        (("/vms", "ext4", f"/store/volume-{VOLUME}"), [VOLUME], False),
        (("/vms/data", "devtmpfs", "/sdb"), [""], True),
        (("/vms/data", "nfs4", "/data-7"), [], True),
        (("/vms", "ext4", "/srv/vms"), [], False),
    ],
)
def test_a_bind_mount_shows_what_it_was_made_from(monkeypatch, mount, volumes, is_unsure):
    monkeypatch.setattr(disks, "_mount_table", lambda _: [("/", "xfs", "/"), mount])
    found = behind("/vms/data")
    assert [disk.volume for disk in found] == volumes
    assert bool(unmatched([Disk(protocol="file", source="/vms/data"), *found], is_novas=False)) == is_unsure


@pytest.fixture
def server(tmp_path, monkeypatch):
    (folder := tmp_path.resolve() / "server").mkdir()
    monkeypatch.setattr(disks, "mounts_of", lambda _: [("/", "xfs"), (str(folder), "nfs4")])
    monkeypatch.setattr(file_servers, "_ANSWER_WITHIN_S", 600)
    return folder


def overlay_on(name):
    return struct.pack(">4sIQI", b"QFI\xfb", 2, 512, len(name)).ljust(512, b"\0") + name.encode()


def under(path, within_s=600, format="qcow2"):
    top = Disk("vdb", protocol="file", source=str(path), format=format, volume="top")
    with contextlib.closing(file_servers.FileServers(within_s)) as servers:
        return [*overlays.bases([top], servers), *overlays.other_names([top])]


def test_a_chain_on_a_file_server_is_followed_and_its_templates_raise_no_doubt(server):
    (server / "top").write_bytes(overlay_on("snapshot"))
    (server / "snapshot").write_bytes(overlay_on(f"volume-{VOLUME}"))
    found = under(server / "top")
    assert [disk.volume for disk in found] == ["", VOLUME] and not unmatched(found, is_novas=False)


def linked(path, within_s=600):
    with contextlib.closing(file_servers.FileServers(within_s)) as servers:
        return list(overlays.linked_names([Disk(protocol="file", source=str(path), volume=VOLUME)], servers))


@pytest.mark.parametrize("is_on_the_server", [True, False])
def test_a_link_that_has_a_volumes_name_shows_the_name_of_its_file(server, tmp_path, is_on_the_server):
    (server / "my data").touch()
    (server / "between").symlink_to("my data")
    (link := (server if is_on_the_server else tmp_path) / f"volume-{VOLUME}").symlink_to(server / "between")
    assert (linked(link), linked(server / "my data")) == (["my%20data"], [])


def test_one_that_cannot_be_followed_may_lead_to_any_file(server, tmp_path):
    (tmp_path / "unmounted").mkdir()
    assert linked(server / "slow", within_s=0) == linked(tmp_path / "unmounted/data") == ["*"]


@pytest.mark.parametrize(("files", "is_free"), [("other", True), ("data", False), ("*", False)])
def test_which_keeps_only_a_folders_volumes_from_being_given_out(files, is_free):
    desk = Desk(rows(hosts=[host_row("a"), host_row("st")]))
    desk.connect("a")
    desk.report("a", rows(hosts=[host_row("a") | {"files": files}]))
    desk.join("st", rows(volumes=[{"volume": "v", "host": "st", "file": "sub/data"}, {"volume": "w", "host": "st"}]))
    desk.settle()
    assert [not hosts_resting_on(desk.world, volume) for volume in "vw"] == [is_free, True]


def test_a_base_is_no_template_if_it_is_a_link_to_a_volume(server, tmp_path):
    (link := tmp_path / "base").symlink_to(server / "template")
    assert Disk(protocol="file", source=str(link)).is_template_of(Disk(volume="top"))
    link.unlink()
    link.symlink_to(server / f"volume-{VOLUME}")
    assert not Disk(protocol="file", source=str(link)).is_template_of(Disk(volume="top"))


@pytest.mark.parametrize(
    ("name", "pattern", "volume"),
    [
        (VOLUME, "", VOLUME),
        (f"img_{VOLUME}.qcow2", "", VOLUME),
        (f"rbd:pool/{VOLUME}@snap", "", VOLUME),
        ("data 7.raw", "", "data 7"),
        ("img-7.raw", "/mnt/img-{volume}.raw", "7"),
        ("img-7/disk.raw", "/mnt/img-{volume}/disk.raw", "7"),
    ],
)
def test_a_base_under_its_bare_id_is_held(server, name, pattern, volume):
    (server / "top").write_bytes(overlay_on(name))
    (base,) = under(server / "top")
    reading = read(A.xml(version=None))
    reading.about_host["bases"] = " ".join(disks.possible_ids(base, pattern))
    desk = cloud(reading, attached="", stored=volume)
    desk.restart()
    assert base.is_template and desk.read("scope", "cloud") == "complete"
    assert "rests on" in desk.provision("early", subnet=SUBNET, volume=volume).problem.message
    desk.report("hv1", rows(hosts=[host_row("hv1")]), rows(hosts=[host_row("hv1") | reading.about_host]))
    assert is_given(desk, volume=volume)


def resting():
    reading = read(A.xml(version=None))
    reading.about_host["bases"] = VOLUME
    return cloud(reading, attached="")


@pytest.mark.parametrize("restarts", [False, True])
def test_a_retired_hosts_bases_are_written_off(restarts):
    desk = resting()
    desk.cut("hv1")
    desk.run(60)
    desk.decide(requests.Retire(hosts=["hv1"]))
    if restarts:
        desk.restart()
    assert not desk.world.topology.on_bases[VOLUME]


def test_an_export_stays_once_a_vm_rests_on_its_volume():
    desk = Desk(rows(hosts=[host_row("hv1"), host_row("st1")]))
    export = {"volume": VOLUME, "host": "st1", "client": "hv1"}
    desk.join("st1", rows(volumes=[{"volume": VOLUME, "host": "st1"}], exports=[export]))
    desk.join("hv1")
    desk.settle()
    file = approved(desk, LEFTOVERS)
    desk.report("hv1", rows(hosts=[host_row("hv1") | {"bases": VOLUME}]), rows(hosts=[host_row("hv1")]))
    start(desk, file)
    answer(desk)
    assert not sent(desk) and "hv1 cannot see whether it uses" in ending(desk, file)
    with pytest.raises(Refused):
        approved(desk, LEFTOVERS)


def test_a_templates_extent_raises_no_doubt(server):
    (server / "top").write_bytes(b'KDMV\nparentFileNameHint="template"\n')
    (server / "template").write_bytes(b'RW 8 FLAT "template-flat" 0\n')
    found = under(server / "top", format="vmdk")
    assert [disk.name for disk in found] == ["template", "template-flat"] and not unmatched(found, is_novas=False)


def test_an_open_file_is_known_by_its_folder_too(server):
    (folder := server / f"volume-{VOLUME}").mkdir()
    own = Disk(protocol="file", source=f"{server}/volume-{IMAGE}/disk.img", volume=IMAGE)
    with (folder / "disk.img").open("w"):
        assert [disk.volume for disk in overlays.open_images(open_files(os.getpid()), [own])] == [VOLUME]


def test_one_process_reads_every_header(server, monkeypatch):
    started, start = [], subprocess.Popen
    monkeypatch.setattr(subprocess, "Popen", lambda *given, **more: started.append(1) or start(*given, **more))
    for depth in range(150):
        (server / str(depth)).write_bytes(overlay_on(str(depth + 1)))
    assert (len(under(server / "0")), len(started)) == (150, 1)


def test_a_name_that_no_file_can_have_stops_no_other_read(server):
    (server / "top").write_bytes(b"x")
    with contextlib.closing(file_servers.FileServers(600)) as servers:
        with pytest.raises(file_servers.Unread):
            servers.start_of(str(server), f"{server}/a\0b", 9)
        assert servers.start_of(str(server), f"{server}/top", 9) == b"x"


@pytest.mark.parametrize(
    ("format", "header"),
    [
        ("qcow", struct.pack(">4sIQI", b"QFI\xfb", 1, 48, 43).ljust(48, b"\0") + b"%s"),
        ("qed", struct.pack("<4s12xQ32xII", b"QED\0", 5, 64, 43) + b"%s"),
        ("vmdk", b"KDMV".ljust(512, b"\0") + b'# Disk\nparentFileNameHint="%s"\nRW 8 SPARSE "top"\n'),
        ("vmdk", b'# Disk DescriptorFile\nRW 8 FLAT "%s" 0\n'),
    ],
)
def test_other_formats_name_volumes_too(server, tmp_path, format, header):
    for top in (server / "top", tmp_path.resolve() / "top"):
        top.write_bytes(header % f"volume-{VOLUME}".encode())
        assert [disk.volume for disk in under(top, format=format)] == [VOLUME]
        assert not under(top, format="raw")


def test_what_a_guest_has_open_is_held_unless_it_is_known(server):
    written, base, nameless = server / f"volume-{VOLUME}", server.parent / f"volume-{IMAGE}", server / "data"
    base.touch()
    with written.open("w"), base.open(), nameless.open("w"):
        found = qemu.as_domain(qemu.Guest(os.getpid(), ["qemu"]), "hv1").further_disks
        known = [Disk(volume=VOLUME), Disk(source=str(base)), Disk(source=str(nameless))]
        assert not list(overlays.open_images(open_files(os.getpid()), known))
    roles = {disk.volume or disk.name: disk.role for disk in found}
    assert roles == {VOLUME: "data-file", IMAGE: "backing-store", "data": "data-file"}
    assert not unmatched(found, is_novas=False)


@pytest.mark.parametrize("name", ["top", f"volume-{IMAGE}"])
def test_a_header_that_cannot_be_read_raises_a_doubt(server, name):
    (server / name).mkdir()
    assert unmatched(under(server / name), is_novas=False)


def test_a_hung_file_server_raises_a_doubt_until_it_answers_and_is_asked_only_once(server, tmp_path):
    os.mkfifo(server / "top")
    (link := tmp_path / "top").symlink_to(server / "top")
    top = Disk("vdb", protocol="file", source=str(link), format="qcow2", volume="top")
    with contextlib.closing(file_servers.FileServers(0.05)) as servers:

        def look():
            servers.begin_look()
            return list(overlays.bases([top], servers))

        assert unmatched(look(), is_novas=False) and unmatched(look(), is_novas=False)
        (server / "top").write_bytes(overlay_on(f"rbd:pool/volume-{VOLUME}"))  # It answers once, and then hangs again.
        while unmatched(found := look(), is_novas=False):
            pass
        assert [disk.volume for disk in found] == [disk.volume for disk in look()] == [VOLUME]
        servers.reread()
        assert look() and servers.outdated
        with pytest.MonkeyPatch.context() as patch:
            patch.setattr(file_servers, "_KEPT_FOR_S", 0)
            assert unmatched(look(), is_novas=False)


def test_a_kept_header_is_read_again_once_its_file_has_changed(server):
    with contextlib.closing(file_servers.FileServers(600)) as servers:
        for content, written in ((b"one", 1), (b"two", 2)):
            (server / "top").write_bytes(content)
            os.utime(server / "top", (written, written))
            for _ in range(2):
                servers.begin_look()
                assert servers.start_of(str(server), f"{server}/top", 9) == content


@pytest.mark.parametrize("is_steady", [True, False])
def test_storage_vouches_for_a_nameless_disk_only_while_qemu_has_it_open(is_steady):
    domain = parse(A.xml(version=None, disks=rbd("data-7")), "running")
    domain.is_steady = is_steady
    assert (
        is_given(cloud(Describer("hv1", {}).describe(domain, switch(plug(A.tap, A))), attached=""), volume=VOLUME)
        == is_steady
    )
