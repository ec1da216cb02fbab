"""A blank is no report: what a machine cannot know comes from the backup, and is marked so."""

from rollcall.model import requests
from rollcall.replica.queries import diff, explain, losses, status
from rollcall.replica.queries.queue import queue
from tests.ledger.desk import Desk, host_row, rows
from tests.ledger.plain import PLACES, SUBNET, cloud, exported, fields, guest, listed, refusal, states, uuid
from tests.sim.truth import merged


def test_a_plain_guest_keeps_its_owner_and_name_everywhere():
    desk = cloud(listed(1), a=merged(guest(1, "a"), guest(2, "a")))
    assert fields(desk, "vm", uuid(1)).items() >= {"name": "shop-1", "project": "acme", "domain": "i-1"}.items()
    sources = explain.explain(desk.world, requests.Ref(kind="vm", id=uuid(1))).field_sources
    assert (sources["name"], sources["project"], sources["power"]) == ("backup", "backup", "agent:a")
    assert states(desk, "vm", project="acme") == {uuid(1): "live"}
    assert diff.diff(desk.world, "acme", 10).differences == []
    found = {row["vm"]: (row["name"], row["project"], row["from_backup"]) for row in exported(desk, "vms")}
    assert found == {uuid(1): ("shop-1", "acme", "name project"), uuid(2): ("i-2", "", "")}
    desk.cut("a")
    lost = losses.losses(desk.world, losses.to_be_retired(desk.world, ["a"])).vms
    assert [(vm["name"], vm["project"]) for vm in lost] == [("i-2", ""), ("shop-1", "acme")]


def test_a_change_shows_under_the_backups_owner_and_only_in_what_was_reported():
    desk = cloud(listed(1), b=guest(1, "b"))
    changes = [(each.kind, each.before, each.after) for each in diff.diff(desk.world, "acme", 10).differences]
    assert changes == [(kind, {"host": "a"}, {"host": "b"}) for kind in ("vm", "port")]


def test_rows_with_the_same_attributes_are_each_filled_by_their_own_blanks():
    reported = [("1", "", ""), ("2", "", "bolt"), ("3", "new", ""), ("4", "", "")]
    held = rows(vms=[{"vm": vm, "host": "a", "name": name, "project": project} for vm, name, project in reported])
    old = [{"vm": vm, "host": "a", "name": "old" * (vm != "4"), "project": "acme", "vcpus": "2"} for vm in "1234"]
    desk = cloud(rows(vms=old), a=held)
    assert [(row["name"], row["project"], row["vcpus"], row["from_backup"]) for row in exported(desk, "vms")] == [
        ("old", "acme", "2", "name project vcpus"),
        ("old", "bolt", "2", "name vcpus"),
        ("new", "acme", "2", "project vcpus"),
        ("", "acme", "2", "project vcpus"),
    ]
    assert list(states(desk, "vm", project="acme")) == ["1", "3", "4"]
    changes = {each.id: each.after for each in diff.diff(desk.world, "", 10).differences}
    assert changes == {"2": {"project": "bolt"}, "3": {"name": "new"}}


def test_a_blank_in_the_backup_does_not_erase_what_stands_in():
    assert fields(cloud(listed(1, name=""), a=guest(1, "a")), "vm", uuid(1))["name"] == "i-1"


def test_placement_goes_by_the_backups_capacity_and_sizes():
    desk = Desk(merged(PLACES, rows(vms=[{"vm": "big", "host": "a", "vcpus": "12", "ram_mb": "1024"}])))
    for host, more in (("a", {"vcpus": "", "ram_mb": ""}), ("b", {"vcpus": "1", "unseen": "vcpus"})):
        desk.connect(host)
        desk.report(host, rows(hosts=[host_row(host) | more], vms=[{"vm": "big", "host": "a"}] * (host == "a")))
    desk.settle()
    assert [(each.free_vcpus, each.free_ram_mb) for each in status.hosts(desk.world)] == [(4, 15360), (16, 16384)]
    assert [(row["vcpus"], row["from_backup"]) for row in exported(desk, "hosts")] == [
        ("16", "ram_mb vcpus"),
        ("16", "vcpus"),
    ]
    assert (refusal(desk, "large", host="a", vcpus=5), refusal(desk, "small", host="a", vcpus=4)) == ("no-room", "")


def test_no_release_frees_an_address_that_a_live_ports_host_cannot_see():
    desk = cloud(merged(listed(1), listed(2)), a=guest(1, "a"))
    assert [item.title for item in queue(desk.world)] == ["Reserved addresses that can be released: 1"]
    assert desk.decide(requests.Release(subnet=SUBNET, ips=["10.0.0.1"])).code == "still-held"
    desk.decide(requests.Release())
    assert (states(desk, "ip"), queue(desk.world)) == ({"10.0.0.1": "reserved", "10.0.0.2": "absent"}, [])
    assert [each.id for each in diff.diff(desk.world, "", 10).differences if each.kind == "ip"] == ["10.0.0.2"]
    related = explain.explain(desk.world, requests.Ref(kind="vm", id=uuid(1))).related
    assert [each.id for each in related] == ["port-1", "10.0.0.1"]
    assert (refusal(desk, "one", ip="10.0.0.1"), refusal(desk, "two", ip="10.0.0.2")) == ("ip-taken", "")


def test_such_an_address_needs_a_release_of_its_own_once_its_port_has_gone():
    desk = cloud(merged(listed(1), listed(2)), a=merged(guest(1, "a"), guest(2, "a")))
    desk.decide(requests.Release())
    desk.report("a", removed=guest(1, "a"), why="deleted", made_up=True)
    desk.decide(requests.Release())  # A copy may yet be reported.
    desk.roll_call()
    assert states(desk, "ip") == {"10.0.0.1": "reserved", "10.0.0.2": "reserved"}
    desk.decide(requests.Release())
    assert states(desk, "ip") == {"10.0.0.1": "absent", "10.0.0.2": "reserved"}
