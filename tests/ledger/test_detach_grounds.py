"""A volume is taken from one of two VMs only once its node has answered, and a machine shows it to be single-attach."""

import shlex

import pytest

from rollcall.agent.machines.script import Script
from rollcall.agent.machines.settings import Exec
from rollcall.model import requests
from rollcall.model.errors import Refused
from rollcall.replica.queries import plans
from rollcall.replica.queries.queue import queue
from tests.ledger.desk import Desk, host_row, rows, vm
from tests.ledger.test_grounds import answer, approved, ending, finish, refusal, resolving, sent, start

GOAL = resolving(requests.Ref(kind="volume", id="d"), "v")
CLASS = requests.Goal(goal="conflicts", like="double-attachments", keep="backup")
DETACH = [("b", "detach")]
UNSEEN = rows(volumes=[{"volume": "d", "host": "st", "size_gb": "1", "unseen": "multiattach"}])  # As with RBD and tgt.
BY_HAND = {"device": "vdb", "bus": "virtio", "protocol": "rbd"}  # A libvirt disk with no <shareable/>.
DISK = BY_HAND | {"shareable": "false"}  # Such a disk of nova's.
SHAREABLE = DISK | {"shareable": "true"}
BASE = {"device": "vda", "protocol": "rbd", "shareable": "true", "features": "backing-store"}


def volume(multiattach):
    return rows(volumes=[{"volume": "d", "host": "st", "size_gb": "1", "multiattach": multiattach}])


def attached_twice(*served, dark=False):
    desk = Desk(rows(hosts=[host_row(host) for host in ("a", "b", "st")]))
    desk.join("a", vm("v", "a", volume="d"))
    desk.join("b", vm("w", "b", volume="d"))
    if not dark:
        desk.join("st", *served)
    desk.settle()
    return desk


def holder(name, host, about):
    return vm(name, host) | rows(attachments=[{"volume": "d", "vm": name, "host": host} | about])


def shared(on_a, on_b, served=UNSEEN, *, is_listed=True):
    """If the backup has the volume, it is single-attach there, and VM v has it."""
    backup = volume("false") | vm("v", "a", volume="d") if is_listed else {}
    desk = Desk(rows(hosts=[host_row(host) for host in ("a", "b", "st")]) | backup)
    desk.join("a", holder("v", "a", on_a))
    desk.join("b", holder("w", "b", on_b))
    desk.join("st", served)
    desk.settle()
    desk.now += 20
    desk.roll_call()
    return desk


def conflict(desk):
    (item,) = [item for item in queue(desk.world) if item.cause == "conflict"]
    return item


def test_the_queue_names_the_node_that_is_awaited_and_offers_no_plan():
    desk = attached_twice(dark=True)
    desk.now += 20
    desk.roll_call()
    assert refusal(desk, GOAL) == "host-unreachable"
    (item,) = [item for item in queue(desk.world) if item.cause == "conflict"]
    assert any("st has not said whether volume d is multi-attach" in line for line in item.evidence)
    assert not any("resolve" in line for line in item.commands)
    desk.join("st", volume("false"))
    start(desk, approved(desk, GOAL))
    answer(desk)
    assert sent(desk) == DETACH


def test_the_last_word_of_a_silent_node_is_not_enough():
    desk = attached_twice(volume("false"))
    desk.cut("st")
    assert refusal(desk, GOAL) == "host-unreachable"


def test_a_volume_that_no_node_has_can_be_resolved_if_a_host_shows_its_kind():
    assert refusal(attached_twice(), GOAL) == "may-be-shared"
    desk = shared(DISK, {}, {}, is_listed=False)
    start(desk, approved(desk, GOAL))
    answer(desk)
    assert sent(desk) == DETACH


@pytest.mark.parametrize("served", [{}, volume("false")], ids=["unreported", "retyped"])
def test_the_step_waits_for_the_node(served):
    desk = attached_twice(served) if served else shared(DISK, DISK, served, is_listed=False)
    start(desk, file := approved(desk, GOAL))
    desk.roll_call("a", "b")
    assert not sent(desk)
    desk.report("st", volume("true"), served)
    answer(desk)
    assert not sent(desk) and "was not sent" in ending(desk, file)


def test_the_step_lapses_if_the_node_has_gone_silent():
    desk = attached_twice(volume("false"))
    file = approved(desk, GOAL)
    desk.cut("st")
    start(desk, file)
    answer(desk)
    assert sent(desk) == []


