"""Which racks are accounted for, and where a host is awaited. Subnet `sN` reaches rack `rN` only."""

from random import Random

import pytest

from rollcall.model import requests
from rollcall.replica.queries import queue, status
from rollcall.replica.queries.scopes import Scopes
from rollcall.replica.rules.cover.cables import UNLISTED
from rollcall.replica.rules.grants import checks
from tests.ledger.desk import Desk, host_row, rows, vm
from tests.sim.truth import merged

RACKS = {"r1": ["sw1", "a", "x"], "r2": ["sw2", "b"], "r3": ["sw3", "c"]}
SUBNETS = [{"subnet": f"s{n}", "network": f"n{n}", "cidr": "10.0.0.0/24", "racks": f"r{n}"} for n in (1, 2, 3)]
WHOLE = {"sw1": "a x", "sw2": "b", "sw3": "c"}


def links(switch, *peers, **attributes):
    return rows(links=[{"host": switch, "peer": peer, **attributes} for peer in peers])


def fleet(cables, racks=RACKS, dark=("x",), now_in=None, roster=None, stated=SUBNETS):
    """The agent of `c` states the subnets. `roster` is the rack that a roster file gives each host in it."""
    hosts = {host: rack for rack, names in racks.items() for host in names}
    listed = merged(rows(hosts=[host_row(*each) for each in hosts.items()], subnets=SUBNETS), vm("old", "c"))
    desk = Desk(listed, roster=False)
    for host, rack in (hosts | (now_in or {})).items():
        if host not in dark:
            subnets = rows(subnets=stated if host == "c" else [])
            desk.join(host, links(host, *cables.get(host, "").split()), subnets, rack=rack)
    if roster is not None:
        desk.decide(requests.Roster(hosts=[host_row(*each) for each in roster.items()]))
    desk.settle()
    return desk


def awaiting(desk, name="x"):
    """The subnets that wait for the host. A ledger loaded from a snapshot must agree."""

    def ask():
        subnets = (desk.world.topology.subnet(each["subnet"]) for each in SUBNETS)
        return " ".join(subnet.name for subnet in subnets if name in desk.world.cover.reach(subnet).missing)

    return also_after_a_restart(desk, ask)


def calling(desk, name="x"):
    """The subnets whose roll call includes the host, here too with a snapshot."""

    def ask():
        subnets = (desk.world.topology.subnet(each["subnet"]) for each in SUBNETS)
        return " ".join(subnet.name for subnet in subnets if name in (desk.world.cover.members(subnet) or [name]))

    return also_after_a_restart(desk, ask)


def also_after_a_restart(desk, ask):
    world, answer = desk.world, ask()
    desk.restart()
    assert ask() == answer
    desk.world = world
    return answer


def without(*hosts):
    return {rack: [host for host in names if host not in hosts] for rack, names in RACKS.items()}


def having(*hosts):
    return RACKS | {"r1": [*RACKS["r1"], *hosts]}


UNACCOUNTED = {
    "every switch leads to its hypervisors": ("", WHOLE, {}),
    "no cables anywhere": ("s1 s2 s3", {}, {}),
    "a roster stands in for cables": ("", {}, {"roster": {}}),
    "a switch lists no cables": ("s2", {"sw1": "a x", "sw3": "c"}, {}),
    "a switch leaves a hypervisor out": ("s1", WHOLE | {"sw1": "a"}, {}),
    "a switch leaves a storage node out": ("", WHOLE, {"racks": having("st")}),
    "a rack has no switch": ("s2", WHOLE, {"racks": without("sw2")}),
    "an empty list is no evidence": ("s2", WHOLE | {"sw2": ""}, {"racks": without("b")}),
    "a rack that is not meant for guests needs none": ("", WHOLE, {"racks": RACKS | {"core": ["sw-dhcp", "st"]}}),
    "nor does it need a switch": ("", WHOLE, {"racks": RACKS | {"disks": ["st"]}}),
    "a rack uses another's switch": ("", WHOLE | {"sw3": "b c"}, {"racks": without("sw2")}),
    "a hypervisor with no rack and no cable could be anywhere": ("s1 s2 s3", WHOLE, {"now_in": {"d": ""}}),
}


@pytest.mark.parametrize("case", UNACCOUNTED)
def test_a_rack_needs_whole_cables_or_a_roster(case):
    expected, cables, options = UNACCOUNTED[case]
    desk = fleet(cables, dark=(), **options)
    assert awaiting(desk, UNLISTED) == expected
    assert desk.world.cover.hosts_whole() == (not expected)
    assert desk.read("vm", "old") == ("unknown unconfirmed" if expected else "absent")


