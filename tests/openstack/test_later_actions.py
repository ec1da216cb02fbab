"""What an owner did after the dump leaves no record that harms a running VM: it is exact, or locked and listed."""

import re

import pytest

from tests.openstack.samples import Export, dump_text, locked, section
from tests.openstack.test_as_it_runs import rest_on
from tests.openstack.test_differences import SPARE, held, ipv4
from tests.openstack.test_groups import RULES, enforce, scene, without_default
from tests.openstack.test_kept_from_the_dump import add_rule, listed_ports, rules_written
from tests.openstack.test_understood import port_of, statements

NUMA = """'{"nova_object.name": "InstanceNUMATopology"}'"""
ALIASED, OF_A_PORT = """'[{"count": 1, "alias_name": "gpu"}]'""", """'[{"count": 1, "alias_name": null}]'"""
CLIENTS = "10.8.0.0/16"


def with_extra(vm, numa="NULL", pci="'[]'", resources="NULL"):
    text, count = re.subn(
        rf"(?m)('{vm}'),NULL,'\[\]',(.*),NULL\)([,;])$", rf"\1,{numa},{pci},\2,{resources})\3", dump_text()
    )
    assert count == 1
    return text


def forgets_numa(script, vm):
    (own, requested) = (
        statements(script, vm, "`instance_extra`", "`numa_topology` = NULL"),
        statements(script, vm, "`request_specs`", """."numa_topology"', JSON_EXTRACT('null'"""),
    )
    assert bool(own) == bool(requested)
    return bool(own)


@pytest.mark.parametrize("flavor", ["large", "tiny"], ids=["another-name", "the-same-name"])
def test_a_vm_that_was_resized_to_a_plain_flavor_forgets_its_numa_nodes(complete, repair, flavor):
    vm = rest_on(complete, "steady", "", flavor=flavor)
    script, report = repair(complete, with_extra(vm, numa=NUMA))
    assert forgets_numa(script, vm) and vm not in locked(report)
    assert statements(script, vm, "`instance_extra` SET `flavor`") and statements(script, vm, "DELETE", "`allocations`")


@pytest.mark.parametrize("is_resized", [False, True])
def test_numa_nodes_that_it_may_still_have_stay_and_lock_it_after_a_resize(complete, repair, is_resized):
    vm = rest_on(complete, "steady", "", features="cpu/numa numatune")
    complete.change("vms", {"vm": vm}, flavor="large" if is_resized else "tiny")
    script, report = repair(complete, with_extra(vm, numa=NUMA))
    assert not forgets_numa(script, vm) and (vm in locked(report)) == is_resized


@pytest.mark.parametrize("is_resized", [False, True])
@pytest.mark.parametrize(
    ("extra", "is_of_the_flavor"),
    [
        ({"pci": ALIASED}, True),
        ({"pci": OF_A_PORT}, False),
        ({"resources": """'{"objects": [{"identifier": "ns0"}]}'"""}, True),
        ({"resources": """'{"objects": []}'"""}, False),
    ],
)
def test_a_former_flavors_devices_lock_it(complete, repair, is_resized, extra, is_of_the_flavor):
    vm = rest_on(complete, "steady", "", flavor="large" if is_resized else "tiny")
    assert (vm in locked(repair(complete, with_extra(vm, **extra))[1])) == (is_resized and is_of_the_flavor)


@pytest.mark.parametrize("flavor", ["large", "tiny"])
def test_a_resize_from_a_deleted_flavor_of_the_same_sizes_is_seen(complete, repair, flavor):
    vm = rest_on(complete, "steady", "", flavor=flavor)
    text = dump_text().replace(",NULL,'tiny',1,64,", ",NULL,'large',2,64,")
    assert bool(statements(repair(complete, text)[0], vm, "`instance_extra` SET `flavor`")) == (flavor == "large")


def transfer(export):
    vm, like = export.vm("pioneer"), export.one("attachments", vm=export.vm("holder"))
    source = like["attribute_source"].replace(like["volume"], SPARE)
    export.add("attachments", **like | {"volume": SPARE, "vm": vm, "host": "hv1", "attribute_source": source})
    export.change("vms", {"vm": vm}, project="f" * 32)
    return vm, SPARE


def silence_its_storage(export):
    attachment = export.one("attachments", vm=export.vm("holder"))
    export.change("volumes", {"volume": attachment["volume"]}, state="unknown", reason="unreachable")
    return attachment["vm"], attachment["volume"]


def skip_its_host(export):
    attachment = export.one("attachments", vm=export.vm("dozer"))
    for vm in export.rows("vms", host="hv1"):
        for table in ("vms", "ports", "attachments"):
            export.remove(table, vm=vm["vm"])
    export.remove("ips", host="hv1")
    export.remove("hosts", host="hv1")
    export.isolate("hv1")
    return attachment["vm"], attachment["volume"]


@pytest.mark.parametrize("cause", [transfer, silence_its_storage, skip_its_host])
def test_a_vm_whose_volume_is_held_is_locked_but_not_in_error(complete, repair, cause):
    steady, (vm, volume) = complete.vm("steady"), cause(complete)
    script, report = repair(complete)
    assert volume in held(report) and [line for line in section(report, "VMs locked") if vm in line and volume in line]
    assert not statements(script, vm, "`vm_state` = 'error'") and steady not in locked(report)


def with_pair(text, port):
    row = f"INSERT INTO `allowedaddresspairs` VALUES\n('{port}','fa:16:3e:00:00:01','{CLIENTS}');\n"
    return re.sub(r"ALTER TABLE `allowedaddresspairs` DISABLE KEYS \*/;\n", rf"\g<0>{row}", text)


@pytest.mark.parametrize("is_admitted", [False, True])
def test_a_newer_rule_does_not_admit_a_deleted_members_pair(complete, repair, is_admitted):
    port, gone = (
        enforce(without_default(complete), 22, 22, "holder", [CLIENTS] * is_admitted),
        port_of(complete, "doomed"),
    )
    script, _ = repair(complete, with_pair(scene(complete, {"web": "holder doomed"}, [(80, "trusted")]), gone))
    assert listed_ports(script, port, 22) == {port_of(complete, "holder")}
    assert (CLIENTS in rules_written(script, port)) == is_admitted and "'web'" not in rules_written(script, port)


def test_nor_that_of_a_member_on_a_silent_host(tmp_path, complete, repair):
    dark = without_default(Export("dark", tmp_path / "dark"))
    ips = [ipv4(complete, name)["ip"] for name in ("dozer", "holder")]
    port = add_rule(dark, "steady", f"ingress,4,6,22,22,@{'+'.join(ips)}")
    text = with_pair(scene(dark, {"web": "dozer holder"}, [(80, "trusted")]), port_of(complete, "holder"))
    script, _ = repair(dark, text)
    assert not statements(script, RULES, "'web'") and ips[1] in rules_written(script, port)
    assert listed_ports(script, port, 22) == {port_of(complete, "dozer")}
