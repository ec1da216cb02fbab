"""An export's manifest has the reports that its tables have no room for."""

import io
import json

import pytest

from rollcall.export.archive import Archive
from rollcall.model.tables import spread
from rollcall.replica.store import archive
from tests.ledger.desk import Desk, host_row, rows, vm
from tests.ledger.test_addresses import WIDE
from tests.sim.truth import merged


def unshown(**reports):
    desk = Desk(rows(hosts=[host_row(host) for host in reports], subnets=[WIDE]))
    for host, tables in reports.items():
        desk.join(host, tables)
    desk.settle()
    archive.write(desk.world, file := io.BytesIO())
    list((read := Archive([file.getvalue()])).members())
    return json.loads(read.manifest_text)["unshown"]


def witness(host, ip, **more):
    return rows(ips=[{"subnet": "s", "ip": ip, "host": host, "witness": "true", "mac": host, **more}])


def test_the_other_side_of_a_conflict():
    found = unshown(
        a=vm("one", "a", ip="10.0.0.5"), b=merged(vm("two", "b", ip="10.0.0.5"), vm("x", "b", ip="10.0.0.6"))
    )
    assert [(row["port"], row["reason"], row["source"]) for row in found["ips"]] == [
        ("one-port", "conflict", "agent:a")
    ]


def test_dhcps_word_behind_a_hypervisors():
    found = unshown(sw=witness("sw", "10.0.0.5"), a=witness("a", "10.0.0.5", seen="flows"))
    assert [row["mac"] for row in found["ips"]] == ["sw"]


@pytest.mark.parametrize(("leased", "told"), [("5", ""), ("6", "6"), ("56", "56")])
def test_the_leases_of_a_port_that_only_metadata_numbers(leased, told):
    port = {"port": "p", "host": "a", "vm": "one", "mac": "02:00:00:00:00:01", "owned_by": "metadata"}
    claim = rows(vms=[{"vm": "one", "host": "a"}], ports=[port], ips=[{"subnet": "s", "ip": "10.0.0.5", "port": "p"}])
    dhcp = merged(*(witness("sw", f"10.0.0.{last}", mac=port["mac"]) for last in leased), witness("sw", "10.0.0.7"))
    assert "".join(row["ip"][-1] for row in unshown(a=claim, sw=dhcp)["leases"]) == told


def test_the_addresses_that_routers_have_now():
    devices = {"10.0.0.1": "qr-1", "10.0.0.2": "qg-2", "10.0.0.3": "tap3", "10.0.0.4": "vm-qg-4"}
    said = merged(*(witness("sw", ip, port="p", device=device) for ip, device in devices.items()))
    assert unshown(sw=said)["routers"] == [
        {"host": "sw", "device": "qg-2", "port": "p", "ip": "10.0.0.2"},
        {"host": "sw", "device": "qr-1", "port": "p", "ip": "10.0.0.1"},
    ]


def test_a_routers_translations_however_many():
    nat = " ".join(f"10.1.{n // 256}.{n % 256},10.2.0.1" for n in range(5000))
    said = witness("sw", "10.0.0.1", port="p", device="qr-1", router_read="true", **spread("nat", nat))
    assert [(row["router_read"], row["nat"]) for row in unshown(sw=said)["routers"]] == [("true", nat)]


def test_an_export_to_no_vm():
    volumes = [{"volume": name, "host": "st"} for name in ("used", "open")]
    stored = rows(volumes=volumes, exports=[volume | {"client": "a"} for volume in volumes])
    assert [row["volume"] for row in unshown(st=stored, a=vm("one", "a", volume="used"))["exports"]] == ["open"]


def test_a_witnesss_pairs_behind_a_live_address():
    said = witness("sw", "10.0.0.5", port="one-port", pairs="10.8.0.0/16,mac")
    found = unshown(sw=merged(said, witness("sw", "10.0.0.6", hostname="pairs")), a=vm("one", "a", ip="10.0.0.5"))
    assert found["pairs"] == [{"port": "one-port", "pairs": "10.8.0.0/16,mac"}]


def test_the_leases_of_a_port_that_no_host_reports():
    claim = rows(vms=[{"vm": "one", "host": "a"}], ports=[{"port": "p", "host": "a", "vm": "one", "mac": "02:01"}])
    dhcp = merged(witness("sw", "10.0.0.5", mac="02:01"), witness("sw", "10.0.0.6", mac="02:02"))
    assert unshown(a=claim, sw=dhcp)["unseen_leases"] == [
        {"host": "sw", "mac": "02:02", "subnet": "s", "ip": "10.0.0.6"}
    ]


@pytest.mark.parametrize("other", [{}, {"sw2": "10.0.0.1"}, {"sw2": "10.0.0.9"}])
def test_each_dhcp_servers_list_is_given_if_a_network_has_several(other):
    gateways, served = {"sw1": "10.0.0.1"} | other, WIDE | {"neutron_subnets": "a=10.0.0.0/24"}
    said = {host: rows(subnets=[served | {"gateways": ip}]) for host, ip in gateways.items()}
    found = {row["source"].removeprefix("agent:"): row["gateways"] for row in unshown(**said)["dhcp_lists"]}
    assert found == (gateways if other else {})