def test_one_item_names_the_command_that_accounts_for_every_rack():
    desk = fleet({"sw3": "c"}, dark=())
    scopes = Scopes(desk.world)
    assert [scopes.get(name).state for name in ("cloud", "rack:r1", "rack:r3")] == ["open", "open", "complete"]
    assert desk.provision("refused", subnet="s1").problem.code == "subnet-blocked"
    assert desk.provision("elsewhere", subnet="s3").outcome == "created"
    (item,) = queue.queue(desk.world)
    assert item.commands[-1] == "rollcall roster confirm" and item.blocks[:2] == ["subnet:s1", "subnet:s2"]
    assert "Rack r1: no cable leads to a and 1 more." in item.evidence
    desk.decide(requests.Roster())
    assert desk.provision("granted", subnet="s1").outcome == "created"
    assert Scopes(desk.world).get("cloud").state == "complete"


def test_a_silent_switch_is_one_cause_and_blocks_only_the_racks_that_it_serves():
    desk = fleet(WHOLE | {"sw3": "b b2 c"}, racks=RACKS | {"r2": ["b", "b2"]}, dark=())
    desk.cut("sw3")
    assert (awaiting(desk, "sw3"), awaiting(desk, UNLISTED)) == ("s2 s3", "")
    assert desk.read("vm", "old") == "unknown unconfirmed"
    item, dispute = queue.queue(desk.world)
    assert item.id == "silent:r3" and any("roster confirm" in line for line in item.evidence)
    assert "in dispute" in dispute.title
    desk.decide(requests.Attest(hosts=["sw3"]))
    assert awaiting(desk, UNLISTED) == "s2 s3"


def test_the_switch_that_accounts_for_a_rack_must_answer_the_roll_call_too():
    desk = fleet(WHOLE | {"sw3": "b b2 c"}, racks=RACKS | {"r2": ["b", "b2"]}, dark=())
    subnet, asked = desk.world.topology.subnet("s2"), desk.world.state.index
    desk.roll_call("b", "b2", "c")
    assert not desk.world.cover.reach(subnet).covered(asked) and "sw3" in desk.world.cover.members(subnet)
    desk.decide(requests.Roster(hosts=[host_row("b", "r2")]))
    assert desk.provision("new", subnet="s2").outcome == "created"


def rack_of_one(**options):
    """The only hypervisor of r2 uses the switch of r3. It would report the same if it had moved there."""
    return fleet(WHOLE | {"sw3": "b c"}, racks=without("sw2"), dark=(), **options)


def test_a_silent_switch_blocks_a_rack_of_one_that_uses_it():
    desk = rack_of_one()
    desk.cut("sw3")
    assert (awaiting(desk, "sw3"), awaiting(desk, UNLISTED)) == ("s2 s3", "")
    assert desk.read("vm", "old") == "unknown unconfirmed"
    item, dispute = queue.queue(desk.world)
    assert item.id == "silent:r3" and any("roster confirm" in line for line in item.evidence)
    assert dispute.id == "rack-dispute"
    desk.decide(requests.Attest(hosts=["sw3"]))
    assert awaiting(desk, UNLISTED) == "s2 s3"


def test_a_rack_of_one_calls_the_switch_that_it_uses_and_takes_vms_once_a_roster_places_it():
    desk = rack_of_one()
    subnet, asked = desk.world.topology.subnet("s2"), desk.world.state.index
    desk.roll_call("b")
    assert not desk.world.cover.reach(subnet).covered(asked) and "sw3" in desk.world.cover.members(subnet)
    assert desk.provision("refused", subnet="s2").outcome == "refused"
    desk.decide(requests.Roster(hosts=[host_row("b", "r2")]))
    assert desk.provision("new", subnet="s2").outcome == "created" and not queue.queue(desk.world)


def test_cables_say_nothing_of_racks_that_no_list_names():
    desk = Desk()
    desk.join("sw1", links("sw1", "a"))
    desk.join("a", rows(subnets=SUBNETS[:1]))
    desk.settle()
    assert desk.provision("new", subnet="s1").outcome == "created"
    assert desk.read("vm", "other") == "unknown unconfirmed" and not desk.world.cover.hosts_whole()


