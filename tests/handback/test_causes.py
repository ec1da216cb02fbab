"""What the machines alone say of a change's cause, and what changes before a host's turn."""

import pytest

from rollcall.model.machine import SERVER_ROLE
from tests.handback.incident import Incident
from tests.ledger.desk import rows


def guest(power="running", host="hv00", **more):
    return rows(vms=[{"vm": "guest", "host": host, "vcpus": "1", "power": power} | more])


def port(**more):
    return rows(ports=[{"port": "p", "host": "hv00", "vm": "guest"} | more])


def watched(*tables):
    desk = Incident(1)
    for each in tables:
        desk.tell("hv00", each)
    desk.hand_back(watch_s=70)
    desk.work_until(lambda progress: progress.watch_left_s)
    return desk


@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize(
    ("more", "stage"),
    [
        ({"stopped_by": "guest"}, "open"),
        ({"stopped_by": "shutdown"}, "stopped"),
        ({}, "stopped"),
        ({"stopped_by": "guest", "vcpus": "2"}, "stopped"),
    ],
)
def test_only_a_guests_own_shutdown_is_no_harm(more, stage, restarts):
    desk = watched(guest(), port(bridge="br-int"))
    desk.tell("hv00", guest("stopped", **more) | port(), guest() | port(bridge="br-int"))
    if restarts:
        desk.restart()
    assert desk.finish().stage == stage


@pytest.mark.parametrize("then", ["started", "deleted", "unplugged"])
def test_that_excuses_nothing_that_a_daemon_does_to_it_afterwards(then):
    desk, off = watched(guest(), port()), guest("stopped", stopped_by="guest")
    desk.tell("hv00", off, guest())
    desk.tell("hv00", guest() if then == "started" else {}, port() if then == "unplugged" else off)
    assert desk.finish().stop


@pytest.mark.parametrize(
    ("marks", "stage"),
    [
        ({"stopped_by": "guest", "transient": "true"}, "open"),
        ({"stopped_by": "guest"}, "stopped"),
        ({"stopped_by": "shutdown", "transient": "true"}, "stopped"),
    ],
)
def test_a_transient_guest_takes_its_things_along(marks, stage):
    everything = guest() | port() | rows(ips=[{"subnet": "s", "ip": "10.0.0.7", "host": "hv00", "port": "p"}])
    desk = watched(everything)
    desk.tell("hv00", removed=everything, passed=guest("stopped", **marks))
    assert desk.finish().stage == stage


@pytest.mark.parametrize(("client", "stage"), [("hv00", "open"), ("hv01", "stopped")])
def test_a_guest_may_open_its_own_volume_again(client, stage):
    """Ceph forgets a client that is cut off, and lists it again some time after its return."""
    desk = watched(guest(), rows(attachments=[{"volume": "v", "vm": "guest", "host": "hv00"}]))
    desk.tell("hv00", rows(exports=[{"volume": "v", "host": "hv00", "client": client}]))
    assert desk.finish().stage == stage


@pytest.mark.parametrize(("mark", "stage"), [({"seen": "neighbours"}, "open"), ({"seen": "flows"}, "stopped")])
@pytest.mark.parametrize("comes", [True, False])
def test_a_neighbour_cache_may_change(mark, stage, comes):
    held = rows(ips=[{"subnet": "s", "ip": "10.0.0.7", "host": "hv00", "port": "p", "witness": "true"} | mark])
    sides = [held | port(unclaimed=f"10.0.0.7,02:00:00:00:00:01,{mark['seen']}"), port(addresses="unknown")]
    new, old = sides if comes else reversed(sides)
    desk = watched(guest(), old)
    desk.tell("hv00", new, old)
    assert desk.finish().stage == stage


@pytest.mark.parametrize("when", ["before the signature", "during an earlier batch"])
def test_a_host_that_has_changed_since_the_comparison_stays_held(when):
    desk = Incident(3)
    desk.tell("hv01", off := guest("stopped", "hv01"))
    compared = desk.state.index
    if when == "during an earlier batch":
        desk.hand_back(compared=compared)
        desk.work_until(lambda progress: progress.watch_left_s)
    desk.tell("hv01", guest(host="hv01"), off)
    if when == "before the signature":
        desk.hand_back(compared=compared)
    assert "vm guest: power stopped -> running" in desk.finish().left["hv01"] and desk.held == {"hv01"}


