"""A VM that no host has may be shelved, or stopped with no domain. Its volumes go to nobody else."""

import pytest

from rollcall.model import requests
from rollcall.replica.queries import census, diff
from rollcall.replica.queries.queue import queue
from tests.ledger.desk import Desk, host_row, merged, rows, vm
from tests.ledger.test_addresses import WIDE
from tests.ledger.test_likeness import Night, check

VOLUMES = rows(volumes=[{"volume": name, "host": "st"} for name in ("root", "spare")])
OLD = vm("old", "a", volume="root")
RELEASE = requests.ReleaseVolumes(volumes=["root"])


def cloud(backup, on_a=None, served=VOLUMES, dark=()):
    desk = Desk(merged(rows(hosts=map(host_row, ("a", "b", "st", *dark)), subnets=[WIDE]), VOLUMES, backup))
    desk.join("a", on_a or {})
    desk.join("b")
    desk.join("st", served)
    desk.settle()
    return desk


def is_given(desk, volume="root"):
    return desk.provision(f"new-{desk.state.index}", volume=volume, host="b").outcome == "created"


@pytest.mark.parametrize(
    "backup",
    [OLD, vm("old", "", volume="root"), {"attachments": OLD["attachments"]}],
    ids=["shelved since", "on no host", "from an export, which drops the absent VM"],
)
def test_it_is_kept_until_one_command_that_the_queue_prints(backup):
    desk = cloud(backup)
    states = [desk.read(*ref) for ref in (("attachment", "old", "root"), ("volume", "root"), ("scope", "cloud"))]
    assert states == ["reserved", "live", "complete"]
    assert "rollcall volume release root" in desk.provision("first", volume="root").problem.next_step
    assert [item.commands[-1] for item in queue(desk.world)] == ["rollcall volume release --all"]
    assert diff.diff(desk.world, "", 0).totals["attachment"] == {"gone": 1}
    desk.decide(requests.Release())  # That is for addresses.
    assert is_given(desk, "spare") and not is_given(desk)
    assert desk.decide(RELEASE).summary == "Released volume root from VM old"
    desk.restart()
    assert desk.read("attachment", "old", "root") == "absent" and not queue(desk.world) and is_given(desk)


@pytest.mark.parametrize(("why", "is_kept"), [("", True), ("deleted", False)])
def test_so_is_a_newer_volume_of_a_vm_that_vanishes_later(why, is_kept):
    running = vm("old", "a", volume="spare")
    desk = cloud(OLD, running)
    desk.report("a", removed=running, why=why)
    desk.run(1)
    desk.roll_call()
    assert is_given(desk, "root") and is_given(desk, "spare") != is_kept


def test_a_release_does_not_cover_a_vm_that_returns_and_is_put_away_again():
    desk = cloud(OLD)
    desk.decide(RELEASE)
    desk.report("a", OLD)
    desk.report("a", removed=OLD)
    desk.roll_call()
    assert not is_given(desk)


def test_nor_what_a_silent_host_may_still_have():
    desk = cloud(vm("old", "dark", volume="root"), dark=["dark"])
    assert desk.decide(RELEASE).code == "not-reserved"
    desk.join("dark")
    desk.settle()
    assert not is_given(desk)


@pytest.mark.parametrize(
    "change", [{"served": {}}, {"on_a": vm("other", "a", volume="root")}], ids=["deleted", "reused"]
)
def test_nothing_is_kept_of_a_volume_that_is_gone_or_has_another_vm(change):
    assert cloud(OLD, **change).read("attachment", "old", "root") == "absent"


def test_nor_for_a_vm_that_was_written_off_with_its_host():
    desk = cloud(vm("old", "dark", volume="root"), dark=["dark"])
    desk.decide(requests.Retire(hosts=["dark"]))
    desk.run(1)
    desk.roll_call()
    assert is_given(desk)


def test_a_census_agrees_with_single_answers_after_releases():
    released = 0
    for night in map(Night, range(6)):
        for _ in range(12):
            night.step()
            kept = census.take(world := night.desk.world, "attachments", census.RESERVED)
            if len(kept.label):
                released += night.desk.decide(requests.ReleaseVolumes(volumes=[kept.key(world, 0)[0]])).count
            check(world)
    assert released