BARE = {"roster": {}}
PLACES = {
    "at home": ("s1", WHOLE, {}),
    "dark together with its switch": ("s1", WHOLE, {"dark": ("sw1", "a", "x")}),
    "its rack is accounted for without it": ("s1 s2 s3", WHOLE | {"sw1": "a"}, {}),
    "a bare roster does not place it": ("s1 s2 s3", WHOLE | {"sw1": "a"}, BARE),
    "a roster file places it": ("s2", WHOLE | {"sw1": "a"}, {"roster": {"x": "r2"}}),
    "a roster file lists its rack without it": ("s1 s2 s3", WHOLE | {"sw1": ""}, {"roster": {"a": "r1"}}),
    "no cables anywhere": ("s1 s2 s3", {}, BARE),
    "no cables, but a roster file": ("s1", {}, {"roster": {"x": "r1"}}),
    "only a third rack shows its hosts": ("s1 s2", {"sw3": "c"}, BARE),
    "one of its two switches is dark": ("s1", WHOLE | {"sw1": "a"}, {"racks": having("sw9"), "dark": ("x", "sw9")}),
    "cabled elsewhere": ("s1 s2", WHOLE | {"sw1": "a", "sw2": "b x"}, {}),
    "cabled elsewhere than the roster says": ("s1 s2", WHOLE | {"sw1": "a", "sw2": "b x"}, {"roster": {"x": "r1"}}),
    "two racks share its switch": ("s1 s2", {"sw2": "a b x", "sw3": "c"}, {"racks": without("sw1")}),
    "a roster picks one": ("s1", {"sw2": "a b x", "sw3": "c"}, {"racks": without("sw1"), "roster": {"x": "r1"}}),
    "it moved with its switch": ("s1 s2", WHOLE, {"now_in": {"sw1": "r2", "a": "r2"}}),
}


@pytest.mark.parametrize("case", PLACES)
def test_a_dark_host_is_awaited_where_it_could_be(case):
    expected, cables, options = PLACES[case]
    assert awaiting(fleet(cables, **options)) == expected


MOVED, SHARED, NAMELESS = WHOLE | {"sw1": "a", "sw2": "b x"}, {"sw2": "a b x", "sw3": "c"}, {"now_in": {"x": ""}}
ALONE, CORE = RACKS | {"r1": ["x"]}, {"core": ["sw9"]}
# The subnets that call it, and those that may put a VM on it.
ANSWERING = {
    "at home": ("s1", "s1", WHOLE, {}),
    "it names no rack, and its cable is at home": ("s1", "s1", WHOLE, NAMELESS),
    "a roster puts it elsewhere": ("s1 s2", "", {}, {"roster": {"x": "r2"}}),
    "it names no rack, and a roster moves it": ("s2", "s2", {}, NAMELESS | {"roster": {"x": "r2"}}),
    "cabled elsewhere": ("s1 s2", "", MOVED, {}),
    "it names no rack, and is cabled elsewhere": ("s1 s2", "", MOVED, NAMELESS),
    "cabled elsewhere than the roster says": ("s1 s2", "", MOVED, {"roster": {"x": "r1"}}),
    "it was its rack's only host": ("s1 s2", "", {"sw2": "b x", "sw3": "c"}, {"racks": ALONE}),
    "a roster says that it still is": ("s1 s2", "s1", {"sw2": "b x"}, {"racks": ALONE, "roster": {"x": "r1"}}),
    "all have left their rack's switch": ("s1 s2", "", SHARED, {}),
    "its switch has no rack of hosts": ("s1", "", {"sw2": "b", "sw3": "c", "sw9": "x"}, {"racks": ALONE | CORE}),
    "cabled to two racks": ("s1 s2", "s1", WHOLE | {"sw2": "b x"}, {}),
    "two racks share its switch": ("s1 s2", "", SHARED, {"racks": without("sw1")}),
    "a roster picks one": ("s1", "s1", SHARED, {"racks": without("sw1"), "roster": {"x": "r1"}}),
    "a bare roster confirms its own word": ("s1", "s1", {}, BARE),
    "only the backup places it": ("s1 s2", "s1", {"sw3": "c"}, NAMELESS | BARE),
}


