"""Random use of a cloud, the loss of its databases, and two repairs. The lost databases and the machines are the truth.

The tests run in order, on one cloud. tests/real/oracle/run.sh runs them on other seeds and clouds.
"""

# Clouds: 2026.2-ovs

import os
import pickle
import re
import threading
from contextlib import suppress
from types import SimpleNamespace

import pytest

from tests.openstack.test_policy import untreated
from tests.real.cloud.recovery import Operator
from tests.real.lab.nodes import wait_for
from tests.real.lab.openstack import Cloud, together
from tests.real.oracle import access, locks, machines
from tests.real.oracle.extensions import EXTENSIONS
from tests.real.oracle.firewalls import FIREWALLS, FirewallTenants
from tests.real.oracle.interruption import Interrupted, interrupt
from tests.real.oracle.listing import listing, of_kind
from tests.real.oracle.records import Comparison
from tests.real.oracle.report import Report
from tests.real.oracle.tenants import HOST

SEED = int(os.environ.get("ROLLCALL_SEED", "0"))
HAS_DARK_HOST, HAS_NEWER_HOST = SEED % 3 == 0, SEED % 7 in (0, 1, 4)
CALLS_BEFORE, ROUTING_CALLS_BEFORE, CALLS_AFTER = 10, 6, {"ovs": 25, "ovn": 32}
FIRST_WITH_EXTENSIONS, FIRST_WITH_FIREWALLS = 2000, 4002  # Earlier seeds draw as they did without those.
HAS_FIREWALLS = SEED >= FIRST_WITH_FIREWALLS
IS_CUT_SHORT = HAS_FIREWALLS and SEED % 13 in (0, 3, 6, 9)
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


def dump_and_list(cloud, dump):
    """Returns the listing of what the dump has. A floating IP's status follows its last change by some seconds."""
    after = listing(cloud)
    while True:
        cloud.database.dump(dump, *cloud.lost_databases)
        before, after = after, listing(cloud)
        if of_kind(before, "floatingip") == of_kind(after, "floatingip"):
            return after


@pytest.fixture(scope="module")
def tenants(cloud):
    tenants = FirewallTenants(cloud, SEED)
    more = [EXTENSIONS] * (cloud.driver.name == "ovn" and SEED >= FIRST_WITH_EXTENSIONS)
    firewalls = [FIREWALLS] * HAS_FIREWALLS
    tenants.begin()
    if HAS_FIREWALLS:
        tenants.add_firewalls()
    tenants.work(CALLS_BEFORE, None, *firewalls)
    tenants.work(ROUTING_CALLS_BEFORE, "ovn", *more)
    tenants.dumped = dump_and_list(cloud, tenants.dump)
    tenants.rebuilt.clear()
    print("\nThe dump is taken.")
    if HAS_NEWER_HOST:
        cloud.add_hypervisor("hv4", 14)
        cloud.driver.wait_until_wired(cloud)  # Zed takes a new chassis for dead until it has answered a sync.
        wait_for("neutron to use it", lambda: any(a["alive"] for a in cloud.api.get("network", "/agents?host=hv4")))
        tenants.add_vm("hv4")
    tenants.work(CALLS_AFTER[cloud.driver.name] + 4 * HAS_FIREWALLS, None, cloud.driver.name, *more, *firewalls)
    cloud.driver.wait_until_wired(cloud)
    return tenants


@pytest.fixture(scope="module")
def operator(cloud, tenants):
    return Operator(cloud)


