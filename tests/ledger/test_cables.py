"""Where a silent host is awaited when the cables do not bear out its rack. Subnet `sN` reaches rack `rN` only."""

from random import Random

import pytest

from rollcall.core.ledger import proofs
from rollcall.core.queries import queue
from rollcall.core.queries.scopes import Scopes
from rollcall.model import requests
from tests.ledger.desk import Desk, host_row, rows, vm

RACKS = {"r1": ["sw1", "a", "x"], "r2": ["sw2", "b"], "r3": ["sw3", "c"]}
SUBNETS = [{"subnet": f"s{n}", "network": f"n{n}", "cidr": "10.0.0.0/24", "racks": f"r{n}"} for n in (1, 2, 3)]


def links(switch, *peers):
    return rows(links=[{"host": switch, "peer": peer} for peer in peers])


def fleet(cables, racks=RACKS, dark=("x",), now_in=None):
    hosts = {host: rack for rack, names in racks.items() for host in names}
    desk = Desk(rows(hosts=[host_row(*each) for each in hosts.items()], subnets=SUBNETS))
    for host, rack in (hosts | (now_in or {})).items():
        if host not in dark:
            desk.join(host, links(host, *cables.get(host, "").split()), rack=rack)
    desk.settle()
    return desk


def awaiting(desk, host="x"):
    """The subnets that wait for the host. A ledger loaded from a snapshot must agree."""

    def ask():
        desk.world.catch_up()
        reaches = {
            each["subnet"]: desk.world.cover.reach(desk.world.topology.subnet(each["subnet"])) for each in SUBNETS
        }
        return " ".join(name for name, reach in reaches.items() if host in reach.missing)

    world, answer = desk.world, ask()
    desk.restart()
    assert ask() == answer
    desk.world = world
    return answer


def without(*hosts):
    return {rack: [host for host in names if host not in hosts] for rack, names in RACKS.items()}


CASES = {
    "at home": ("s1", {"sw1": "a x"}, {}),
    "no cables anywhere": ("s1", {}, {}),
    "scrapped, since every rack shows its hosts": ("s1", {"sw1": "a", "sw2": "b", "sw3": "c"}, {}),
    "a switch lists no cables": ("s1 s2", {"sw1": "a", "sw3": "c"}, {}),
    "a rack has no switch": ("s1 s2", {"sw1": "a", "sw3": "c"}, {"racks": without("sw2")}),
    "a switch leaves a host out": ("s1 s2", {"sw1": "a", "sw2": "sw3", "sw3": "c"}, {}),
    "a switch is dark": ("s1 s2", {"sw1": "a", "sw2": "b", "sw3": "c"}, {"dark": ("x", "sw2")}),
    "a rack's hosts show on another's switch": ("s1", {"sw1": "a", "sw3": "b c"}, {"racks": without("sw2")}),
    "its own switch leaves out a host that is there": ("s1", {"sw1": "sw2"}, {}),
    "its own switch is dark": ("s1", {"sw1": "a"}, {"dark": ("x", "sw1")}),
    "one of its two switches is dark": (
        "s1",
        {"sw1": "a"},
        {"racks": RACKS | {"r1": ["sw1", "sw9", "a", "x"]}, "dark": ("x", "sw9")},
    ),
    "cabled elsewhere": ("s1 s2", {"sw1": "a", "sw2": "b x"}, {}),
    "cabled to both": ("s1", {"sw1": "a x", "sw2": "b x"}, {}),
    "cabled to a switch that serves two racks": ("s1 s2 s3", {"sw1": "a", "sw3": "b c x"}, {"racks": without("sw2")}),
    "its rack shares that switch": ("s1", {"sw2": "a b x"}, {"racks": without("sw1")}),
    "its rack may share that switch": ("s1", {"sw2": "b x"}, {"racks": without("sw1", "a")}),
    "its rack uses another switch": ("s1 s2", {"sw2": "b x", "sw3": "a c"}, {"racks": without("sw1")}),
    "its rack moved with its switch": (
        "s1 s2",
        {"sw1": "a x", "sw2": "b"},
        {"now_in": {"sw1": "r2", "a": "r2"}},
    ),
}


@pytest.mark.parametrize("case", CASES)
def test_a_dark_host_is_awaited_where_it_could_be(case):
    expected, cables, options = CASES[case]
    assert awaiting(fleet(cables, **options)) == expected