@pytest.mark.parametrize("case", ANSWERING)
def test_a_host_that_answers_counts_where_it_could_be(case):
    expected, hosting, cables, options = ANSWERING[case]
    desk = fleet(cables, dark=(), **options)
    assert calling(desk) == expected
    for name in ("s1", "s2", "s3"):
        asked = desk.world.state.index
        desk.roll_call(*(host for host in desk.connections if host != "x"))
        assert desk.world.cover.reach(desk.world.topology.subnet(name)).covered(asked) == (name not in expected)
        outcome = desk.provision(name, subnet=name, host="x")
        assert outcome.outcome == "created" if name in hosting else outcome.problem.code == "host-out-of-reach"
    rack = options.get("now_in", {}).get("x", "r1")
    desk.report("x", rows(hosts=[host_row("x", rack) | {"unsure": "ips"}]), rows(hosts=[host_row("x", rack)]))
    assert awaiting(desk) == expected


def test_a_host_whose_cable_is_pulled_may_answer_from_any_rack_without_whole_cables():
    desk = fleet({"sw1": "a x", "sw3": "c"}, dark=(), roster={})
    assert calling(desk) == "s1"
    desk.report("sw1", removed=links("sw1", "x"))
    assert calling(desk) == "s1 s2"


def test_a_vm_that_hides_its_ports_holds_up_every_rack_that_its_host_could_be_in():
    desk, hider = fleet(MOVED, dark=()), rows(vms=[{"vm": "hider", "host": "x", "unsure": "ports"}])
    assert awaiting(desk) == ""
    desk.report("x", hider)
    assert awaiting(desk) == "s1 s2"
    desk.report("x", removed=hider, why="deleted")
    assert awaiting(desk) == ""


def test_a_host_in_dispute_takes_vms_once_its_setting_is_mended():
    desk = fleet({}, dark=(), roster={"x": "r2"})
    problem = desk.provision("early", subnet="s2", host="x").problem
    assert "on record in rack r1, but the roster puts it in r2" in problem.message and "`rack`" in problem.next_step
    desk.report("x", rows(hosts=[host_row("x", "r2")]), rows(hosts=[host_row("x", "r1")]))
    assert calling(desk) == "s2" and desk.provision("late", subnet="s2", host="x").outcome == "created"


def test_a_subnet_that_reaches_both_racks_may_use_a_host_in_dispute():
    desk = fleet(MOVED, dark=(), stated=[SUBNETS[0] | {"racks": "r1 r2"}])
    assert desk.provision("new", subnet="s1", host="x").outcome == "created"


@pytest.mark.parametrize(("cables", "expected"), [({"sw2": "b sw9"}, "s1 s2"), ({}, "s1 s2 s3")])
def test_a_dark_switch_can_move_like_any_host(cables, expected):
    assert awaiting(fleet(WHOLE | cables, racks=having("sw9"), dark=("sw9",)), "sw9") == expected


@pytest.mark.parametrize(("switch", "expected"), [("sw2", "s2"), ("sw-core", "s1 s2 s3")])
def test_a_host_that_only_a_cable_names_is_placed_only_by_a_racks_own_switch(switch, expected):
    desk = fleet(WHOLE, racks=RACKS | {"core": ["sw-core"]}, dark=())
    desk.report(switch, links(switch, "new"))
    assert awaiting(desk, "new") == expected


def test_an_address_on_a_host_that_moved_unseen_is_not_given_out():
    desk = fleet(WHOLE | {"sw1": "a"})
    assert desk.read("ip", "10.0.0.9", "s2") == "unknown unconfirmed"
    problem = desk.provision("new", subnet="s2", ip="10.0.0.9").problem
    assert problem.code == "subnet-blocked" and problem.evidence == ["no answer from x"]
    assert "One is x: rack r1 is accounted for without it" in problem.message
    assert "rollcall retire --host x" in problem.next_step
    (item,) = queue.queue(desk.world)
    assert "subnet:s2" in item.blocks and "rack:r2" in item.blocks
    assert any("moved or been scrapped" in line for line in item.evidence)

    desk.join("x", vm("hidden", "x", ip="10.0.0.9", subnet="s2"), rack="r2")
    desk.report("sw2", links("sw2", "x"))
    desk.roll_call()
    assert desk.provision("again", subnet="s2", ip="10.0.0.9").problem.code == "ip-taken"
    assert desk.provision("other", subnet="s2").outcome == "created"


@pytest.mark.parametrize(
    "word", [requests.Attest(hosts=["x"]), requests.Retire(hosts=["x"]), requests.Roster(hosts=[host_row("x")])]
)
def test_the_operators_word_on_the_host_opens_the_subnet(word):
    desk = fleet(WHOLE | {"sw1": "a"})
    desk.decide(word)
    assert desk.provision("new", subnet="s2").outcome == "created"