@pytest.fixture(scope="module")
def lost(cloud, tenants, operator):
    interrupted = interrupt(tenants) if IS_CUT_SHORT else Interrupted()
    machines.settled(cloud, lambda: (machines.guests(cloud), machines.domains(cloud)))
    dump = cloud.database.dump(operator.folder / "lost.sql", *cloud.lost_databases)
    guests, listed = machines.guests(cloud), listing(cloud)
    ports = {port: row for port, row in tenants.ports().items() if row[0] in guests.get(row[1], ())}
    in_flight = {port: ports.pop(port) for port, row in list(ports.items()) if row[0] == interrupted.vm}
    wiring, domains = machines.settled(cloud, lambda: machines.wiring(cloud, ports)), machines.domains(cloud)
    machinery = {"guests": guests, "ports": ports, "wiring": wiring, "domains": domains}
    machinery["wiring_in_flight"] = machines.wiring(cloud, in_flight) if interrupted.call == "attach" else set()
    machinery["up"] = machines.ports_up(cloud, wiring, tenants.ports().keys() - ports.keys())
    records = {"dump": dump, "records": listed, "dumped": tenants.dumped, "later_dumps": []}
    return SimpleNamespace(**records, **machinery, rebuilt=tenants.rebuilt, interrupted=interrupted)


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
    if vm := lost.interrupted.vm:  # Its hypervisor may have given up, and undone the call, until it was held.
        lost.guests, lost.domains = machines.with_the_present(cloud, vm, lost.guests, lost.domains)
    if not dark:
        operator.wait_until_complete()
    repair = operator.export("first", tenants.dump, *(f"--isolated={node.name}" for node in dark))
    assert operator.verify(repair, tenants.dump)["locked"] == []
    cloud.restore(tenants.dump)
    operator.apply(repair, release=False)
    cloud.start_control_plane()
    operator.hand_back("--watch=1", "--stay", repair=repair, without=[node.name for node in dark])
    report = Report.of(repair)
    if HAS_NEWER_HOST:  # As the report says.
        cloud.wait_for_periodic_tasks(cloud.hypervisors["hv4"])
        if any(server[HOST] == "hv4" for server in tenants.listed().values()):
            cloud.run("nova-manage", "placement", "heal_allocations")
        if report.states("service", "hv4", "exists", False):
            cloud.run("nova-manage", "cell_v2", "discover_hosts")
        (service,) = cloud.api.get("compute", "/os-services?host=hv4")
        cloud.api.call("PUT", "compute", f"/os-services/{service['id']}", {"status": "enabled"})
    return report


def record_transfers(cloud, lost, report):
    """As the report asks, for each volume that another project's VM has. Each must have been transferred indeed."""
    volumes = {volume: each["value"] for volume, each in report.values("volume", "attached_by_project").items()}
    for volume, project in volumes.items():
        old, new = lost.dumped["volume", volume], lost.records["volume", volume]
        assert old["project_id"] != new["project_id"] == project
        owner = f"SET project_id = '{project}', user_id = '{new['user_id']}'"
        cloud.database.execute(f"UPDATE cinder.volumes {owner} WHERE id = '{volume}'")
        cloud.database.execute(f"UPDATE cinder.snapshots {owner} WHERE volume_id = '{volume}'")
    return volumes


def release_untransferred(cloud, lost, repair):
    """As release-volumes.sql asks. The lost records stand for cinder's logs."""
    dumped, volumes = of_kind(lost.dumped, "volume"), of_kind(lost.records, "volume")
    moved = [
        each for each in dumped.keys() & volumes.keys() if dumped[each]["project_id"] != volumes[each]["project_id"]
    ]
    lines = (repair / "release-volumes.sql").read_text().splitlines()
    cloud.database.execute("\n".join(line for line in lines if not any(volume in line for volume in moved)))


@pytest.fixture(scope="module")
def second(cloud, operator, lost, first, dark):
    """That of a repair of a fresh dump, once every host reports, with all that seems gone approved."""
    lost.later_dumps.append(listing(cloud))
    cloud.stop_control_plane()
    for node in dark:
        node.heal()
    operator.wait_for_hosts()
    operator.hold()
    operator.wait_until_complete()
    repair = operator.export_approved("second", dump := operator.dump_again())
    if record_transfers(cloud, lost, Report.of(repair)):
        repair = operator.export_approved("second-mended", dump := operator.dump_again())
    assert operator.verify(repair, dump)["locked"] == []
    operator.apply(repair, release=False)
    release_untransferred(cloud, lost, repair)
    cloud.start_control_plane()
    assert operator.hand_back("--watch=1", repair=repair)["left"] == {}
    return Report.of(repair, earlier=first)