@pytest.mark.parametrize("is_listed", [True, False], ids=["retyped", "newer than the backup"])
@pytest.mark.parametrize(
    ("on_a", "on_b"),
    [
        ({}, {}),
        ({"protocol": "rbd"}, {"protocol": "rbd"}),
        (SHAREABLE, {}),
        (SHAREABLE, DISK),
        (BY_HAND | {"readonly": "true"}, {}),
        (BY_HAND, BY_HAND),
        (BASE, {}),
    ],
)
def test_no_detach_is_offered_if_the_node_cannot_see_the_kind(on_a, on_b, is_listed):
    desk = shared(on_a, on_b, is_listed=is_listed)
    assert not [line for item in queue(desk.world) for line in item.commands if "resolve" in line]
    assert any("Check its type" in line for line in conflict(desk).evidence)
    assert refusal(desk, GOAL) == "may-be-shared"
    with pytest.raises(
        Refused, match="no machine shows that the volume is single-attach" if is_listed else "no single"
    ):
        plans.draft(desk.world, CLASS)


@pytest.mark.parametrize("goal", [GOAL, CLASS], ids=["resolve", "class"])
@pytest.mark.parametrize(
    ("on_a", "on_b", "served"),
    [
        (DISK, DISK, UNSEEN),
        (DISK, {}, UNSEEN),
        ({}, DISK, UNSEEN),
        ({"shareable": "false"}, {}, UNSEEN),
        (BASE, DISK, UNSEEN),
        (SHAREABLE, {}, volume("false")),
    ],
)
def test_a_volume_that_a_machine_shows_to_be_single_attach_is_resolved(on_a, on_b, served, goal):
    desk = shared(on_a, on_b, served)
    assert [line.split()[1] for line in conflict(desk).commands] == ["explain", "resolve", "resolve"]
    start(desk, approved(desk, goal))
    answer(desk)
    assert sent(desk) == DETACH


@pytest.mark.parametrize(("at", "host"), [(1, "a"), (2, "b")])
def test_the_queue_names_a_detach_that_ends_the_conflict(at, host):
    desk = shared({}, {})
    _, _, goal, name, _, within, *_ = shlex.split(line := conflict(desk).commands[at])
    assert line == f"rollcall plan detach {name} --volume d --out plan.json"
    ref = requests.Ref(kind="attachment", id=name, within=within)
    start(desk, file := approved(desk, requests.Goal(goal=goal, ref=ref)))
    answer(desk)
    finish(desk, host)
    desk.run(2, obey=False)
    assert ending(desk, file) == "done" and not [item for item in queue(desk.world) if item.cause == "conflict"]


def test_the_queue_names_no_detach_that_would_be_refused():
    assert conflict(shared({"cannot": "detach"}, {})).commands[1:] == [
        "rollcall plan detach w --volume d --out plan.json",
        "rollcall volume kind single d",
        "rollcall volume kind multi d",
    ]
    (desk := shared({}, {})).cut("a")
    assert not conflict(desk).commands[1:]


def test_the_step_lapses_if_its_kind_has_come_into_doubt():
    desk = shared(DISK, {})
    file = approved(desk, GOAL)
    before, after = ({"attachments": holder("v", "a", about)["attachments"]} for about in (DISK, SHAREABLE))
    desk.report("a", after, before)
    start(desk, file)
    answer(desk)
    assert sent(desk) == []


def test_the_operators_word_lets_a_plan_be_drafted_and_a_contrary_one_ends_it():
    desk = shared(BY_HAND, BY_HAND)
    desk.decide(requests.VolumeKind(kind="single", volumes=["d"]))
    file = approved(desk, GOAL)
    desk.decide(requests.VolumeKind(kind="multi", volumes=["d"]))
    start(desk, file)
    answer(desk)
    assert sent(desk) == [] and not [item for item in queue(desk.world) if item.cause == "conflict"]


def test_no_detach_is_offered_if_a_script_leaves_out_the_kind_of_a_volume_that_has_become_multiattach(tmp_path):
    command = ["echo", '{"volumes": [{"volume": "d", "size_gb": 1}], "exports": []}']
    served = {"volumes": Script("st", Exec(command=command, timeout_s=60), tmp_path).read().tables["volumes"]}
    assert not [line for line in conflict(shared({}, {}, served)).commands if "resolve" in line]


def test_a_plan_goes_on_without_the_disk_that_showed_the_kind():
    desk = shared(DISK, {})
    file = approved(desk, GOAL)
    before, after = ({"attachments": holder("v", "a", about)["attachments"]} for about in (DISK, {}))
    desk.report("a", after, before)
    start(desk, file)
    answer(desk)
    assert sent(desk) == DETACH
