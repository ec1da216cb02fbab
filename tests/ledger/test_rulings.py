"""A ruling is void if something that contradicts it is logged before it. Nothing else holds it up."""

from random import Random

import pytest
from msgspec.structs import replace

from rollcall.model import requests
from rollcall.model.protocol import agent, gateway
from rollcall.replica.decide import history
from rollcall.replica.decide.planner import Planner
from rollcall.replica.facts import effects, entries
from rollcall.replica.facts.fleet import sessions
from tests.ledger.desk import Desk, effects_in, host_row, new_id, rows, vm
from tests.sim.truth import merged

IP = "10.0.0.5"
RACKS = {"a": "r1", "b": "r1", "st": "r1", "far": "r2"}


def subnet(name, network, cidr="10.0.0.0/24", racks="r2"):
    return rows(subnets=[{"subnet": name, "network": network, "cidr": cidr, "racks": racks}])


def cloud(cidr="10.0.0.0/24"):
    desk = Desk(rows(hosts=[host_row(*each) for each in RACKS.items()]))
    volume = rows(volumes=[{"volume": "disk", "host": "st", "size_gb": "1", "multiattach": "false"}])
    own = {"a": subnet("s", "n", cidr, "r1"), "far": subnet("theirs", "other"), "st": volume}
    for host, rack in RACKS.items():
        desk.join(host, own.get(host, {}), rack=rack)
    desk.settle()
    return desk


def judged(desk):
    """What a leader would propose now. It is not logged."""
    return [each for each in Planner(Random(1), desk.now).plan(desk.world, desk.now) if type(each) is entries.Judged]


def about_to_grant(desk, **terms):
    request = desk.ask("web", **{"ip": IP, "host": "a"} | terms)
    desk.roll_call()
    (entry,) = judged(desk)
    assert type(effects_in([entry])[0]) is effects.Granted
    return request.vm, entry


def is_granted(desk, name, entry):
    desk.log_only(entry)
    return bool(desk.state.requests.jobs[name].orders)


def becomes_unsure(desk, host):
    row = host_row(host, RACKS[host])
    desk.report(host, rows(hosts=[row | {"unsure": "vms"}]), rows(hosts=[row]))


def on_our_network(tables):
    return tables | rows(ports=[{"port": "x-port", "host": "far", "vm": "x", "network": "n"}])


CONTRARY = {
    "a claim": lambda desk: desk.report("b", vm("x", "b", ip=IP)),
    "a claim that came and went": lambda desk: desk.report("b", passed=vm("x", "b", ip=IP), why="migrated"),
    "a claim in any subnet": lambda desk: desk.report("far", vm("x", "far", ip=IP, subnet="*")),
    "a claim in an unknown subnet": lambda desk: desk.report("far", vm("x", "far", ip=IP, subnet="new")),
    "a claim filed astray": lambda desk: desk.report("far", on_our_network(vm("x", "far", ip=IP, subnet="theirs"))),
    "its VM id": lambda desk: desk.report("far", vm(new_id("web"), "far")),
    "an overlapping subnet": lambda desk: desk.report("far", subnet("new", "n", "10.0.0.0/16")),
    "one with no network": lambda desk: desk.report("far", subnet("new", "")),
    "a doubt in its reach": lambda desk: becomes_unsure(desk, "b"),
    "a withdrawn trust": lambda desk: desk.commit(entries.Withdraw(100, "s", "reach", "a stray claim")),
    "a new session of its host": lambda desk: desk.connect("a"),
    "another ruling": lambda desk: desk.decide(requests.RollCall()),
    "an election": lambda desk: desk._append("lead", b"nonce-2"),
    "a cold start": lambda desk: desk._append("cold", b"nonce-2"),
    "a rollback": lambda desk: desk.say("b", agent.Declined(desk.source("b").session, "continuity", 100)),
}
HARMLESS = {
    "nothing": lambda desk: None,
    "another address of its subnet": lambda desk: desk.report("a", vm("x", "a", ip="10.0.0.6")),
    "its address on another network": lambda desk: desk.report("far", vm("x", "far", ip=IP, subnet="theirs")),
    "its range on another network": lambda desk: desk.report("far", subnet("new", "third")),
    "one more voice for its subnet": lambda desk: desk.report("b", subnet("s", "n", racks="r1")),
    "a doubt elsewhere": lambda desk: becomes_unsure(desk, "far"),
    "a silence in its reach": lambda desk: desk.cut("b"),
    "a new host": lambda desk: desk.join("new", vm("x", "new"), rack="r3"),
}


@pytest.mark.parametrize("replica", ["leader", "restarted", "compacted"])
@pytest.mark.parametrize("news", CONTRARY | HARMLESS)
def test_only_contrary_news_voids_a_grant(news, replica):
    name, entry = about_to_grant(desk := cloud())
    (CONTRARY | HARMLESS)[news](desk)
    {"restarted": desk.restart, "compacted": desk.world.claims.compact}.get(replica, bool)()
    assert is_granted(desk, name, entry) == (news in HARMLESS)


@pytest.mark.parametrize(
    "news",
    [
        lambda desk: desk.report("far", vm("x", "far", volume="disk")),
        lambda desk: desk.report("st", rows(exports=[{"volume": "disk", "host": "st", "client": "b"}])),
        lambda desk: desk.report("st", removed={"volumes": desk.world.claims.rows_of(desk.source("st"))["volumes"]}),
        lambda desk: becomes_unsure(desk, "far"),
    ],
    ids=["attached", "exported", "gone", "a doubt anywhere"],
)
def test_so_does_news_of_its_volume(news):
    name, entry = about_to_grant(desk := cloud(), volume="disk")
    news(desk)
    assert not is_granted(desk, name, entry)


