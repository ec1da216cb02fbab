"""See journal/bugs/vm-made-again-beside-a-registrar.md. In the controls, the registrar's rows stay as they were."""

import json

from tests.outsider.cloud import until
from tests.outsider.estate import row
from tests.outsider.small_cloud import CONTROL, decide, guest, rebuilt, roll_call, same_request, setting_up
from tests.outsider.test_restored_store_makes_a_vm_again import (
    SUBNET,
    copy,
    restart_the_store,
    restore,
    settle,
)

FULL = guest("old", "c", "10.1.0.200") | {"vms": [row("vms", "old", "c", "old", "p", 100_000, 1, "running")]}
MACHINES = {
    "a": ("hypervisor", {}),
    "b": ("hypervisor", {}),
    "c": ("hypervisor", FULL),
    "sw": ("switch", {"subnets": [SUBNET], "ips": [row("ips", "s", "10.1.0.200", "port-old", "sw", "false")]}),
}


def make_a_vm_whose_host_goes_dark(cloud):
    restart_the_store(cloud, copy)
    settle(cloud, 4)
    first = json.loads(cloud.cli(*same_request(cloud)))
    cloud.kill(first["host"])
    return first


def restore_and_advance(cloud):
    restart_the_store(cloud, restore)
    until(lambda: cloud.get(0, "status")[1].get("phase") == "rolled-back")
    cloud.advance()
    settle(cloud, 3)


def change_the_registrar(cloud, **tables):
    if not CONTROL:
        with cloud.editing("sw") as own:
            own.update(tables)
    roll_call(cloud)


def check_a_repeat(cloud, first):
    with setting_up():
        second = json.loads(cloud.cli(*same_request(cloud), codes=(0, 3, 6)))
    made = [host for host in "ab" if cloud.tables(host).get("vms")]
    assert made == [first["host"]] and second["outcome"] != "refused", json.dumps([first, second])


def test_a_repeat_makes_no_second_vm_if_the_registrars_service_comes_up_after_its_agent(tmp_path):
    with rebuilt(tmp_path, MACHINES, {"subnets": [SUBNET]}) as cloud:
        with setting_up():
            first = make_a_vm_whose_host_goes_dark(cloud)
            served = cloud.tables("sw")
            change_the_registrar(cloud, subnets=[], ips=[])
            restore_and_advance(cloud)
            change_the_registrar(cloud, **served)
        check_a_repeat(cloud, first)


def test_nor_if_an_attribute_of_its_binding_changes(tmp_path):
    with rebuilt(tmp_path, MACHINES, {"subnets": [SUBNET]}) as cloud:
        with setting_up():
            first = make_a_vm_whose_host_goes_dark(cloud)
            restore_and_advance(cloud)
            change_the_registrar(cloud, ips=[cells | {"note": "renewed"} for cells in cloud.tables("sw")["ips"]])
        check_a_repeat(cloud, first)


def test_nor_if_a_registrar_that_is_not_trusted_has_lost_the_binding_and_the_host_is_attested(tmp_path):
    with rebuilt(tmp_path, MACHINES | {"sw": ("switch", {"subnets": [SUBNET]})}, {"subnets": [SUBNET]}) as cloud:
        with setting_up():
            first = make_a_vm_whose_host_goes_dark(cloud)
            change_the_registrar(cloud, ips=[])
            restore_and_advance(cloud)
            until(lambda: decide(cloud, "attest", hosts=[first["host"]]).get("count"))
            roll_call(cloud)
        check_a_repeat(cloud, first)


def test_nor_if_a_trusted_registrar_has_dropped_just_that_binding(tmp_path):
    with rebuilt(tmp_path, MACHINES, {"subnets": [SUBNET]}) as cloud:
        with setting_up():
            first = make_a_vm_whose_host_goes_dark(cloud)
            change_the_registrar(cloud, ips=MACHINES["sw"][1]["ips"])
            restore_and_advance(cloud)
            roll_call(cloud)
        check_a_repeat(cloud, first)
