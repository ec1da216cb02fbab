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

from tests.openstack.samples import locked
from tests.openstack.test_policy import untreated
from tests.real.cloud.recovery import Operator
from tests.real.lab.nodes import wait_for
from tests.real.lab.openstack import Cloud, together
from tests.real.oracle import locks, machines, records
from tests.real.oracle.extensions import EXTENSIONS, ExtendedTenants
from tests.real.oracle.report import lasting
from tests.real.oracle.tenants import HOST

SEED = int(os.environ.get("ROLLCALL_SEED", "0"))
HAS_DARK_HOST, HAS_NEWER_HOST = SEED % 3 == 0, SEED % 7 in (0, 1, 4)
CALLS_BEFORE, ROUTING_CALLS_BEFORE, CALLS_AFTER = 10, 6, {"ovs": 25, "ovn": 32}
FIRST_WITH_EXTENSIONS = 2000  # Earlier seeds draw as they did without those.
PROJECT = "os-vol-tenant-attr:tenant_id"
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
    tenants = ExtendedTenants(cloud, SEED)
    more = [EXTENSIONS] * (cloud.driver.name == "ovn" and SEED >= FIRST_WITH_EXTENSIONS)
    tenants.begin()
    tenants.work(CALLS_BEFORE, None)
    tenants.work(ROUTING_CALLS_BEFORE, "ovn", *more)
    cloud.database.dump(tenants.dump, *cloud.lost_databases)
    tenants.dumped = records.listing(cloud)
    tenants.rebuilt.clear()
    print("\nThe dump is taken.")
    if HAS_NEWER_HOST:
        cloud.add_hypervisor("hv4", 14)
        cloud.driver.wait_until_wired(cloud)  # Zed takes a new chassis for dead until it has answered a sync.
        wait_for("neutron to use it", lambda: any(a["alive"] for a in cloud.api.get("network", "/agents?host=hv4")))
        tenants.add_vm("hv4")
    tenants.work(CALLS_AFTER[cloud.driver.name], None, cloud.driver.name, *more)
    cloud.driver.wait_until_wired(cloud)
    return tenants


@pytest.fixture(scope="module")
def operator(cloud, tenants):
    return Operator(cloud)


@pytest.fixture(scope="module")
def lost(cloud, tenants, operator):
    dump = cloud.database.dump(operator.folder / "lost.sql", *cloud.lost_databases)
    guests, listed = machines.guests(cloud), records.listing(cloud)
    ports = {port: row for port, row in tenants.ports().items() if row[0] in guests.get(row[1], ())}
    wiring, domains = machines.settled_wiring(cloud, ports), machines.domains(cloud)
    machinery = {"guests": guests, "ports": ports, "wiring": wiring, "domains": domains}
    machinery["up"] = machines.ports_up(cloud, wiring, tenants.ports().keys() - ports.keys())
    return SimpleNamespace(dump=dump, records=listed, dumped=tenants.dumped, rebuilt=tenants.rebuilt, **machinery)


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
    operator.hand_back("--watch=1", "--stay", repair=repair, without=[node.name for node in dark])
    if HAS_NEWER_HOST:  # As the report says.
        cloud.wait_for_periodic_tasks(cloud.hypervisors["hv4"])
        if any(server[HOST] == "hv4" for server in tenants.listed().values()):
            cloud.run("nova-manage", "placement", "heal_allocations")
        if "run `nova-manage cell_v2 discover_hosts`" in (repair / "report.txt").read_text():
            cloud.run("nova-manage", "cell_v2", "discover_hosts")
        (service,) = cloud.api.get("compute", "/os-services?host=hv4")
        cloud.api.call("PUT", "compute", f"/os-services/{service['id']}", {"status": "enabled"})
    return (repair / "report.txt").read_text()


