"""A choice that was made before its request was logged is dropped if an answer brings what only the planner weighs."""

from random import Random

import pytest

from rollcall.model import requests
from rollcall.replica.decide.provision.placement import Placement
from rollcall.replica.facts import entries
from rollcall.replica.facts.requests import outcomes
from tests.ledger.desk import Desk, host_row, new_id, rows
from tests.ledger.test_addresses import WIDE, cloud, described
from tests.ledger.test_backup_doubts import ATTACHED, SHARED, holder, with_volume

SERVED = WIDE | {"registrar": "sw"}


def ask(desk, chosen_in=None, **terms):
    request = requests.Provision(
        request=f"{desk.state.history.era}-r", vm=new_id("web"), subnet="s", vcpus=1, ram_mb=1, **terms
    )
    choice = Placement(Random(1)).choose((chosen_in or desk).world, request)
    desk.commit(entries.Ask(request, choice=choice))
    return request


def ending(desk, request):
    desk.run(12)
    answer = outcomes.outcome(desk.world.state, request)
    return answer.problem.code if answer.problem else answer.outcome


def links(switch, *peers):
    return rows(links=[{"host": switch, "peer": peer} for peer in peers])


def volume_is_no_longer_shared():
    """The VM on `a` now has it for itself."""
    desk = with_volume(SHARED, on_a=holder(protocol="rbd", shareable="true"))
    desk.decide(requests.Seal(subnets=["s"]))
    old, new = (rows(attachments=[ATTACHED | {"protocol": "rbd"} | more]) for more in ({"shareable": "true"}, {}))
    return desk, {"volume": "data", "host": "a"}, ("a", new, old)


def host_has_moved():
    """The roster has it in r1, but the registrar, which is the switch of r2, now leads to it."""
    racks = {"a": "r1", "b": "r1", "c": "r1", "sw1": "r1", "sw": "r2"}
    hosts = [host_row(*each) for each in racks.items()]
    desk = Desk(rows(hosts=hosts))
    own = {"sw1": links("sw1", "b", "c"), "sw": described(SERVED | {"racks": "r1"})}
    for host, rack in racks.items():
        desk.join(host, own.get(host, {}), rack=rack)
    desk.decide(requests.Roster(hosts=hosts))
    desk.settle()
    return desk, {"host": "a"}, ("sw", links("sw", "a"))


def subnet_may_overlap():
    """It states no network, and a silent host could hold any of its addresses."""
    desk = cloud({}, dark=["dark"], sw=described(SERVED))
    return desk, {"host": "a"}, ("a", described({"subnet": "t", "cidr": WIDE["cidr"]}))


@pytest.mark.parametrize("case", ["news", "news and a snapshot", "no news"])
@pytest.mark.parametrize(
    ("story", "code"),
    [
        (volume_is_no_longer_shared, "volume-taken"),
        (host_has_moved, "host-out-of-reach"),
        (subnet_may_overlap, "subnet-blocked"),
    ],
)
def test_the_planner_decides_if_an_answer_brings_a_doubt(story, code, case):
    desk, terms, news = story()
    request = ask(desk, **terms)
    assert desk.state.requests.jobs[request.vm].choice
    if case != "no news":
        desk.report(*news)
    if case == "news and a snapshot":
        desk.restart()
    desk.roll_call()
    desk.plan()
    is_granted = not case.startswith("news")
    assert bool(desk.world.reserved.addresses) == is_granted
    assert ending(desk, request) == ("created" if is_granted else code)
