"""The `folder` source. See journal/shared-folders.md."""

import fcntl
import os
import re
import struct

import pytest

from rollcall.agent.machines.storage import mounts
from rollcall.model.machine import ActionFailed, Blind
from rollcall.model.tables import make_row
from tests.machines.samples import find, one, some_uuid
from tests.open_bugs import bug

CINDERS = some_uuid("data")


def qcow2(size, base=""):
    return (
        struct.pack(">4sIQIIQ", b"QFI\xfb", 2, 512 * bool(base), len(base), 16, size).ljust(512, b"\0") + base.encode()
    )


@pytest.fixture
def node(machine, tmp_path):
    """Returns the agent of a folder that has these files besides `free`."""

    def build(files, **source):
        for name, content in ({"free": bytes(512)} | files).items():
            (tmp_path / name).parent.mkdir(exist_ok=True)
            (tmp_path / name).write_bytes(content)
        return machine({"type": "folder", "path": str(tmp_path), "timeout_s": 300} | source, kind="storage")

    return build


def whole(agent):
    agent.start_over()
    return agent.scan().whole


def export(agent, volume, action="export"):
    agent.act(action, {"exports": [make_row("exports", {"volume": volume, "host": "h1", "client": "hv"})]})


def test_it_lists_images_at_any_depth_and_nothing_else(node):
    files = {"100/a.qcow2": qcow2(5 << 30), "odd.img": qcow2(9 << 30), f"volume-{CINDERS}": b"x"}
    files |= dict.fromkeys((".snapshot/a", "debian.iso", "notes.txt", f"volume-{CINDERS}.info"), b"x")
    tables = whole(node(files, mounted_at="/srv/vol"))
    sizes = {each["volume"]: each["size_gb"] for each in find(tables, "volumes")}
    assert sizes == {"100/a.qcow2": "5", "odd.img": "", CINDERS: "1", "free": "1"}
    assert one(tables, "volumes", file="100/a.qcow2", source="/srv/vol/100/a.qcow2", exports="unlisted")
    assert not find(tables, "exports") and "unsure" not in one(tables, "hosts")


def test_a_pattern_gives_the_ids(node):
    tables = whole(node({"disk-7.img": qcow2(2 << 30)}, name="disk-{volume}.img", format="qcow2"))
    assert [(each["volume"], each["size_gb"]) for each in find(tables, "volumes")] == [("7", "2")]


@pytest.mark.parametrize("how", ["base", "link", "hard link", "pipe", "snapshot", "undecodable", "nova"])
def test_what_it_does_not_understand_is_in_doubt_alone(node, tmp_path, how):
    name = f"volume-{CINDERS}"
    agent, odd = node({name: b"x"}), {CINDERS}
    match how:
        case "base":
            (tmp_path / "top.qcow2").write_bytes(qcow2(1, f"/elsewhere/{name}"))
        case "link" | "hard link":
            (os.symlink if how == "link" else os.link)(tmp_path / name, tmp_path / "alias")
            odd.add("alias")
        case "pipe":
            os.mkfifo(tmp_path / "pipe")
            odd = {"pipe"}
        case "snapshot":
            (tmp_path / f"{name}.{some_uuid('snapshot')}").write_bytes(b"x")
        case "nova":
            odd = {f"{some_uuid('vm')}/disk", "_base/image"}
            for each in odd:
                (tmp_path / each).parent.mkdir()
                (tmp_path / each).write_bytes(b"x")
        case "undecodable":
            (tmp_path / os.fsdecode(b"caf\xe9")).write_bytes(b"x")
            odd = {"caf\\xe9"}
    for _ in range(2):
        tables = whole(agent)
        assert {each["volume"] for each in find(tables, "exports", client="h1", cannot="unexport")} == odd
        assert {each["volume"] for each in find(tables, "volumes") if each.get("unopened")} == odd
    for volume in odd:
        with pytest.raises(ActionFailed, match="cannot be given out"):
            export(agent, volume)
    export(agent, "free")
    assert one(whole(agent), "exports", volume="free", client="hv")
    export(agent, "free", "unexport")
    assert not find(whole(agent), "exports", volume="free")


def test_an_export_looks_afresh(node, tmp_path):
    agent = node({"top.qcow2": qcow2(1), "used": b"x", "gone": b"x"})
    agent.scan()
    (tmp_path / "top.qcow2").write_bytes(qcow2(1, "free"))
    (tmp_path / "gone").unlink()
    with open(tmp_path / "used", "rb") as file:
        fcntl.fcntl(file, fcntl.F_OFD_SETLK, struct.pack("hhqqi4x", fcntl.F_RDLCK, 0, 201, 1, 0))
        for volume, why in (("free", "top.qcow2 rests on it"), ("used", "has locked"), ("gone", "removed")):
            with pytest.raises(ActionFailed, match=why):
                export(agent, volume)


