"""The estate of `benchmarks.recovery` is one cloud: its dump, OVN's database and its hypervisors tell the same."""

import json
from collections import defaultdict
from operator import itemgetter

import msgspec
import pytest

from benchmarks.recovery import sample
from benchmarks.recovery.dump import write_dump
from benchmarks.recovery.estate import generate
from benchmarks.recovery.machines import Hypervisor, StorageNode
from benchmarks.recovery.ovn_rows import add_estate
from benchmarks.recovery.switches import Firewalls, NetworkNode, OvsHypervisor
from rollcall.agent.machines import processes, settings
from rollcall.agent.machines.network import dnsmasq
from rollcall.agent.machines.network.firewall import rules_by_port
from rollcall.agent.machines.network.southbound import as_binding
from rollcall.backup.openstack import convert
from rollcall.backup.openstack.dump.databases import Databases
from rollcall.backup.openstack.dump.releases import release_of
from rollcall.model.northbound import plain_row
from rollcall.openstack.ovn.recorded import Recorded
from rollcall.openstack.ovn.running import Running
from rollcall.openstack.ovn.wiring import Wiring, differences
from rollcall.openstack.repair.inputs import TABLES
from tests.machines.samples import find
from tests.openstack.samples import read_table
from tests.openstack.tenants import Tenants

THEN, NOW = generate(3, seed=1)


@pytest.fixture(scope="module", autouse=True)
def no_forks():
    with pytest.MonkeyPatch.context() as patch:
        for module in ("dump", "ovn_rows"):
            patch.setattr(f"benchmarks.recovery.{module}.in_forks", lambda job, items: list(map(job, items)))
        yield


@pytest.fixture(scope="module")
def dump(tmp_path_factory):
    path = tmp_path_factory.mktemp("estate") / "dump.sql.gz"
    write_dump(path, sample.text(), THEN)
    return path


def in_ovn(estate, folder):
    """The rows of the northbound database, and of the southbound one."""
    files = folder / "north", folder / "south"
    for file in files:
        file.write_text("schema\n{}\n")
    add_estate(*files, estate)
    for file in files:
        tables = defaultdict(dict)
        for transaction in map(json.loads, file.read_text().splitlines()[1::2]):
            for table, rows in transaction.items():
                tables[table] |= rows
        yield tables


def test_a_seed_gives_one_estate_in_which_vms_have_come_gone_and_moved():
    assert repr(generate(3, seed=1)) == repr((THEN, NOW))
    then, now = ({vm.id: vm.host.name for vm in estate.vms} for estate in (THEN, NOW))
    assert (len(then), len(now), len(now.keys() - then.keys())) == (90, 90, 4)
    assert any(then[vm] != now[vm] for vm in then.keys() & now.keys())
    addresses = [(port.network.id, ip) for port in NOW.ports for ip in port.ips]
    assert len(set(addresses)) == len(addresses)


def test_the_dump_converts_to_the_estate(dump, tmp_path):
    assert convert([dump], tmp_path / "both").notes == convert([sample.DUMP], tmp_path / "sample").notes

    def added(table, *columns):
        both, own = (set(map(itemgetter(*columns), read_table(tmp_path / name, table))) for name in ("both", "sample"))
        return both - own

    assert added("vms", "vm", "host", "project") == {(vm.id, vm.host.name, vm.project.id) for vm in THEN.vms}
    assert added("attachments", "volume", "vm") == {(vm.volume.id, vm.id) for vm in THEN.vms if vm.volume}
    assert added("ips", "port", "ip") >= {(port.id, ip) for port in THEN.ports for ip in port.ips}


