"""A plain guest's disk with no id is the backup's volume that has its path."""

import pytest

from rollcall.agent.machines.hypervisor.domain import parse
from rollcall.agent.machines.hypervisor.rows import Describer, Surroundings
from rollcall.agent.machines.source import Reading, unnamed_disks
from rollcall.model import blocks
from rollcall.replica.facts.rows import renaming
from rollcall.replica.queries.scopes import Scopes
from tests.ledger.desk import host_row, rows
from tests.ledger.plain import cloud, listed, load, refusal, states, uuid
from tests.machines.samples import DOMAIN
from tests.sim.truth import merged

STORED = rows(volumes=[{"volume": name, "host": "st", "multiattach": "false"} for name in ("vol-1", "spare")])


def host_with(number, host, *paths):
    devices = "".join(
        f"<disk type='block'><source dev='{path}'/><target dev='vd{letter}'/></disk>"
        for letter, path in zip("ab", paths, strict=False)
    )
    xml = DOMAIN.format(engine="qemu", name=f"i-{number}", vm=uuid(number), metadata="", devices=devices)
    seen = Describer(host, {}).describe(parse(xml, "stopped"), Surroundings())
    about = seen.about_host | unnamed_disks([seen])
    return seen.tables | rows(hosts=[host_row(host) | about])


def backup(**paths):
    volumes = [{"volume": name.replace("_", "-"), "host": "st", "Path": path} for name, path in paths.items()]
    return merged(listed(1, "101", uuid=uuid(1)), rows(volumes=volumes))


def with_disks(old, backup_first=True, **hosts):
    desk = cloud(old if backup_first else {}, st=STORED)
    for host, held in hosts.items():
        desk.report(host, held, removed=rows(hosts=[host_row(host)]), made_up=True)
    if not backup_first:
        load(desk, old, name="c")
    desk.roll_call()
    return desk


@pytest.mark.parametrize("backup_first", [True, False])
def test_it_is_attached_and_nothing_is_in_doubt(backup_first):
    held = host_with(1, "a", "/dev/vg/my disk")
    desk = with_disks(backup(vol_1="/dev/vg/my disk"), backup_first, a=held)
    desk.restart()
    assert (desk.read("attachment", "101", "vol-1"), states(desk, "attachment")) == ("live", {"101": "live"})
    assert Scopes(desk.world).get("cloud").state == "complete"
    assert blocks.decode(renaming.as_agent_has_them(desk.world, desk.source("a"))) == held
    assert refusal(desk, "one", volume="vol-1") == "volume-taken"
    assert refusal(desk, "two", volume="spare", host="b") == ""
    load(desk, backup(), name="no paths")
    desk.roll_call()
    assert refusal(desk, "three", volume="vol-1", host="b") in ("volume-unknown", "volume-taken")


@pytest.mark.parametrize("paths", [{"vol_1": "/dev/vg/a"}, {"vol_1": "/dev/vg/a", "x": "/dev/vg/b", "y": "/dev/vg/b"}])
def test_a_path_that_no_volume_has_or_that_two_have_could_be_any(paths):
    desk = with_disks(backup(**paths), a=host_with(1, "a", "/dev/vg/a", "/dev/vg/b"))
    assert refusal(desk, volume="spare", host="b") == "volume-unknown"


def test_one_path_on_two_hosts_is_no_conflict():
    desk = with_disks(backup(), a=host_with(1, "a", "/dev/vg/root"), b=host_with(2, "b", "/dev/vg/root"))
    assert set(states(desk, "attachment").values()) == {"live"}


def test_a_device_that_the_kernel_numbers_is_not_known_by_its_path():
    desk = with_disks(backup(vol_1="/dev/vg/a", x="/dev/sdb"), a=host_with(1, "a", "/dev/vg/a", "/dev/sdb"))
    assert (desk.read("attachment", "101", "vol-1"), len(states(desk, "attachment"))) == ("live", 1)
    assert refusal(desk, volume="spare", host="b") == "volume-unknown"


def test_a_host_with_another_reason_to_be_unsure_names_no_paths():
    one, other = Reading("a"), Reading("a")
    one.doubt("attachments", "", ["/dev/vg/a"])
    other.doubt("ips", "")
    assert unnamed_disks([one, other])["unnamed_disks"] == "/dev/vg/a"
    other.say("unsure", "attachments")
    assert not unnamed_disks([one, other])
    one.doubt("attachments", "")
    assert not unnamed_disks([one])
