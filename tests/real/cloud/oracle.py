"""Random use of a cloud, the loss of its databases, and two repairs. The lost databases and the machines are the truth.

The tests run in order, on one cloud. tests/real/oracle/run.sh runs them on other seeds and clouds.
"""

# Clouds: 2026.2-ovs

import json
import os
import re
from contextlib import suppress
from types import SimpleNamespace

import pytest

from tests.openstack.samples import locked, section
from tests.openstack.test_policy import untreated
from tests.real.cloud.recovery import Operator
from tests.real.lab.nodes import wait_for
from tests.real.lab.openstack import Cloud, together
from tests.real.oracle import machines, records
from tests.real.oracle.routing import RoutingTenants
from tests.real.oracle.tenants import HOST

SEED = int(os.environ.get("ROLLCALL_SEED", "0"))
HAS_DARK_HOST, HAS_NEWER_HOST = SEED % 3 == 0, SEED % 7 in (0, 1, 4)
CALLS_BEFORE, ROUTING_CALLS_BEFORE, CALLS_AFTER = 10, 6, {"ovs": 25, "ovn": 32}
WITH_ROUTERS = "[DEFAULT]\nservice_plugins = router\nenable_metadata_proxy = false\n"


@pytest.fixture(scope="session")
def cloud():
    cloud = Cloud()
    if cloud.driver.name == "ovs":
        cloud.daemons.append((cloud.network, "neutron-l3-agent"))
        for node in (cloud.controller, cloud.network):
            with cloud._config(node, "neutron").open("a") as config:
                config.write(WITH_ROUTERS)
    # Until the loss nothing checks what nova's periodic tasks do, so they keep their usual pace.
    files = {file: file.read_text() for file in (cloud._config(node, "nova") for node in cloud.hypervisors.values())}
    for file, text in files.items():
        file.write_text(
            re.sub(r"^(sync_power_state|running_deleted|update_resources)_.*", "", text, flags=re.MULTILINE)
        )
    cloud.install()
    for file, text in files.items():
        file.write_text(text)
    return cloud


@pytest.fixture(scope="module")
def tenants(cloud):
    tenants = RoutingTenants(cloud, SEED)
    tenants.begin()
    tenants.work(CALLS_BEFORE, None)
    tenants.work(ROUTING_CALLS_BEFORE, "ovn")
    cloud.database.dump(tenants.dump, *cloud.lost_databases)
    print("\nThe dump is taken.")
    if HAS_NEWER_HOST:
        cloud.add_hypervisor("hv4", 14)
        cloud.driver.wait_until_wired(cloud)  # Zed takes a new chassis for dead until it has answered a sync.
        wait_for("neutron to use it", lambda: any(a["alive"] for a in cloud.api.get("network", "/agents?host=hv4")))
        tenants.add_vm("hv4")
    tenants.work(CALLS_AFTER[cloud.driver.name], None, cloud.driver.name)
    cloud.driver.wait_until_wired(cloud)
    return tenants


@pytest.fixture(scope="module")
def operator(cloud, tenants):
    return Operator(cloud)


@pytest.fixture(scope="module")
def lost(cloud, tenants, operator):
    dump = cloud.database.dump(operator.folder / "lost.sql", *cloud.lost_databases)
    guests, listed = machines.guests(cloud), records.listing(cloud)
    (operator.folder / "lost.json").write_text(json.dumps(list(listed.values()), indent=1))
    ports = {port: row for port, row in tenants.ports().items() if row[0] in guests.get(row[1], ())}
    wiring, domains = machines.wiring(cloud, ports), machines.domains(cloud)
    return SimpleNamespace(dump=dump, records=listed, guests=guests, ports=ports, wiring=wiring, domains=domains)


@pytest.fixture(scope="module")
def dark(cloud):
    return [cloud.hypervisors["hv2"]] * HAS_DARK_HOST


@pytest.fixture(scope="module")
def first(cloud, tenants, operator, lost, dark):
    """The report of a repair of the backup, in which the operator approves and releases nothing."""
    for node in dark:
        node.cut()
    cloud.lose_databases()
    operator.install(tenants.dump, newer=["hv4"] * HAS_NEWER_HOST)
    operator.rebuild(operator.folder / "backup", silent=dark)
    operator.hold(silent=dark)
    if not dark:
        operator.wait_until_complete()
    repair = operator.export("first", tenants.dump, *(f"--isolated={node.name}" for node in dark))
    assert operator.verify(repair, tenants.dump)["locked"] == []
    cloud.restore(tenants.dump)
    operator.apply(repair, release=False)
    cloud.start_control_plane()
    cloud.start_daemons([node for node, _ in cloud.daemons if node not in dark])
    if HAS_NEWER_HOST:  # As the report says.
        cloud.wait_for_periodic_tasks(cloud.hypervisors["hv4"])
        if any(server[HOST] == "hv4" for server in tenants.listed().values()):
            cloud.run("nova-manage", "placement", "heal_allocations")
        (service,) = cloud.api.get("compute", "/os-services?host=hv4")
        cloud.api.call("PUT", "compute", f"/os-services/{service['id']}", {"status": "enabled"})
    return (repair / "report.txt").read_text()