@pytest.mark.parametrize("estate", [THEN, NOW], ids=["then", "now"])
def test_ovn_differs_from_the_dump_only_after_the_five_days(dump, estate, tmp_path):
    def unlike(running, dump):
        databases = Databases([dump], TABLES)
        return set(differences(running, Recorded(databases.one("neutron"), release_of(databases))))

    cloud = Tenants(tmp_path / "export")
    cloud.ovn, _ = in_ovn(estate, tmp_path)
    cloud.save(vouch=False)
    running = Running(cloud.copy)
    assert not running.unread
    found = unlike(running, dump) - unlike(Wiring(), sample.DUMP)
    newer = {port.id for vm in estate.vms for port in vm.ports} - {port.id for port in THEN.ports}
    assert found >= {f"port {port}: OVN has it, and neutron does not" for port in newer}
    assert bool(found) == (estate is NOW), found


def test_a_hypervisor_claims_its_vms_addresses_by_the_southbound_database(tmp_path):
    host = NOW.hypervisors[0]
    vms = [vm for vm in NOW.vms if vm.host is host]
    _, south = in_ovn(NOW, tmp_path)
    rows = [{"parent_port": [], "external_ids": {}} | plain_row(row) for row in south["Port_Binding"].values()]
    bindings = {row["logical_port"]: as_binding(row, row["datapath"], is_physical=False) for row in rows}
    tables = (hypervisor := Hypervisor(host, vms, [])).describe(bindings).tables
    assert hypervisor._expected[0][0] == {port.id: bindings[port.id] for vm in vms for port in vm.ports}
    assert {row["vm"] for row in find(tables, "vms", manager="nova") if "features" not in row} == {vm.id for vm in vms}
    claimed = {(row["subnet"], row["ip"], row["port"]) for row in find(tables, "ips") if "witness" not in row}
    assert claimed == {(f"{port.network.id}-v4", ip, port.id) for vm in vms for port in vm.ports for ip in port.ips}


def test_the_agents_own_scan_reads_a_simulated_machine(monkeypatch):
    monkeypatch.setattr(processes, "machine", processes.machine)  # The benchmark replaces it.
    described = msgspec.convert({"kind": "storage", "sources": [{"type": "rbd", "pool": "p"}]}, settings.Machine)
    scan = StorageNode(NOW.storage[0], [vm for vm in NOW.vms if vm.volume]).machine(described).scan()
    assert scan.legacy == ["cinder-volume"]


def test_without_ovn_the_dump_has_the_agents_and_the_machines_show_the_estate(tmp_path, monkeypatch):
    monkeypatch.setattr(dnsmasq, "_own_addresses", dnsmasq._own_addresses)  # The benchmark replaces it.
    then, now = generate(3, seed=1, driver="ovs")
    write_dump(tmp_path / "dump.sql.gz", sample.text(), then)
    convert([tmp_path / "dump.sql.gz"], tmp_path / "backup")
    (node,) = now.network_nodes
    assert (node.name, "switch") in {(row["host"], row["kind"]) for row in read_table(tmp_path / "backup", "hosts")}

    served = NetworkNode(node, now, [], tmp_path).describe(settings.Dnsmasq()).tables
    assert {row["ip"] for row in find(served, "ips")} == {ip for port in now.ports for ip in port.ips}
    vm = next(vm for vm in now.vms if vm.is_running and vm.project is now.projects[1])
    (port,) = find(OvsHypervisor(vm.host, [vm], [], Firewalls(now)).describe({}).tables, "ports", port=vm.ports[0].id)
    members = [ip for each in now.vms if each.project is vm.project for card in each.ports for ip in card.ips]
    flows = [
        *(f"table=72,priority=74,ct_state=+new-est,{kind},reg5=0x1 actions=resubmit(,73)" for kind in ("ip", "ipv6")),
        "table=82,priority=70,ct_state=+new-est,ip,reg5=0x1 actions=conjunction(9,2/2)",
        "table=82,priority=70,ct_state=+new-est,ipv6,reg5=0x1 actions=conjunction(17,2/2)",
        *(f"table=82,priority=70,ct_state=+new-est,ip,nw_src={ip} actions=conjunction(9,1/2)" for ip in members),
    ]
    parsed = rules_by_port("\n".join(flows), {1: {(port["mac"], vm.ports[0].ips[0])}})
    assert parsed == {1: f"{port['firewall']} {port['memberless']}"}