@pytest.mark.parametrize("sides", [({"vm": ""}, {}), ({}, {"vm": ""}), ({}, {"link_down": "true"})])
def test_so_does_one_whose_port_was_plugged_unplugged_or_cut(sides):
    desk, (old, new) = Incident(1), (port(**each) for each in sides)
    desk.tell("hv00", guest() | old)
    compared = desk.state.index
    desk.tell("hv00", new, old)
    desk.hand_back(compared=compared)
    assert "port p" in desk.finish().left["hv00"]


@pytest.mark.parametrize("change", ["undone", "the guest's own", "a column that is no longer seen"])
def test_but_not_for_what_leaves_the_database_right(change):
    desk = Incident(1)
    desk.tell("hv00", guest())
    compared = desk.state.index
    now = {"undone": guest("paused"), "the guest's own": guest("stopped", stopped_by="guest")}.get(
        change, guest(vcpus="")
    )
    desk.tell("hv00", now, guest())
    if change == "undone":
        desk.tell("hv00", guest(), now)
    desk.hand_back(compared=compared)
    assert not desk.finish().left and not desk.held


@pytest.mark.parametrize("starts", ["before", "during"])
def test_a_neutron_server_that_was_stopped_is_watched_first_and_held_at_its_harm(starts):
    desk = Incident(1, {"sw1": "neutron-dhcp-agent", "sw2": ""}, listed={"sw2": {"roles": SERVER_ROLE}})
    desk.held.remove("sw2")
    if starts == "during":
        desk.hand_back()
        desk.work(2)
    desk.daemons["sw2"] = "neutron-ovn-maintenance-worker"
    desk.tell("sw2")
    if starts == "before":
        desk.hand_back()
        desk.work(2)
    desk.stop_vm("hv00")
    assert desk.finish().batch == ["sw2"] and desk.held == {"hv00", "sw1", "sw2"}


@pytest.mark.parametrize(
    ("power", "new", "stage"),
    [("stopped", "none", "open"), ("running", "none", "stopped"), ("stopped", "ingress,4,6,,,", "stopped")],
)
def test_only_a_stopped_guest_may_lose_a_rule(power, new, stage):
    """Its host may keep its flows, and a repair withholds what no running port confirms."""
    desk = watched(guest(power), port(firewall="ingress,4,6,22,22,"))
    desk.tell("hv00", port(firewall=new), port(firewall="ingress,4,6,22,22,"))
    assert desk.finish().stage == stage


@pytest.mark.parametrize(
    ("before", "after", "stage"),
    [("+10.0.0.4", "+10.0.0.4", "open"), ("", "", "stopped"), ("", "+10.0.0.4", "stopped")],
    ids=["forgotten", "a stranger", "both gain"],
)
def test_a_firewall_may_regain_a_member_whose_own_list_had_the_port_all_along(before, after, stage):
    """Since 2025.1, neutron's agent forgets a member that migrates away, until it starts anew."""

    def member(name, ip, more):
        firewall = "ingress,4,,,,@self+" + "+".join(sorted(f"{ip}{more}".split("+")))
        return port(port=name, firewall=firewall) | rows(ips=[{"subnet": "s", "ip": ip, "port": name, "host": "hv00"}])

    desk = watched(guest(), member("p", "10.0.0.4", ""), member("q", "10.0.0.5", before))
    changes = [("p", "10.0.0.4", "", "+10.0.0.5")] + [("q", "10.0.0.5", before, after)] * (before != after)
    for name, ip, old, new in changes:
        desk.tell("hv00", *({"ports": member(name, ip, more)["ports"]} for more in (new, old)))
    assert desk.finish().stage == stage