def test_a_registrar_keeps_its_subnet_open_while_a_host_is_lost():
    desk = fleet(WHOLE | {"sw1": "a"}, stated=[])
    desk.report("sw2", rows(subnets=[SUBNETS[1] | {"registrar": "sw2"}]))
    assert desk.provision("new", subnet="s2").proof == "registrar"


def test_a_reach_that_only_the_backup_states_is_fleet_wide():
    desk = fleet(WHOLE, stated=SUBNETS[:2])
    assert awaiting(desk) == "s1 s3"
    assert desk.provision("new", subnet="s3").problem.code == "subnet-blocked"
    desk.report("c", rows(subnets=SUBNETS[2:]))
    assert awaiting(desk) == "s1"


def test_a_dark_rack_hides_nobody_once_it_is_attested_with_its_switch():
    desk = fleet(WHOLE, dark=("sw1", "a", "x"))
    subnet = desk.world.topology.subnet("s1")
    assert [item.id for item in queue.queue(desk.world)] == ["silent:r1"]
    desk.decide(requests.Attest(racks=["r1"]))
    desk.roll_call()
    assert checks.cover_proof(desk.world, subnet) == "attested" and not desk.world.cover.hosts_whole()


def test_a_roster_confirms_the_rack_that_a_host_gave_itself():
    desk = fleet({}, dark=(), roster={})
    desk.cut("x")
    assert awaiting(desk) == "s1"
    desk.report("sw2", links("sw2", "x"))
    assert awaiting(desk) == "s1 s2"


@pytest.mark.parametrize("roster", [None, {}])
@pytest.mark.parametrize("dark", [(), ("x",)])
def test_a_host_that_is_recabled_while_dark_is_followed(dark, roster):
    desk = fleet(WHOLE, dark=dark, roster=roster)
    if not dark:
        desk.cut("x")
    assert awaiting(desk) == "s1"
    desk.report("sw1", removed=links("sw1", "x"))
    assert awaiting(desk) == "s1 s2 s3"
    desk.report("sw2", links("sw2", "x"))
    assert awaiting(desk) == "s1 s2"
    desk.world.claims.compact()
    assert awaiting(desk) == "s1 s2"
    desk.join("x")
    assert awaiting(desk) == ""


def test_a_switch_that_stops_listing_a_host_which_answers_could_hide_another():
    desk = fleet(WHOLE)
    desk.report("sw2", removed=links("sw2", "b"))
    assert awaiting(desk, UNLISTED) == "s2"


def test_a_retired_switch_accounts_for_nothing():
    desk = fleet(WHOLE, dark=())
    desk.cut("sw2")
    desk.decide(requests.Retire(hosts=["sw2"]))
    assert awaiting(desk, UNLISTED) == "s2"


def test_a_storage_node_that_reported_without_a_cable_needs_none():
    desk = fleet(WHOLE, racks=having("st"), dark=())
    desk.cut("st")
    assert awaiting(desk, "st") == "s1"


@pytest.mark.parametrize("rack", ["Rack 1", "Rack  1", " 1"])
def test_a_reach_may_name_a_rack_with_a_space(rack):
    hosts = rows(hosts=[host_row("a", rack), host_row("x", rack), host_row("b", "r2"), host_row("c", "r3")])
    desk = Desk(hosts)
    desk.join("a", rows(subnets=[SUBNETS[0] | {"racks": f"r2 {rack}"}]), rack=rack)
    desk.join("b", rack="r2")
    desk.settle()
    for _ in range(2):
        assert desk.read("ip", "10.0.0.5", "s1") == "unknown unconfirmed"
        assert desk.world.topology.subnet("s1").racks == (rack, "r2") and not desk.world.topology.empty_racks()
        desk.restart()
    desk.join("x", rack=rack)
    desk.decide(requests.Roster(hosts=[host_row("c", "r3")]))
    assert desk.provision("new", subnet="s1", host="a").outcome == "created"