def record_transfers(cloud, lost, report):
    """As the report asks, for each volume that another project's VM has. Each must have been transferred indeed."""
    volumes = re.findall(r"Volume (\S+) belongs to project (\S+) in the dump, but a VM of project (\S+) has", report)
    for volume, former, project in volumes:
        old, new = lost.dumped["volume", volume], lost.records["volume", volume]
        assert (old[PROJECT], new[PROJECT]) == (former, project)
        owner = f"SET project_id = '{project}', user_id = '{new['user_id']}'"
        cloud.database.execute(f"UPDATE cinder.volumes {owner} WHERE id = '{volume}'")
        cloud.database.execute(f"UPDATE cinder.snapshots {owner} WHERE volume_id = '{volume}'")
    return volumes


@pytest.fixture(scope="module")
def second(cloud, operator, lost, first, dark):
    """That of a repair of a fresh dump, once every host reports, with all that seems gone approved."""
    cloud.stop_control_plane()
    for node in dark:
        node.heal()
    operator.wait_for_hosts()
    operator.hold()
    operator.wait_until_complete()
    repair = operator.export_approved("second", dump := operator.dump_again())
    if record_transfers(cloud, lost, (repair / "report.txt").read_text()):
        repair = operator.export_approved("second-mended", dump := operator.dump_again())
    assert operator.verify(repair, dump)["locked"] == []
    operator.apply(repair)
    cloud.start_control_plane()
    assert operator.hand_back("--watch=1", repair=repair)["left"] == {}
    return (repair / "report.txt").read_text()


@pytest.fixture(scope="module")
def used(cloud, tenants, lost, second):
    """Each resource is edited, and each VM is hard rebooted and migrated. A locked one is first unlocked, unmended."""

    def use(label):
        if (vm := tenants.vms[label]) in locked(second):
            tenants.request(label, "unlock", None)
            if tenants.server(label)["status"] == "ERROR":
                is_on = any(vm in running for running in lost.guests.values())  # nova finds out, and stops any other.
                tenants.act(label, "os-resetState", {"state": "active"}, "ACTIVE" if is_on else "SHUTOFF")
        tenants.api.call("PUT", "compute", f"/servers/{vm}", {"server": {"name": f"{label}-again"}})
        if tenants.server(label)["status"] != "ACTIVE":
            tenants.wake_vm(label)
        tenants.act(label, "reboot", {"type": "HARD"})
        for host in tenants.other_hosts(label)[:1]:
            tenants.migrate(label, host)

    for kind, resource in records.listing(cloud):
        if kind not in ("server", "volume", "snapshot"):
            tenants.edit(kind.replace("-", "_"), resource, description="edited")
    together(*(lambda label=label: use(label) for label in tenants.vms))
    cloud.driver.wait_until_wired(cloud)


def rewiring(cloud, lost, seen):
    """What the network does differently.

    Hosts' lists of members may have been wrong before the loss, so the lost records judge a change in those.
    """
    before, now = seen(lost.wiring), seen(machines.wiring(cloud, lost.ports))
    taken = {each["ip_address"] for row in lost.records.values() for each in row.get("fixed_ips", ())}
    gone = (port for port in cloud.api.get("network", "/ports") if ("port", port["id"]) not in lost.records)
    unused = {each["ip_address"] for port in gone for each in port["fixed_ips"]} - taken  # And nobody can take them.

    def is_right(line):
        if not (found := machines.member_in(line)):
            return False
        is_member = found[1] in records.admitted(lost.records, found[0])
        if line in now:
            return is_member or found[1] in unused
        return not is_member or line.replace(" admits ", " passes ") in now

    return [f"{'gained' if line in now else 'lost'}: {line}" for line in sorted(now ^ before) if not is_right(line)]


def assert_wired_as_before(cloud, lost, seen=set, but=lambda change: False):
    def changes():
        return [change for change in rewiring(cloud, lost, seen) if not but(change)]

    with suppress(TimeoutError):
        wait_for("the network to be as it was", lambda: not changes(), 60)
    assert not (found := changes()), "\n".join(found)


