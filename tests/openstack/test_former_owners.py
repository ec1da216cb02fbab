"""Neither a former owner nor a stopped VM's last state outlives a repair unnoticed."""

import pytest

from tests.ledger import test_unshown
from tests.ledger.desk import rows
from tests.openstack.samples import locked, section
from tests.openstack.test_differences import SPARE, held, ipv4, unshow
from tests.openstack.test_understood import port_of, statements
from tests.sim.truth import merged

OTHER_IP = "198.51.100.29"


def hand_over(export, **changes):
    """The port of a VM that no host reports is now another's."""
    port, former = port_of(export, "doomed"), export.vm("doomed")
    like = export.one("ports", vm=export.vm("steady"))
    mac = export.one("ports", port=port)["mac"]
    export.change("ports", {"port": port}, **like | {"port": port, "mac": mac, "index": "1"} | changes)
    export.isolate("@unrestored")
    return port, former


def test_a_vm_that_no_host_reports_forgets_the_port_that_another_has(complete, repair):
    port, former = hand_over(complete)
    script, report = repair(complete)
    (cache,) = statements(script, "instance_info_caches", former)
    assert port not in cache and statements(script, "virtual_interfaces", port, former)
    assert f"VM {former} has port {port} no more" in report


def test_it_is_locked_if_the_port_stays_as_in_the_dump(complete, repair):
    port, former = hand_over(complete, state="unknown", reason="conflict")
    (line,) = (line for line in section(repair(complete)[1], "VMs locked") if line.split()[0] == former)
    assert f"its record has port {port}" in line


@pytest.mark.parametrize("is_foreign", [False, True])
def test_a_volume_that_another_projects_vm_has_since_is_held(complete, repair, is_foreign):
    vm, like = complete.vm("pioneer"), complete.one("attachments", vm=complete.vm("holder"))
    source = like["attribute_source"].replace(like["volume"], SPARE)
    complete.add("attachments", **like | {"volume": SPARE, "vm": vm, "host": "hv1", "attribute_source": source})
    if is_foreign:
        complete.change("vms", {"vm": vm}, project="f" * 32)
    report = repair(complete)[1]
    assert (SPARE in held(report)) == (f"a VM of project {'f' * 32} has it" in report) == is_foreign
    # A transfer takes the snapshots along. Left behind, they would give the former owner the data.
    complete.change("volumes", {"volume": SPARE}, snapshots=f"newer,{1 << 30}")
    assert (
        f"set `project_id` and `user_id` of volume {SPARE} with snapshot newer" in repair(complete)[1]
    ) == is_foreign


def test_so_is_a_detached_one_with_its_snapshots_until_the_operator_releases_it(complete, repair, tmp_path):
    """A transfer changes nothing in Ceph, so the sample is also the export of a cloud in which there was one."""
    complete.change("volumes", {"volume": SPARE}, snapshots=f"newer,{1 << 30}")
    script, report = repair(complete)
    assert section(report, "Detached volumes") == [f"  {SPARE} with snapshot newer"]
    assert statements(script, "`volumes` SET `status` = 'maintenance'", SPARE)
    assert statements(script, "`snapshots` SET `status` = 'backing-up'", SPARE)
    released = statements((tmp_path / "out/release-volumes.sql").read_text(), "SET `status` = 'available'")
    assert held(report) and [SPARE in each for each in released] == [True, True]  # Not those held for another reason.


@pytest.mark.parametrize("leased", ["dumped", "remembered", ""])
def test_dhcp_decides_between_the_dump_and_a_stopped_vms_last_address(complete, repair, leased):
    old, port = ipv4(complete, "dozer"), complete.one("ports", vm=complete.vm("dozer"))
    complete.change("ports", {"port": port["port"]}, owned_by="flows")
    complete.change("ips", {"ip": old["ip"]}, ip=OTHER_IP)
    complete.list_members()
    lease = {"mac": port["mac"], "subnet": old["subnet"], "ip": old["ip"] if leased == "dumped" else OTHER_IP}
    unshow(complete, leases=[lease] if leased else [])
    script, report = repair(complete)
    is_given = bool(statements(script, "INTO `neutron`.`ipallocations`", port["port"], OTHER_IP))
    is_dropped = bool(statements(script, "DELETE FROM `neutron`.`ipallocations`", f"'{old['ip']}'"))
    assert is_given == is_dropped == (leased == "remembered")
    assert (f"port {port['port']} lacks {OTHER_IP}" in report) == (not leased)


@pytest.mark.parametrize("what", ["pair", "rule"])
def test_what_a_stopped_vms_port_last_passed_is_listed_and_not_written(complete, repair, what):
    port = complete.one("ports", vm=complete.vm("dozer"))
    changes = {
        "pair": {"unclaimed": f"{OTHER_IP},{port['mac']},flows"},
        "rule": {"firewall": f"{port['firewall']} ingress,4,tcp,22,22,"},
    }
    complete.change("ports", {"port": port["port"]}, **changes[what])
    script, report = repair(complete)
    assert not statements(script, "allowedaddresspairs") and not statements(script, "securitygroup", port["port"])
    assert port["vm"] in locked(report) and "when its VM stopped" in "".join(section(report, "VMs locked"))


@pytest.mark.parametrize("power", ["running", "stopped"])
def test_an_export_has_the_leases_of_a_port_whose_flows_are_only_remembered(power):
    port = {"port": "p", "host": "a", "vm": "one", "mac": "02:00:00:00:00:01", "owned_by": "flows"}
    ips = [{"subnet": "s", "ip": "10.0.0.5", "port": "p"}]
    claim = rows(vms=[{"vm": "one", "host": "a", "power": power}], ports=[port], ips=ips)
    dhcp = merged(test_unshown.witness("sw", "10.0.0.5", mac=port["mac"]), test_unshown.witness("sw", "10.0.0.7"))
    leases = test_unshown.unshown(a=claim, sw=dhcp)["leases"]
    assert [each["ip"] for each in leases] == ["10.0.0.5"] * (power == "stopped")


def test_an_heir_without_port_security_gets_the_address_that_the_dump_gives_a_stopped_vm(complete, repair):
    old, former = ipv4(complete, "dozer"), complete.one("ports", vm=complete.vm("dozer"))
    heir = complete.one("ports", port=ipv4(complete, "steady")["port"])
    complete.change("ports", {"port": heir["port"]}, owned_by="metadata")
    complete.change("ips", {"ip": old["ip"]}, port=heir["port"])
    shown = {"subnet": old["subnet"], "ip": old["ip"], "state": "live", "source": "agent:hv1"}
    others = [shown | {"port": former["port"], "outdated": "true"}, shown | {"mac": heir["mac"], "witness": "true"}]
    unshow(complete, ips=others)
    assert statements(repair(complete)[0], "UPDATE `neutron`.`ipallocations`", heir["port"], f"'{old['ip']}'")