@pytest.mark.parametrize("seed", range(20))
def test_what_is_cached_never_changes_the_answer(seed):
    random, hosts = Random(seed), [host for names in RACKS.values() for host in names]
    desk, plugged = fleet({}, dark=set(hosts) - {"c"}), set()
    hosts.remove("c")
    for _ in range(50):
        host, peer = random.choice(hosts), random.choice([*hosts, "c", "alias"])
        if random.random() < 0.02:
            desk.decide(requests.Roster(hosts=[host_row(host, random.choice(list(RACKS)))] * random.randint(0, 1)))
        elif host not in desk.connections:
            if random.random() < 0.3:
                desk.decide(random.choice([requests.Attest, requests.Readmit])(hosts=[host]))
                continue
            if desk.world.topology.agent(host):
                desk.decide(requests.Retire(hosts=[host]))
                plugged = {cable for cable in plugged if cable[0] != host}
            if random.random() < 0.7:
                desk.connect(host)
                row = host_row(host, random.choice(list(RACKS))) | {"aliases": random.choice(["", "alias"])}
                desk.report(host, rows(hosts=[row]))
        elif not host.startswith("sw") or random.random() < 0.1:
            desk.cut(host)
        else:
            desk.report(host, **{"removed" if (host, peer) in plugged else "added": links(host, peer)})
            plugged ^= {(host, peer)}
        for name in (random.choice(hosts), "alias", UNLISTED):
            awaiting(desk, name)
            calling(desk, name)


def test_a_dispute_about_a_rack_is_shown_until_it_is_mended():
    desk, dispute = fleet(MOVED, dark=()), "it is on record in rack r1, but its cable to sw2 puts it in r2"
    assert {view.host: view.detail for view in status.hosts(desk.world) if view.detail} == {"x": dispute}
    (item,) = queue.queue(desk.world)
    assert item.id == "rack-dispute" and f"x: {dispute}." in item.evidence
    desk.decide(requests.Roster(hosts=[host_row("x", "r2")]))
    assert "the roster puts it in r2" in queue.queue(desk.world)[0].evidence[0]
    desk.report("x", rows(hosts=[host_row("x", "r2")]), rows(hosts=[host_row("x", "r1")]))
    desk.roll_call()
    assert not queue.queue(desk.world) and not any(view.detail for view in status.hosts(desk.world))


@pytest.mark.parametrize("case", ANSWERING)
def test_every_host_with_a_rival_rack_is_found(case):
    _, hosting, cables, options = ANSWERING[case]
    desk = fleet(cables, dark=(), **options)
    assert ("x" in also_after_a_restart(desk, lambda: desk.world.cover.disputed())) == (not hosting)


R1 = ("sw1", "a", "x")
# The cables, who is dark besides `x`, other options, and whom a word on r1 takes in.
WORD_ON_A_RACK = {
    "all dark": (WHOLE, R1, {}, "a sw1 x"),
    "cabled elsewhere": (MOVED, R1, {}, "a sw1"),
    "left out by the rack's switch": (WHOLE | {"sw1": "a"}, ("a", "x"), {}, "a"),
    "the racks share a switch": (SHARED, R1, {"racks": without("sw1")}, ""),
    "and a roster says so": (SHARED, R1, {"racks": without("sw1"), "roster": {"a": "r1", "x": "r1"}}, "a x"),
}


@pytest.mark.parametrize("act", [requests.Attest, requests.Retire])
@pytest.mark.parametrize("case", WORD_ON_A_RACK)
def test_a_word_on_a_rack_leaves_out_those_that_have_left_it(act, case):
    cables, dark, options, expected = WORD_ON_A_RACK[case]
    desk = fleet(cables, dark=dark, **options)
    desk.decide(act(racks=["r1"]))
    assert sorted(desk.world.state.operator.attested | desk.world.state.map.retired) == expected.split()


def test_a_host_that_has_left_its_rack_must_be_named_or_be_in_another_that_is():
    desk = fleet(MOVED)
    assert "seem to have left" in desk.decide(requests.Attest(racks=["r1"])).message
    assert "rollcall attest --host x" in queue.queue(desk.world)[0].commands
    for what in (requests.Attest(racks=["r1", "r2"]), requests.Attest(racks=["r1"], hosts=["x"])):
        assert desk.decide(what).count == desk.decide(requests.Readmit(racks=["r1"])).count == 1


def test_a_roster_places_a_host_until_its_cable_is_pulled():
    desk, roster = fleet(WHOLE, roster={"x": "r1"}), requests.Roster(hosts=[host_row("x", "r1")])
    for _ in range(2):
        assert awaiting(desk) == "s1"
        desk.report("sw1", removed=links("sw1", "x"))
        assert awaiting(desk) == "s1 s2 s3"
        desk.decide(roster)
        assert awaiting(desk) == "s1"
        desk.report("sw1", links("sw1", "x"))