@pytest.mark.parametrize("harm", ["", "a third that it lacks too", "another project's list"])
def test_but_one_members_list_speaks_only_for_that_member_and_in_its_project(harm):
    """A list can keep a port that has left, and two projects can have the same addresses."""

    def member(name, ip, listed, vm="guest"):
        firewall = "ingress,4,,,,@self+" + "+".join(f"10.0.0.{each}" for each in listed)
        address = {"subnet": "s", "ip": f"10.0.0.{ip}", "port": name, "host": "hv00"}
        return port(port=name, vm=vm, firewall=firewall) | rows(ips=[address])

    other = guest(vm="other", project="theirs" if harm.startswith("another") else "mine")
    ports = member("p", 4, "4"), member("q", 5, "456", "other"), member("r", 6, "6")
    desk = watched(guest(project="mine"), other, *ports)
    now = member("p", 4, "456" if harm.startswith("a third") else "45")
    desk.tell("hv00", {"ports": now["ports"]}, {"ports": ports[0]["ports"]})
    assert desk.finish().stage == ("stopped" if harm else "open")


@pytest.mark.parametrize(
    ("old", "new", "stage"),
    [
        ("ingress,4,,,,10.0.0.5 LIST", "LIST+10.0.0.5", "open"),
        ("LIST+10.0.0.5", "ingress,4,,,,10.0.0.5 LIST", "open"),
        ("ingress,4,6,22,22,10.0.0.5 LIST", "LIST+10.0.0.5", "stopped"),
        ("ingress,4,,,,10.0.0.5 LIST", "LIST", "stopped"),
        ("ingress,4,,,,10.0.0.9 LIST", "LIST", "stopped"),
        ("ingress,4,6,22,22,10.0.0.9 LIST", "LIST", "stopped"),
        ("ingress,4,,,,192.0.2.9 LIST", "LIST", "stopped"),
        ("LIST", "ingress,4,,,,10.0.0.9 LIST", "stopped"),
    ],
)
def test_a_members_own_rule_may_become_a_place_in_a_list_but_not_end(old, new, stage):
    """An address that no agent reports may be an appliance's. Only `verify` can say that such a rule is to end."""
    old, new = (port(firewall=each.replace("LIST", "ingress,4,,,,@self+10.0.0.4")) for each in (old, new))
    member = rows(
        subnets=[{"subnet": "ours", "network": "n", "cidr": "10.0.0.0/24"}],
        ips=[{"subnet": "ours", "ip": "10.0.0.5", "port": "q", "host": "hv00"}],
    )
    desk = watched(guest(), old, port(port="q") | member)
    desk.tell("hv00", new, old)
    assert desk.finish().stage == stage


@pytest.mark.parametrize(
    ("power", "old", "stage"),
    [("stopped", {}, "open"), ("running", {}, "stopped"), ("stopped", {"segment": "8"}, "stopped")],
)
def test_a_stopped_guests_port_may_be_plugged_in(power, old, stage):
    """A starting nova-compute does that for all its VMs."""
    desk = watched(guest(power), before := port(owned_by="metadata", **old))
    pair = rows(ips=[{"subnet": "s", "ip": "10.0.0.9", "port": "p", "host": "hv00", "seen": "flows"}])
    desk.tell("hv00", port(bridge="br-int", segment="7", firewall="egress,4,,,,", owned_by="flows") | pair, before)
    assert desk.finish().stage == stage


@pytest.mark.parametrize(
    ("backend", "client", "stage"), [("rbd", "dark", "open"), ("rbd", "hv00", "stopped"), ("lvm", "dark", "stopped")]
)
def test_only_cephs_watch_of_a_dark_host_may_lapse(backend, client, stage):
    desk, export = Incident(1, dark=["dark"]), rows(exports=[{"volume": "v", "host": "store", "client": client}])
    desk.daemons["store"] = "cinder-volume"
    desk.held.add("store")
    desk.connect("store")
    desk.tell("store", rows(volumes=[{"volume": "v", "host": "store", "backend": backend}]) | export)
    desk.hand_back(watch_s=70)
    desk.work_until(lambda progress: "store" in progress.batch and progress.watch_left_s)
    desk.tell("store", removed=export)
    assert desk.finish().stage == stage