@pytest.fixture(scope="module")
def used(cloud, tenants, lost, second):
    """Each resource is edited, and each VM is hard rebooted and migrated. A locked one is first unlocked, unmended."""
    sending = {host: threading.Lock() for host in cloud.hypervisors}  # nova moves one VM from a host at a time.
    # A deletion that was cut short may leave a domain with no disk. The repair must have locked that.
    is_erased = lost.interrupted.call == "delete" and "not its folder" in str(second.locks().get(lost.interrupted.vm))
    is_used = lost.interrupted.vm in lost.domains and not is_erased
    tenants.vms = {label: vm for label, vm in tenants.vms.items() if vm != lost.interrupted.vm or is_used}
    if is_erased:
        folder = f"/var/lib/nova/instances/{lost.interrupted.vm}"
        assert not any(node.path(folder).exists() for node in cloud.hypervisors.values())
        assert not any(lost.interrupted.vm in running for running in lost.guests.values())
        del lost.domains[lost.interrupted.vm]

    def use(label):
        if (vm := tenants.vms[label]) in second.locks():
            tenants.request(label, "unlock", None)
            if tenants.server(label)["status"] == "ERROR":
                is_on = any(vm in running for running in lost.guests.values())  # nova finds out, and stops any other.
                tenants.act(label, "os-resetState", {"state": "active"}, "ACTIVE" if is_on else "SHUTOFF")
        tenants.api.call("PUT", "compute", f"/servers/{vm}", {"server": {"name": f"{label}-again"}})
        if tenants.server(label)["status"] != "ACTIVE":
            tenants.wake_vm(label)
        tenants.act(label, "reboot", {"type": "HARD"})
        for host in tenants.other_hosts(label)[:1]:
            with sending[tenants.server(label)[HOST]]:
                tenants.migrate(label, host)

    for kind, resource in listing(cloud):
        if kind not in ("server", "service", "volume", "attachment", "snapshot"):
            tenants.edit(kind.replace("-", "_"), resource, description="edited")
    together(*(lambda label=label: use(label) for label in tenants.vms))
    # Since 2025.1, neutron's agent forgets a member that has left its host, also with the true database.
    cloud.restart(*(each for each in cloud.daemons if each[1] in cloud.driver.hypervisor_daemons))
    cloud.driver.wait_until_wired(cloud)


def lost_in_flight(lost, now):
    """The ids of all that the interrupted call may have changed, and the words by which the network knows its ports."""
    vm, volume = lost.interrupted.vm, lost.interrupted.volume
    listed = (each for listing in (lost.dumped, lost.records, now) for each in of_kind(listing, "port").items())
    ports = [(port, row) for port, row in listed if vm and row["device_id"] == vm]
    addresses = {ip for _, row in ports for ip in access.addresses(row)}
    ids = {vm, volume, *(port for port, _ in ports)} - {""}
    return SimpleNamespace(
        ids=ids, addresses=addresses, words=ids | addresses | {row["mac_address"] for _, row in ports}
    )


def assert_wired_as_before(cloud, lost, seen=set):
    listed = listing(cloud)
    moving = lost_in_flight(lost, listed)

    def settled(lines):
        return {line for line in seen(lines) if moving.words.isdisjoint(re.findall(r"[\w.:/-]+", line))}

    def changes():
        now = settled(machines.wiring(cloud, lost.ports))
        return access.rewiring(settled(lost.wiring), now, lost.records, access.nobodys(lost.records, listed))

    with suppress(TimeoutError):
        wait_for("the network to be as it was", lambda: not changes(), 60)
    assert not (found := changes()), "\n".join(found)


def assert_undisturbed(cloud, lost, but=()):
    nodes = [node for node in cloud.hypervisors.values() if node not in but]
    together(*(lambda node=node: cloud.wait_for_periodic_tasks(node) for node in nodes))
    assert machines.guests(cloud) == lost.guests and machines.domains(cloud) == lost.domains
    assert_wired_as_before(cloud, lost)


def compared(cloud, operator, lost, report, name, dark=()):
    """The repaired records beside the lost ones. They are saved for whoever looks into a failure."""
    now = listing(cloud)
    dumps, ids = [lost.dumped, *lost.later_dumps], lost_in_flight(lost, now).ids
    comparison = Comparison(lost.records, now, dumps, report, set(lost.up), [node.name for node in dark], ids)
    (operator.folder / f"{name}.pickle").write_bytes(pickle.dumps((comparison, lost)))
    return comparison


