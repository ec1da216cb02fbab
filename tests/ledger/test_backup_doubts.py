"""Of two rows in a backup that disagree, the safer counts. What it holds for a VM that is left out is not given."""

from random import Random

import pytest

from rollcall.model import requests
from rollcall.replica.decide.provision.placement import Placement
from rollcall.replica.facts.requests import outcomes
from rollcall.replica.queries.queue import queue
from tests.ledger.desk import Desk, host_row, new_id, rows, vm
from tests.ledger.test_addresses import WIDE, cloud, described

VOLUME = {"volume": "data", "host": "st"}
ATTACHED = {"volume": "data", "vm": "old", "host": "a"}


def holder(**about):
    return vm("old", "a", "stopped") | rows(attachments=[ATTACHED | about])


def with_volume(*listed, on_a=None, attachments=(), **about):
    desk = Desk(rows(hosts=map(host_row, ("a", "b", "st")), subnets=[WIDE], volumes=listed, attachments=attachments))
    desk.join("a", on_a or {})
    desk.join("b")
    desk.join("st", rows(volumes=[VOLUME | {"unseen": "multiattach project"} | about]))
    desk.settle()
    return desk


def is_given(desk, **terms):
    return desk.provision(f"new-{desk.world.state.index}", **terms).outcome == "created"


@pytest.mark.parametrize(("second", "is_shared"), [("true", True), ("false", False)])
def test_a_volume_is_shared_only_if_every_row_says_so(second, is_shared):
    listed = VOLUME | {"size_gb": "10", "multiattach": "true"}, VOLUME | {"size_gb": "20", "multiattach": second}
    desk = with_volume(*listed, on_a=holder(shareable="true"))
    assert is_given(desk, volume="data", host="b") == is_shared


SHARED = VOLUME | {"multiattach": "true"}


@pytest.mark.parametrize(
    ("disk", "is_listed", "is_shared"),
    [
        ({"protocol": "rbd"}, True, False),  # Detached, given another type, and attached again.
        ({"protocol": "rbd"}, False, False),
        ({"protocol": "rbd", "shareable": "true"}, False, True),
        ({"protocol": "rbd", "shareable": "true", "features": "backing-store"}, False, False),
        ({}, True, False),
        ({}, False, False),
    ],
)
def test_the_backups_flag_counts_only_if_the_holder_bears_it_out(disk, is_listed, is_shared):
    desk = with_volume(SHARED, on_a=holder(**disk), attachments=[ATTACHED] * is_listed)
    desk.decide(requests.Seal(subnets=[WIDE["subnet"]]))
    request = requests.Provision(request="r", vm=new_id("r"), vcpus=1, ram_mb=1, subnet=WIDE["subnet"], volume="data")
    assert bool(Placement(Random(1)).choose(desk.world, request)) == is_shared
    assert is_given(desk, volume="data", host="b") == is_shared


def test_a_silent_host_may_have_it_for_itself():
    desk = with_volume(SHARED, exports="open-only")
    desk.decide(requests.Seal(subnets=[WIDE["subnet"]]))
    desk.cut("a")
    desk.run(3)
    assert is_given(desk, host="b")
    assert "Only the backup" in desk.provision("new", volume="data", host="b").problem.message


def test_but_not_if_another_shares_it():
    desk = with_volume(SHARED, on_a=holder(shareable="true"), exports="open-only")
    desk.decide(requests.Seal(subnets=[WIDE["subnet"]]))
    desk.cut("b")
    desk.run(3)
    assert is_given(desk, volume="data", host="a")


def test_on_the_operators_word_one_that_nobody_has_is_given_to_many_at_once_and_later():
    desk = with_volume(SHARED, exports="open-only")
    desk.decide(requests.VolumeKind(kind="multi", volumes=["data"]))
    asked = [desk.ask(host, volume="data", host=host) for host in "ab"]
    desk.run(3)
    assert [outcomes.outcome(desk.world.state, each).outcome for each in asked] == ["created"] * 2
    assert is_given(desk, volume="data")


def test_one_whose_type_has_changed_and_that_nobody_has_is_given_out_once():
    """Its reports are those of the test above."""
    desk = with_volume(SHARED, exports="open-only")
    assert [is_given(desk, volume="data", host=host) for host in "ab"] == [True, False]


def test_a_volume_is_held_for_a_vm_that_no_agent_sees():
    problem = with_volume(VOLUME | {"held_for": "shelved"}).provision("new", volume="data").problem
    assert problem and problem.code == "volume-taken" and "shelved" in problem.message


def test_the_hold_ends_if_that_vm_is_seen_without_it():
    assert is_given(with_volume(VOLUME | {"held_for": "shelved"}, on_a=vm("shelved", "a")), volume="data")


@pytest.mark.parametrize("order", [1, -1])
@pytest.mark.parametrize(
    "stricter",
    [{"cidr": "10.0.0.0/29"}, {"gateway_ip": "10.0.0.9"}, {"allocation_pools": "10.0.0.2-10.0.0.5"}],
    ids=str,
)
def test_an_address_is_given_only_if_every_row_of_its_subnet_allows_it(stricter, order):
    desk = cloud(described(*[WIDE | stricter, WIDE][::order]))
    assert not is_given(desk, ip="10.0.0.9") and is_given(desk, ip="10.0.0.4")


@pytest.mark.parametrize("order", [1, -1])
def test_a_silent_host_of_two_kinds_may_have_vms(order):
    twice = [host_row("x"), host_row("x") | {"kind": "switch"}][::order]
    desk = Desk(rows(hosts=[host_row("a"), *twice], subnets=[WIDE]))
    desk.join("a")
    desk.settle()
    assert desk.read("vm", "anything") == "unknown unconfirmed"


def test_an_address_that_is_held_for_such_a_vm_is_released_only_by_name():
    held = [{"subnet": "s", "ip": "10.0.0.8"}, {"subnet": "s", "ip": "10.0.0.9", "held_for": "shelved"}]
    desk = cloud(rows(subnets=[WIDE], ips=held))
    assert [item.title for item in queue(desk.world)] == ["Reserved addresses that can be released: 1"]
    desk.decide(requests.Release(subnet="s"))
    desk.run(1)
    assert is_given(desk, ip="10.0.0.8") and not is_given(desk, ip="10.0.0.9")
    desk.decide(requests.Release(subnet="s", ips=["10.0.0.9"]))
    assert is_given(desk, ip="10.0.0.9")
