"""Lists, diffs and exports say what the ledger says."""

import sqlite3
from contextlib import closing
from io import BytesIO

import pytest

from rollcall.export.archive import Archive
from rollcall.export.sqlite import write_sqlite
from rollcall.model import requests
from rollcall.replica.queries import diff, lists, readings
from rollcall.replica.store import archive
from tests.export.test_writing import exported, records
from tests.ledger.desk import Desk, host_row, new_id, rows, vm
from tests.sim.truth import merged

SUBNET = {"subnet": "s", "network": "n", "cidr": "10.0.0.0/24"}
VIP = "10.0.0.5"


def cloud(backup, silent=(), **reports):
    desk = Desk(merged(rows(hosts=map(host_row, [*reports, *silent]), subnets=[SUBNET]), backup))
    for host, tables in reports.items():
        desk.join(host, tables)
    desk.settle()
    return desk


def table(desk, name):
    return records(exported(desk)[f"{name}.csv"])


def listed(desk, kind, **filters):
    return [reading.id for reading in lists.listing(desk.world, requests.Filter(kind=kind, **filters)).readings]


def holder(name, host, **attributes):
    address = {"subnet": "s", "ip": VIP, "port": f"{name}-port", "host": host, "shared": "true"}
    return merged(vm(name, host), rows(ips=[address | attributes]))


def web(**attributes):
    return rows(vms=[{"vm": "web", "host": "hv1", "power": "running"} | attributes])


def volume(**fields):
    return rows(volumes=[{"volume": "data", "host": "st1", "size_gb": "1"} | fields])


def test_an_attribute_that_an_export_renamed_does_not_replace_the_agents():
    desk = cloud(web(attribute_source="old"), hv1=web(source="new"))
    assert [(row["attribute_source"], row["from_backup"]) for row in table(desk, "vms")] == [("new", "")]


def test_from_backup_names_the_exports_columns():
    assert table(cloud(web(state="active"), hv1=web()), "vms")[0]["from_backup"] == "attribute_state"


def test_a_mark_that_the_agent_has_dropped_does_not_come_back_from_the_backup():
    desk = cloud(web(leftover="true", tier="gold"), hv1=web())
    for fields in (table(desk, "vms")[0], readings.read(desk.world, requests.Ref(kind="vm", id="web")).fields):
        assert (fields.get("leftover"), fields["tier"]) == (None, "gold")


def test_a_silent_hosts_row_keeps_its_marks():
    assert table(cloud(web(leftover="true"), silent=["hv1"], hv2={}), "vms")[0]["leftover"] == "true"


def test_each_holder_of_a_shared_address_gets_its_own_values():
    backup = merged(holder("a", "hv1", owner="ann"), holder("b", "hv2", owner="bob"))
    desk = cloud(backup, hv1=holder("a", "hv1"), hv2=holder("b", "hv2"), hv3=holder("c", "hv3"))
    owners = {row["port"]: row["owner"] for row in table(desk, "ips")}
    assert owners == {"a-port": "ann", "b-port": "bob", "c-port": ""}


def test_a_reading_has_the_values_of_the_holder_that_it_shows():
    desk = cloud(merged(holder("a", "hv1", owner="ann"), holder("b", "hv1", owner="bob")), hv1=holder("b", "hv1"))
    assert readings.read(desk.world, requests.Ref(kind="ip", id=VIP, within="s")).fields["owner"] == "bob"


@pytest.mark.parametrize(
    ("silent", "reports", "states"),
    [
        (["hv2"], {"hv1": holder("a", "hv1")}, {"a-port": "live", "b-port": "unknown"}),
        (["hv1", "hv2"], {"hv3": {}}, {"a-port": "unknown", "b-port": "unknown"}),
        ([], {"hv1": holder("a", "hv1"), "hv2": {}}, {"a-port": "live"}),
    ],
)
def test_a_holder_has_a_row_until_it_is_known_to_be_gone(silent, reports, states):
    desk = cloud(merged(holder("a", "hv1"), holder("b", "hv2")), silent, **reports)
    assert sorted((row["port"], row["state"]) for row in table(desk, "ips")) == sorted(states.items())


@pytest.mark.parametrize(("silent", "change"), [([], "gone"), (["hv2"], "unknown")])
def test_diff_shows_a_holder_that_a_live_address_lacks(silent, change):
    reports = {"hv1": holder("a", "hv1")} | ({} if silent else {"hv2": {}})
    desk = cloud(merged(holder("a", "hv1"), holder("b", "hv2")), silent, **reports)
    found = [each for each in diff.diff(desk.world, "", 100).differences if each.kind == "ip"]
    assert [(each.change, each.before["port"]) for each in found] == [(change, "b-port")]


@pytest.mark.parametrize("released", [False, True])
def test_what_a_provision_with_no_outcome_holds_is_not_shown_as_free(released):
    desk = cloud(rows(ips=[{"subnet": "s", "ip": VIP}] * released), hv1={}, st1=volume())
    desk.decide(requests.Release())
    desk.decide(requests.Seal())
    desk.ask("new", ip=VIP, volume="data")
    desk.run(2, obey=False)
    assert [(row["ip"], row["state"]) for row in table(desk, "ips")] == [(VIP, "reserved")]
    assert [(row["volume"], row["vm"]) for row in table(desk, "attachments")] == [("data", new_id("new"))]


def test_a_vm_on_two_hosts_is_listed_on_both():
    desk = cloud({}, hv1=vm("web", "hv1"), hv2=vm("web", "hv2"), hv3={})
    assert [listed(desk, "vm", host=host) for host in ("hv1", "hv2", "hv3")] == [["web"], ["web"], []]


@pytest.mark.parametrize(("seen", "project"), [({"unseen": "project"}, "acme"), ({"project": "other"}, "other")])
def test_a_volume_is_listed_under_the_project_that_it_shows(seen, project):
    desk = cloud(volume(project="acme"), st1=volume(**seen))
    assert [name for name in ("acme", "other") if listed(desk, "volume", project=name)] == [project]


def test_a_shareable_disk_passes_the_databases_check(tmp_path):
    def node(name, host):
        return merged(vm(name, host), rows(attachments=[{"volume": "data", "vm": name, "host": host} | shareable]))

    shareable = {"shareable": "true"}
    desk = cloud(
        volume(multiattach="false"), hv1=node("a", "hv1"), hv2=node("b", "hv2"), st1=volume(unseen="multiattach")
    )
    archive.write(desk.world, file := BytesIO())
    write_sqlite(Archive([file.getvalue()]), tmp_path / "out.db")
    with closing(sqlite3.connect(tmp_path / "out.db")) as database:
        assert database.execute("SELECT state FROM attachments").fetchall() == [("live",), ("live",)]