@pytest.fixture(scope="module")
def after_first(cloud, operator, lost, first, dark):
    return compared(cloud, operator, lost, first, "first", dark)


@pytest.fixture(scope="module")
def after_second(cloud, operator, lost, second):
    return compared(cloud, operator, lost, second, "second")


def assert_nothing_opened(cloud, lost, after):
    """OVN has every port's groups, so nothing is exempt there."""
    running = {vm for guests in lost.guests.values() for vm in guests}
    idle, moving = after.report.locks().keys() - running, lost_in_flight(lost, after.now).addresses
    exempt = {"idle": idle, "dark": after.dark, "dumped": lost.dumped} if cloud.driver.name == "ovs" else {}
    wiring = lost.wiring | lost.wiring_in_flight  # A VM that is given a volume runs on, with the flows that it had.
    found = list(access.opened(after.lost, after.now, wiring, lost.ports, moving=moving, **exempt))
    assert not found, "\n".join(found)


def test_every_column_that_was_used_has_a_treatment(lost):
    assert not untreated(lost.dump.read_text())


def test_the_first_repair_disturbs_nothing(cloud, lost, first, dark):
    assert_undisturbed(cloud, lost, but=dark)


def test_it_states_each_difference(after_first):
    assert not (found := after_first.unnamed()), "\n".join(found)


def test_it_opens_nothing(cloud, lost, after_first):
    assert_nothing_opened(cloud, lost, after_first)


def test_the_second_disturbs_nothing(cloud, lost, second):
    assert_undisturbed(cloud, lost)


def test_what_still_differs_has_been_stated(after_second):
    assert not (found := after_second.unnamed()), "\n".join(found)


def test_it_opens_nothing_and_closes_nothing_that_runs(cloud, lost, after_second):
    assert_nothing_opened(cloud, lost, after_second)
    moving = lost_in_flight(lost, after_second.now)
    found = list(access.closed(lost.records, after_second.now, lost.wiring, lost.ports, moving.addresses))
    assert not found, "\n".join(found)


def test_every_vm_is_back_and_only_unusual_ones_are_locked(cloud, lost, second, after_second):
    before, now = (
        {vm: row["host"] for vm, row in of_kind(each, "server").items() if vm != lost.interrupted.vm}
        for each in (lost.records, after_second.now)
    )
    assert now == before
    assert not locks.unfounded(second, lost, is_terse=cloud.release.name in ("zed", "2025.1"))


def test_an_interrupted_call_has_ended_as_far_as_it_came(cloud, lost, second, after_second):
    if not (vm := lost.interrupted.vm):
        pytest.skip("This seed's loss comes between calls.")
    server, is_locked = after_second.now.get(("server", vm)), vm in second.locks()
    if vm in lost.domains or lost.interrupted.call not in ("boot", "delete"):
        is_on = any(vm in running for running in lost.guests.values())
        assert server and not server["task_state"]
        assert is_locked or (vm in lost.domains and server["vm_state"] == ("active" if is_on else "stopped"))
    else:
        assert not server or is_locked
    if volume := lost.interrupted.volume:
        is_attached = any(volume in part for part in lost.domains[vm])
        assert is_locked or (("attachment", f"{volume}/{vm}") in after_second.now) == is_attached
        assert after_second.now["volume", volume]["status"] in ("maintenance", "in-use" if is_attached else "available")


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
    assert_wired_as_before(cloud, lost, machines.after_an_edit)


def test_a_new_vm_boots_on_every_host_with_an_address_of_its_own(cloud, tenants, lost, used):
    tenants.forget_what_is_lost()
    labels = [tenants.request_vm(host) for host in cloud.hypervisors]
    together(*(lambda label=label: tenants.await_vm(label) for label in labels))
    taken = {each["ip_address"] for row in lost.records.values() for each in row.get("fixed_ips", ())}
    given = [ips for vm, _, _, ips in tenants.ports().values() if vm in map(tenants.vms.get, labels)]
    assert len(given) == len(labels) and all(ips and taken.isdisjoint(ips) for ips in given)
