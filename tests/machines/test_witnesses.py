"""The names that a machine gives for others and for itself, and what the ledger makes of them."""

import json
from collections import Counter

import pytest

from rollcall.agent.machines.legacy import DAEMONS
from rollcall.agent.machines.network import witnesses
from rollcall.agent.machines.network.ovs import Plug, Switch, SwitchView
from rollcall.agent.machines.network.service_ports import add_switch
from rollcall.agent.machines.network.southbound import modified
from rollcall.agent.machines.source import Reading
from rollcall.model.requests import Roster
from rollcall.replica.queries.queue import queue
from tests.ledger.desk import Desk, host_row, rows

BACKUP = rows(
    hosts=[host_row("hv1")], vms=[{"vm": "moved", "host": "hv1"}], subnets=[{"subnet": "s", "cidr": "10.0.0.0/24"}]
)


@pytest.fixture(autouse=True)
def a_machine_with_nothing_else(monkeypatch):
    monkeypatch.setattr(witnesses, "_own_names", set)
    monkeypatch.setattr(witnesses, "_kernel_tunnels", lambda _: ())
    monkeypatch.setattr(witnesses, "LLDP_SOCKET", "")


def join(desk, host, **switch):
    reading = Reading(host)
    add_switch(reading, SwitchView(**switch), 60, reads_guests=True)
    desk.connect(host)
    desk.report(host, reading.tables | rows(hosts=[host_row(host) | reading.about_host]))
    desk.settle()


@pytest.mark.parametrize(
    ("seen", "name"), [({"tunnels": {"198.51.100.3"}}, "198.51.100.3"), ({"under_ovn": True}, witnesses.OVN)]
)
def test_a_witnessed_name_is_waited_for_until_a_host_answers_to_it(seen, name):
    desk = Desk(BACKUP)
    join(desk, "hv1", **seen)
    assert desk.read("vm", "moved").startswith("unknown")
    assert desk.provision("early").outcome == "refused"
    join(desk, "hv3", known_as={name})
    assert (desk.read("vm", "moved"), desk.read("scope", "cloud")) == ("absent", "complete")
    assert desk.provision("later").outcome == "created"


def test_in_a_full_mesh_each_host_names_a_few_and_is_named_by_many():
    hosts = [f"10.0.{n >> 8}.{n & 255}" for n in range(500)]
    shares = [witnesses.some_of(set(hosts) - {host}, host) for host in hosts]
    assert {len(share) for share in shares} == {witnesses.MAX_TUNNELS}
    named = Counter(peer for share in shares for peer in share)
    assert min(named[host] for host in hosts) >= witnesses.MAX_TUNNELS // 2


def test_lldp_neighbours_but_not_guests():
    def on(interface, **chassis):
        return {"name": interface, "chassis": [{key: [{"value": value}] for key, value in chassis.items()}]}

    seen = [on("eth0", id="02:00:00:00:00:01", name="tor 1"), on("eth1", id="02:00:00:00:00:02"), on("tap1", name="vm")]
    listing = json.dumps({"lldp": [{"interface": seen}]}).encode()
    assert list(witnesses.neighbours_in(listing)) == ["tor_1", "02:00:00:00:00:02"]
    assert not list(witnesses.neighbours_in(b'{"lldp": [{}]}'))


def test_every_kind_of_machine_is_searched_for_every_roles_daemons():
    assert all({"nova-compute", "cinder-volume", "neutron-dhcp-agent"} <= set(names) for names in DAEMONS.values())


def test_the_hybrid_firewall_gives_addresses_without_macs(monkeypatch):
    flows = """
 table=24, priority=2,arp,in_port=3,arp_spa=10.0.0.5 actions=resubmit(,25)
 table=24, priority=2,icmp6,in_port=3,icmp_type=136,nd_target=fd00::5 actions=resubmit(,60)
 table=24, priority=2,icmp6,in_port=3,icmp_type=136,nd_target=fe80::1 actions=resubmit(,60)
"""
    plug = Plug("qvo1", "br-int", False, 3, 1, "p", "v", "mac", "n", {})
    monkeypatch.setattr(Switch, "_flows", lambda _, bridge, table: flows if table == 24 else "")
    Switch("unix:unused.sock", 1).read_allowed(SwitchView(plugs=[plug]))
    assert plug.allowed == {("mac", "10.0.0.5"), ("mac", "fd00::5")}


def test_a_monitors_difference_toggles_members_and_replaces_the_rest():
    row = {"mac": ["a", "b"], "parent_port": "p", "external_ids": {"gone": "1", "changed": "1", "kept": "1"}}
    difference = {"mac": ["b", "c"], "parent_port": [], "external_ids": {"gone": "1", "changed": "2", "new": "3"}}
    ids = {"changed": "2", "kept": "1", "new": "3"}
    assert modified(row, difference) == {"mac": ["a", "c"], "parent_port": [], "external_ids": ids}


@pytest.mark.parametrize("word", [{}, {"whole_cables": True}])
def test_a_scripts_cables_prove_the_list_of_hosts_whole_only_on_the_operators_word(machine, word):
    """The script may well read LLDP."""
    desk = Desk(
        rows(hosts=[host_row("hv1"), host_row("h1") | {"kind": "switch"}]) | {"subnets": BACKUP["subnets"]},
        roster=False,
    )
    script = {"type": "exec", "command": ["echo", '{"links": [{"peer": "hv1"}]}'], "timeout_s": 60}
    desk.connect("h1")
    desk.report("h1", machine(script | word, kind="switch", rack="r1").scan().whole)
    desk.join("hv1")
    desk.settle()
    assert [desk.read("scope", name) == "complete" for name in ("rack:r1", "cloud")] == [bool(word)] * 2


def test_lldp_proves_no_list_of_hosts_whole(machine, monkeypatch):
    """It has forgotten hv2, which is off, and newer than the backup."""
    monkeypatch.setattr(witnesses, "lldp_neighbours", lambda _: {"hv1"})
    desk = Desk(
        rows(hosts=[host_row("hv1"), host_row("h1") | {"kind": "switch"}]) | {"subnets": BACKUP["subnets"]},
        roster=False,
    )
    desk.connect("h1")
    desk.report("h1", machine({"type": "lldp"}, kind="switch", rack="r1").scan().whole)
    desk.join("hv1")
    desk.settle()
    assert "complete" not in (desk.read("scope", "rack:r1"), desk.read("scope", "cloud"))
    assert "roster confirm" in desk.provision("early", subnet="s").problem.next_step
    assert any("LLDP" in line for item in queue(desk.world) for line in item.evidence)
    desk.decide(Roster())
    desk.settle()
    assert (desk.read("scope", "cloud"), desk.provision("later", subnet="s").outcome) == ("complete", "created")