def test_a_folder_that_may_hide_volumes_says_so(node, tmp_path, tmp_path_factory):
    agent = node({"sub/a": b"x"})
    (tmp_path / "inside").symlink_to("sub")
    assert "unsure" not in one(whole(agent), "hosts")
    (tmp_path / "outside").symlink_to(tmp_path_factory.mktemp("other"))
    assert "outside" in one(whole(agent), "hosts", unsure="volumes")["unsure_why"]


@pytest.mark.parametrize("name", ["", "missing"])
def test_a_folder_that_is_not_mounted_does_not_read_as_empty(machine, tmp_path, name):
    with pytest.raises(Blind, match=r"not mounted|No such file"):
        machine({"type": "folder", "path": str(tmp_path / name), "timeout_s": 300}, kind="storage").scan()


@pytest.mark.parametrize("sign", ["seen", "FSTAB", "EXPORTS"])
def test_nor_does_a_disk_that_is_not_mounted_below_it(node, tmp_path, monkeypatch, sign):
    agent, table, real = node({}), tmp_path / ".table", mounts.disks.mounts_of
    (pool := tmp_path / "pool").mkdir()
    if sign != "seen":
        table.write_text(f"/dev/sdb {pool} xfs defaults 0 2\n" if sign == "FSTAB" else f"{pool}\t*(rw)\n")
        monkeypatch.setattr(mounts, sign, table)
        assert "pool" in one(whole(agent), "hosts", unsure="volumes")["unsure_why"]
    with monkeypatch.context() as patch:
        patch.setattr(mounts.disks, "mounts_of", lambda pid: [*real(pid), (str(pool), "xfs")])
        assert "unsure" not in one(whole(agent), "hosts")
    assert one(whole(agent), "hosts", unsure="volumes")


def test_a_mount_is_remembered_by_the_next_agent(node, tmp_path, monkeypatch):
    """A file that was written while the disk was away keeps its mount point from being empty."""
    real, files = mounts.disks.mounts_of, {"pool/stray": b"x"}
    with monkeypatch.context() as patch:
        patch.setattr(mounts.disks, "mounts_of", lambda pid: [*real(pid), (str(tmp_path / "pool"), "xfs")])
        assert "unsure" not in one(whole(node(files)), "hosts")
    why = one(whole(node(files)), "hosts", unsure="volumes")["unsure_why"]
    os.remove(re.search(r"delete (\S+),", why)[1])
    assert "unsure" not in one(whole(node(files)), "hosts")


@pytest.mark.parametrize("left", ["an empty folder", bug("a stray file", "missing-disk-with-no-trace")])
def test_a_disk_that_went_missing_before_any_agent_ran_is_doubted(node, tmp_path, left):
    (tmp_path / "pool").mkdir()
    assert find(whole(node({"pool/stray": b"x"} if left == "a stray file" else {})), "hosts", unsure="volumes")


@pytest.mark.parametrize("remedy", ["remove", "mark", "fill"])
def test_a_folder_that_was_empty_from_the_start_may_be_a_mount_point(node, tmp_path, remedy):
    (pool := tmp_path / "disks/pool").mkdir(parents=True)
    agent = node({})
    for _ in range(2):
        assert "disks/pool" in one(whole(agent), "hosts", unsure="volumes")["unsure_why"]
    {"remove": lambda: os.removedirs(pool), "mark": (pool / ".keep").touch, "fill": (pool / "a").touch}[remedy]()
    assert "unsure" not in one(whole(agent), "hosts")


def test_one_that_was_seen_to_be_made_or_emptied_is_none_nor_one_that_could_have_no_volume(node, tmp_path):
    (tmp_path / "dump").mkdir()
    agent = node({"images/a": b"x"}, name="images/{volume}")
    agent.scan()
    for change in ((tmp_path / "images/a").unlink, (tmp_path / "images/new").mkdir):
        change()
        assert "unsure" not in one(whole(agent), "hosts")


def test_but_one_that_a_server_shows_in_place_of_another_may_be(node, tmp_path):
    agent = node({"pool/a": b"x"})
    agent.scan()
    (tmp_path / "pool").rename(tmp_path / ".away")
    (tmp_path / "pool").mkdir()
    assert one(whole(agent), "hosts", unsure="volumes")