@pytest.fixture(scope="module")
def second(cloud, operator, first, dark):
    """That of a repair of a fresh dump, once every host reports, with all that seems gone approved."""
    cloud.stop_control_plane()
    for node in dark:
        node.heal()
    operator.wait_for_hosts()
    operator.hold()
    operator.wait_until_complete()
    repair = operator.export_approved("second", dump := operator.dump_again())
    assert operator.verify(repair, dump)["locked"] == []
    operator.apply(repair)
    cloud.start_control_plane()
    cloud.start_daemons()
    return (repair / "report.txt").read_text()


@pytest.fixture(scope="module")
def used(cloud, tenants, second):
    """Each resource is edited, and each VM that the report does not lock is hard rebooted and migrated."""

    def use(label):
        tenants.api.call("PUT", "compute", f"/servers/{tenants.vms[label]}", {"server": {"name": f"{label}-again"}})
        if tenants.server(label)["status"] != "ACTIVE":
            tenants.wake_vm(label)
        tenants.act(label, "reboot", {"type": "HARD"})
        for host in tenants.other_hosts(label)[:1]:
            tenants.migrate(label, host)

    for kind, resource in records.listing(cloud):
        if kind not in ("server", "volume", "snapshot"):
            tenants.edit(kind.replace("-", "_"), resource, description="edited")
    labels = [label for label, vm in tenants.vms.items() if vm not in locked(second)]
    together(*(lambda label=label: use(label) for label in labels))
    cloud.driver.wait_until_wired(cloud)
    return set(map(tenants.vms.get, labels))


def assert_wired_as_before(cloud, lost, seen=set):
    before = seen(lost.wiring)
    with suppress(TimeoutError):
        wait_for("the network to be as it was", lambda: seen(machines.wiring(cloud, lost.ports)) == before, 60)
    now = seen(machines.wiring(cloud, lost.ports))
    print(*(f"\nWIRING {'gained' if line in now else 'lost'}: {line}" for line in sorted(now ^ before)))
    assert now == before


def assert_undisturbed(cloud, lost, but=()):
    nodes = [node for node in cloud.hypervisors.values() if node not in but]
    together(*(lambda node=node: cloud.wait_for_periodic_tasks(node) for node in nodes))
    assert machines.guests(cloud) == lost.guests and machines.domains(cloud) == lost.domains
    assert_wired_as_before(cloud, lost)


def test_every_column_that_was_used_has_a_treatment(lost):
    assert not untreated(lost.dump.read_text())


def test_the_first_repair_disturbs_nothing(cloud, lost, first, dark):
    assert_undisturbed(cloud, lost, but=dark)


def test_it_names_each_difference(cloud, tenants, lost, first, dark):
    """While a host is dark, a newer resource may be known there alone."""
    now, dumped = records.listing(cloud), tenants.dump.read_text()
    knowable = {key: row for key, row in lost.records.items() if not dark or key in now or key[1] in dumped}
    assert not records.unnamed(knowable, now, first)


def test_the_second_disturbs_nothing(cloud, lost, second):
    assert_undisturbed(cloud, lost)


def test_what_still_differs_has_been_named(cloud, lost, first, second):
    assert not records.unnamed(lost.records, records.listing(cloud), records.lasting(first), second)


def test_every_vm_is_back_and_only_unusual_ones_are_locked(cloud, tenants, lost, second):
    """Up to 2025.1, a domain does not say which property or extra spec gave it a device."""
    servers = {vm: row[HOST] for (kind, vm), row in lost.records.items() if kind == "server"}
    assert {vm: row[HOST] for vm, row in tenants.listed().items()} == servers
    unusual = "devices/(channel|watchdog)|hw_qemu_guest_agent|hw_watchdog_action|hw_input_bus"
    is_terse = cloud.release.name in ("zed", "2025.1")
    dormant = r"\S+ \(port \S+ would admit [^;]* which no running port confirms\)"  # It is stopped, so nothing can.
    locks = [line for line in section(second, "VMs locked") if not re.fullmatch(dormant, line.strip())]
    assert not [line for line in locks if not (is_terse and re.search(unusual, line))]


def test_further_use_builds_the_same_machines(cloud, lost, used):
    now, wanted = machines.domains(cloud), {vm: machines.after_a_start(parts) for vm, parts in lost.domains.items()}
    wanted |= {vm: lost.domains[vm] for vm in wanted.keys() - used}
    changes = [f"{vm} lost {part}" for vm, parts in wanted.items() for part in parts - now[vm]]
    changes += [f"{vm} gained {part}" for vm, parts in now.items() for part in parts - wanted[vm]]
    assert not changes, "\n".join(sorted(changes))


def test_and_the_same_network(cloud, lost, used):
    assert_wired_as_before(cloud, lost, machines.after_an_edit)


def test_a_new_vm_boots_on_every_host_with_an_address_of_its_own(cloud, tenants, lost, used):
    tenants.forget_what_is_lost()
    labels = [tenants.request_vm(host) for host in cloud.hypervisors]
    together(*(lambda label=label: tenants.await_vm(label) for label in labels))
    taken = {each["ip_address"] for row in lost.records.values() for each in row.get("fixed_ips", ())}
    given = [ips for vm, _, _, ips in tenants.ports().values() if vm in map(tenants.vms.get, labels)]
    assert len(given) == len(labels) and all(ips and taken.isdisjoint(ips) for ips in given)