def test_an_address_on_a_host_that_moved_to_a_rack_without_cables_is_not_given_out():
    desk = fleet({"sw1": "a", "sw3": "c"})
    assert desk.read("ip", "10.0.0.9", "s2") == "unknown unconfirmed"
    assert [Scopes(desk.world).get(f"rack:r{n}").state for n in (2, 3)] == ["open", "complete"]
    assert desk.provision("elsewhere", subnet="s3").outcome == "created"
    problem = desk.provision("new", subnet="s2", ip="10.0.0.9").problem
    assert problem.code == "subnet-blocked" and problem.evidence == ["no answer from x"]
    assert "One is x: no cable of rack r1 leads to it" in problem.message
    assert "rollcall retire --host x" in problem.next_step
    (item,) = queue.queue(desk.world)
    assert "subnet:s2" in item.blocks and "subnet:s3" not in item.blocks
    assert any("no cable of rack r1 leads to it" in line for line in item.evidence)
    assert item.commands == ["rollcall attest --host x", "rollcall retire --host x"]

    desk.join("x", vm("hidden", "x", ip="10.0.0.9", subnet="s2"), rack="r2")
    desk.roll_call()
    assert desk.provision("again", subnet="s2", ip="10.0.0.9").problem.code == "ip-taken"
    assert desk.provision("other", subnet="s2").outcome == "created"


@pytest.mark.parametrize("act", [requests.Attest, requests.Retire])
def test_the_operators_word_on_the_host_opens_the_subnet(act):
    desk = fleet({"sw1": "a", "sw3": "c"})
    desk.decide(act(hosts=["x"]))
    assert desk.provision("new", subnet="s2").outcome == "created"


def test_a_cable_that_turns_up_narrows_the_wait():
    desk = fleet({"sw1": "a"})
    assert awaiting(desk) == "s1 s2 s3"
    desk.report("sw2", links("sw2", "b"))
    assert awaiting(desk) == "s1 s3"
    desk.report("sw2", links("sw2", "x"))
    assert awaiting(desk) == "s1 s2"
    desk.report("sw1", links("sw1", "x"))
    assert awaiting(desk) == "s1"


def test_a_dark_rack_hides_nobody_once_it_is_attested():
    desk = fleet({"sw1": "a", "sw2": "b", "sw3": "c"})
    desk.cut("sw2")
    desk.decide(requests.Attest(hosts=["sw2"]))
    assert awaiting(desk) == "s1 s2"
    desk.cut("b")
    desk.decide(requests.Attest(racks=["r2"]))
    assert awaiting(desk) == "s1"
    assert proofs.cover_proof(desk.world, desk.world.topology.subnet("s2")) == "attested"


def test_a_host_that_said_its_rack_is_believed_when_it_goes_dark():
    desk = fleet({"sw1": "a", "sw3": "c"}, dark=())
    desk.cut("x")
    assert awaiting(desk) == "s1"


def test_a_host_that_gets_its_first_cable_in_another_rack_while_dark_is_awaited_there():
    desk = fleet({"sw2": "b"}, dark=())
    desk.cut("x")
    desk.report("sw2", links("sw2", "x"))
    assert awaiting(desk) == "s1 s2"


@pytest.mark.parametrize("dark", [(), ("x",)])
def test_a_host_that_is_recabled_while_dark_is_followed(dark):
    desk = fleet({"sw1": "a x", "sw2": "b"}, dark=dark)
    if not dark:
        desk.cut("x")
    assert awaiting(desk) == "s1"
    desk.report("sw1", removed=links("sw1", "x"))
    assert awaiting(desk) == "s1 s3"
    desk.report("sw2", links("sw2", "x"))
    assert awaiting(desk) == "s1 s2"
    assert "x: it is on record in rack r1, but cabled to sw2" in desk.provision("new", subnet="s2").problem.message
    desk.world.claims.compact()
    assert awaiting(desk) == "s1 s2"
    desk.join("x")
    assert awaiting(desk) == ""


def test_a_switch_that_stops_listing_a_host_which_answers_could_hide_another():
    desk = fleet({"sw1": "a", "sw2": "b", "sw3": "c"})
    desk.report("sw2", removed=links("sw2", "b"))
    assert awaiting(desk) == "s1 s2"


def test_retiring_a_switch_unplugs_nothing():
    desk = fleet({"sw2": "b x"})
    desk.cut("sw2")
    desk.decide(requests.Retire(hosts=["sw2"]))
    assert awaiting(desk) == "s1 s2"


def test_a_storage_node_that_reported_without_a_cable_needs_none():
    desk = fleet({"sw1": "a x"}, racks=RACKS | {"r1": ["sw1", "a", "x", "st"]}, dark=())
    desk.cut("st")
    assert awaiting(desk, "st") == "s1"


@pytest.mark.parametrize("seed", range(20))
def test_what_is_cached_never_changes_the_answer(seed):
    random, hosts = Random(seed), [host for names in RACKS.values() for host in names]
    desk, plugged = fleet({}, dark=hosts), set()
    for _ in range(40):
        host, peer = random.choice(hosts), random.choice(hosts)
        if host not in desk.connections:
            if desk.world.topology.agent(host):
                desk.decide(requests.Retire(hosts=[host]))
                plugged = {cable for cable in plugged if cable[0] != host}
            if random.random() < 0.7:
                desk.join(host, rack=random.choice(list(RACKS)))
        elif not host.startswith("sw") or random.random() < 0.1:
            desk.cut(host)
        else:
            desk.report(host, **{"removed" if (host, peer) in plugged else "added": links(host, peer)})
            plugged ^= {(host, peer)}
        awaiting(desk, random.choice(hosts))
