"""A refusal, a notice or an item names the cause that the operator can mend."""

import pytest

from rollcall.cli.resources import _print_readings
from rollcall.common.net.link import HEADER, Link
from rollcall.common.net.versions import AGENTS
from rollcall.model import requests
from rollcall.model.errors import Refused
from rollcall.model.protocol import agent, gateway
from rollcall.model.views import Reading, ReplicaView
from rollcall.openstack.repair.report import withholdings
from rollcall.openstack.repair.work import Topic
from rollcall.replica.facts.fleet import versions
from rollcall.replica.queries import explain, plans, queue, reservations, search, status
from tests.ledger.desk import Desk, host_row, rows

SUBNET = {"subnet": "s", "network": "n", "cidr": "10.0.0.0/24"}


@pytest.fixture
def desk():
    desk = Desk(rows(hosts=map(host_row, "ab"), subnets=[SUBNET]))
    desk.join("a", rows(vms=[{"vm": "5", "host": "a", "name": "web5.example", "power": "running"}]))
    desk.join("b")
    desk.settle()
    return desk


def told(desk):
    return status.status(desk.world, ReplicaView(replica=0, role="leader", term=1, leader=0, serving=True), False, {})


@pytest.mark.parametrize(
    ("state", "code", "command"),
    [
        ({"unfit": agent.AWAITS_SIGNATURE}, "host-unfit", "epoch renew"),
        ({"obeys": False}, "host-unfenced", "epoch renew"),
    ],
)
def test_empty_hosts_that_take_no_commands_are_not_called_full(desk, state, code, command):
    for host in "ab":
        desk.report(host, **state)
    problem = desk.provision("new").problem
    assert problem.code == code and command in problem.next_step
    assert told(desk).awaiting_renewal == 2 and command in str(told(desk).notices)
    assert desk.provision("huge", vcpus=1000).problem.code == "no-room"
    desk.cut("b")
    desk.report("a")
    assert (told(desk).awaiting_renewal, told(desk).notices) == (0, [])


def test_an_agent_of_another_version_is_not_offered_for_retirement(desk):
    link = Link(agent.FromAgentLink, 100, print, version=AGENTS)
    link.open, link.close = True, lambda why: desk.send(gateway.Turned("b", why, "b1"))
    desk.cut("b")
    link.data_received(HEADER.pack(4, 1) + b"?")
    (item,) = queue.queue(desk.world)
    assert item.cause == "other-version" and "0.5.0" in str(item.evidence) and "retire" not in str(item)
    assert "0.5.0" in status.host_view(desk.world, "b").detail and "another version" in str(told(desk).notices)
    for act in (requests.Retire, requests.Attest):
        assert desk.decide(act(hosts=["b"])).code == "not-silent"
    desk.now += versions.LASTS_S
    desk.decide(requests.Revoke(serials=["b1"]))  # Or a stolen host could keep itself from being retired.
    link.data_received(b"")
    desk.roll_call()
    assert [item.cause for item in queue.queue(desk.world)] == ["silent"] and not told(desk).notices


def test_a_setting_that_is_missing_is_named_before_the_hold(desk):
    unsure = host_row("b") | {"unsure": "ports", "unsure_why": "set `ovs.relay`"}
    desk.report("b", rows(hosts=[unsure]), rows(hosts=[host_row("b")]), legacy=["nova-compute"])
    items = {item.cause: item for item in queue.queue(desk.world)}
    assert "legacy" in items and "ovs.relay" in str(items["unsure"].evidence)


def test_a_verdict_repeats_what_the_repair_withholds(tmp_path):
    (report := tmp_path / "report.txt").write_text(
        f"{Topic.RANGES.value} (3)\n  10.0.0.0/24\n{Topic.ADDED.value} (1)\n"
    )
    assert withholdings(report)[:-1] == [f"{Topic.RANGES.value} (3)"]


def test_sealing_nothing_says_why(desk):
    desk.cut("b")
    decided = desk.decide(requests.Seal())
    assert decided.count == 0 and "Nothing was sealed" in decided.summary and "rollcall seal s" in decided.summary


@pytest.mark.parametrize("goal", ["stop", "start", "delete"])
def test_a_plan_for_a_name_is_not_called_done(desk, goal):
    with pytest.raises(Refused) as refusal:
        plans.draft(desk.world, requests.Goal(goal=goal, ref=requests.Ref(kind="vm", id="web5.example")))
    assert (refusal.value.code, list(refusal.value.evidence)) == ("no-such-id", ["Perhaps 5, which is live."])
    with pytest.raises(Refused, match="Not known: host z"):
        plans.draft(desk.world, requests.Goal(goal=goal, ref=requests.Ref(kind="vm", id="5"), hosts=["z"]))


def test_a_list_shows_values_that_equal_the_id(capsys):
    fields = {"vm": "2", "host": "2", "project": "2", "vcpus": "2"}
    _print_readings([Reading(kind="vm", id="2", state="live", host="2", fields=fields)])
    assert capsys.readouterr().out.split()[-3:] == ["2", "project=2", "vcpus=2"]


def test_a_reserved_vm_is_described_and_found_by_its_request_and_its_port(desk):
    desk.ask("new", reserve=True, project="acme")
    desk.run(2)
    (held,) = reservations.listing(desk.world)
    shown = explain.explain(desk.world, requests.Ref(kind="vm", id=held.vm)).reading.fields
    assert shown == {"project": "acme", "host": held.host, "ips": held.ports[0].ip}
    for text in (held.request, held.ports[0].port):
        assert [each.id for each in search.search(desk.world, text)] == [held.vm]