def test_a_ruling_counts_once_and_only_in_its_own_history():
    name, entry = about_to_grant(desk := cloud())
    assert not is_granted(desk, name, replace(entry, at=replace(entry.at, nonce=b"lost")))
    assert is_granted(desk, name, entry) and is_granted(desk, name, entry) and len(desk.source("a").tasks) == 1


@pytest.mark.parametrize("terms", [{"ip": IP}, {"volume": "disk"}, {"host": "a", "vcpus": 9}])
def test_two_requests_that_are_judged_together_do_not_get_one_thing(terms):
    desk = cloud()
    names = [desk.ask(name, **terms).vm for name in ("one", "two")]
    desk.roll_call()
    desk.log_only(*judged(desk))
    assert [bool(desk.state.requests.jobs[name].orders) for name in names] == [True, False]


def test_a_small_subnet_is_filled_by_one_entry_whatever_else_is_logged_meanwhile():
    desk = cloud("10.0.0.0/28")
    names = [desk.ask(f"vm{number}", vcpus=1).vm for number in range(12)]
    desk.roll_call()
    (entry,) = judged(desk)
    for number in range(1, 15):
        desk.join(f"new{number}", vm(f"x{number}", f"new{number}", ip=f"10.0.0.{number}", subnet="theirs"), rack="r2")
        desk.send(gateway.Quiet(desk.connections["st"], bool(number % 2)))
    desk.log_only(entry)
    assert len({ip for name in names for ip in desk.state.requests.jobs[name].ips}) == 12


def asks_for_leave(desk):
    name, entry = about_to_grant(desk)
    desk.log_only(entry)
    desk.judge = lambda: None
    desk.report("a", intent=desk.source("a").tasks[0].order.id)
    return name, desk.judged()


def hears_that_it_is_saved(desk):
    source = desk.source("a")
    return 0 < sessions.standing(desk.state, sessions.connection_of(desk.state, source)).saved == source.sequence


def test_an_agent_has_leave_only_once_that_is_logged():
    name, entry = asks_for_leave(desk := cloud())
    desk.restart()
    assert not hears_that_it_is_saved(desk) and not desk.state.requests.jobs[name].had_leave
    desk.log_only(entry)
    assert hears_that_it_is_saved(desk) and desk.state.requests.jobs[name].had_leave


def test_and_never_if_its_address_is_claimed_first():
    name, entry = asks_for_leave(desk := cloud())
    desk.report("b", vm("x", "b", ip=IP))
    desk.log_only(entry)
    assert not hears_that_it_is_saved(desk)
    Desk.judge(desk)
    source = desk.source("a")
    assert source.session != source.tasks[0].session and not desk.state.requests.jobs[name].had_leave


def about_to_decide(desk, what, kind):
    desk.judge = lambda: None
    desk.commit(entries.Decide("operator", requests.Decision(id="d", what=what)))
    while kind not in map(type, effects_in(planned := judged(desk))):
        for entry in planned:
            desk.log_only(entry)
    return planned[0]


@pytest.mark.parametrize(("what", "kind"), [(requests.Attest, effects.Attested), (requests.Retire, effects.Retired)])
def test_a_host_that_comes_back_first_is_not_written_off(what, kind):
    (desk := cloud()).cut("b")
    entry = about_to_decide(desk, what(hosts=["b"]), kind)
    desk.connect("b")
    desk.log_only(entry)
    Desk.judge(desk)
    assert "d" in desk.state.operator.decided and not (desk.state.operator.attested or desk.state.map.retired)


def test_a_release_frees_nothing_that_left_after_it_was_judged():
    (desk := cloud()).report("b", merged(vm("early", "b", ip="10.0.0.6"), vm("late", "b", ip=IP)))
    desk.report("b", removed=vm("early", "b", ip="10.0.0.6"), why="deleted")
    desk.roll_call()
    entry = about_to_decide(desk, requests.Release(subnet="s"), effects.SubnetsReleased)
    desk.report("b", removed=vm("late", "b", ip=IP), why="deleted")
    desk.log_only(entry)
    desk.roll_call()
    assert (desk.read("ip", "10.0.0.6", "s"), desk.read("ip", IP, "s")) == ("absent", "reserved")


def test_a_decision_that_waits_behind_its_senders_revocation_is_dropped():
    (desk := cloud()).cut("b")
    for id, what in {"revoke": requests.Revoke(serials=["1f"]), "attest": requests.Attest(hosts=["b"])}.items():
        desk.log_only(entries.ByClient("1f", id, entries.Decide("operator", requests.Decision(id=id, what=what))))
    desk.restart()
    desk.judge()
    assert desk.state.epoch.revoked and not desk.state.operator.attested and "attest" in desk.world.effects.finished


@pytest.mark.parametrize("is_back", [False, True])
def test_the_last_rows_of_a_vm_are_not_dropped_if_it_is_told_of_first(is_back):
    (desk := cloud()).report("b", passed=vm("x", "b"), why="deleted")
    desk.roll_call()
    desk.rule((sweeper := history.Sweeper()).turn(desk.world, desk.state.fleet.round))
    entry = sweeper.next_slice(desk.world)
    desk.report("far", vm("x" if is_back else "y", "far"))
    desk.log_only(entry)
    desk.log_only(entry)
    assert len(desk.world.claims.find("vms", ("x",))) == 2 * is_back


def test_a_ruling_that_is_lost_is_made_again_but_ever_more_seldom():
    desk, planner = cloud(), Planner(Random(1), 0)
    desk.log_only(entries.Decide("operator", requests.Decision(id="d", what=requests.RollCall())))
    times = [now for now in range(16) if effects_in(planner.plan(desk.world, now))]
    assert times == [0, 1, 2, 4, 8, 12]