def assert_named(cloud, lost, out, *reports, is_knowable=lambda resource: True):
    now = records.listing(cloud)
    truth = {key: row for key, row in lost.records.items() if key in now or is_knowable(key[1])}
    truth = records.caught_up(truth, now, lost.up)
    listings = {"lost": truth, "now": now, "dumped": lost.dumped}  # For whoever looks into a failure.
    out.write_text(json.dumps({name: list(each.items()) for name, each in listings.items()} | {"reports": reports}))
    assert not (found := records.unnamed(truth, now, lost.dumped, *reports)), "\n".join(found)


def assert_undisturbed(cloud, lost, but=()):
    nodes = [node for node in cloud.hypervisors.values() if node not in but]
    together(*(lambda node=node: cloud.wait_for_periodic_tasks(node) for node in nodes))
    assert machines.guests(cloud) == lost.guests and machines.domains(cloud) == lost.domains
    # A dark member's pairs get rules of their own, until the second repair. Those must pass just what passed before.
    same = {f"gained: {line.replace(' admits ', ' passes ')}" for line in lost.wiring if but}
    assert_wired_as_before(cloud, lost, but=same.__contains__)


def test_every_column_that_was_used_has_a_treatment(lost):
    assert not untreated(lost.dump.read_text())


def test_the_first_repair_disturbs_nothing(cloud, lost, first, dark):
    assert_undisturbed(cloud, lost, but=dark)


def test_it_names_each_difference(cloud, tenants, operator, lost, first, dark):
    """While a host is dark, a newer resource may be known there alone."""
    dumped = tenants.dump.read_text()
    assert_named(
        cloud, lost, operator.folder / "first.json", first, is_knowable=lambda resource: not dark or resource in dumped
    )


def test_the_second_disturbs_nothing(cloud, lost, second):
    assert_undisturbed(cloud, lost)


def test_what_still_differs_has_been_named(cloud, operator, lost, first, second):
    assert_named(cloud, lost, operator.folder / "second.json", lasting(first), second)


def test_every_vm_is_back_and_only_unusual_ones_are_locked(cloud, tenants, lost, second):
    servers = {vm: row[HOST] for (kind, vm), row in lost.records.items() if kind == "server"}
    assert {vm: row[HOST] for vm, row in tenants.listed().items()} == servers
    assert not locks.unfounded(second, lost, is_terse=cloud.release.name in ("zed", "2025.1"))


def test_further_use_builds_the_same_machines(cloud, lost, second, used):
    now, wanted = machines.domains(cloud), {vm: machines.after_a_start(parts) for vm, parts in lost.domains.items()}
    changes = [
        f"{vm} {'lost' if part in parts else 'gained'} {part}"
        for vm, parts in wanted.items()
        for part in parts ^ now[vm]
        if not locks.warns_of(second, vm, part)
    ]
    assert not changes, "\n".join(sorted(changes))


def test_and_the_same_network(cloud, lost, used):
    """Since 2025.1, neutron's agent forgets a member that has left its host, also with the true database."""

    def is_forgotten(change):
        return cloud.release.name != "zed" and re.match(r"lost: \S+ admits ", change)

    assert_wired_as_before(cloud, lost, machines.after_an_edit, is_forgotten)


def test_a_new_vm_boots_on_every_host_with_an_address_of_its_own(cloud, tenants, lost, used):
    tenants.forget_what_is_lost()
    labels = [tenants.request_vm(host) for host in cloud.hypervisors]
    together(*(lambda label=label: tenants.await_vm(label) for label in labels))
    taken = {each["ip_address"] for row in lost.records.values() for each in row.get("fixed_ips", ())}
    given = [ips for vm, _, _, ips in tenants.ports().values() if vm in map(tenants.vms.get, labels)]
    assert len(given) == len(labels) and all(ips and taken.isdisjoint(ips) for ips in given)
