"""A restore loses a request whose VM runs on. Unless a test says otherwise, the VM is unchanged in its control."""

import contextlib

from tests.outsider.cloud import until
from tests.outsider.estate import row
from tests.outsider.small_cloud import CONTROL, VOLUME, guest, rebuilt, request_id, roll_call, setting_up
from tests.outsider.test_restored_store_makes_a_vm_again import copy, restart_the_store, restore, settle

NEAR, WIDE = (
    row("subnets", "near", "n", "10.1.0.0/24", "r1", "sw"),
    row("subnets", "wide", "n", "10.2.0.0/24", "", "sw"),
)
MACHINES = {"a": ("hypervisor", {}), "b": ("hypervisor", {}), "sw": ("switch", {"subnets": [NEAR, WIDE]})}
MACHINES["st"] = ("storage", {"volumes": [VOLUME], "exports": []})


def answer_to(cloud, wish, statuses=(200, 409, 410)):
    return until(lambda: (found := cloud.post(0, "provision", **wish))[0] in statuses and found[1])


def outcome_of(cloud, wish):
    """`uncertain` only if it stays so."""
    with contextlib.suppress(AssertionError):
        return answer_to(cloud, wish)["outcome"]
    return "uncertain"


@contextlib.contextmanager
def made_after_the_copy(folder, **terms):
    """Only b is in rack r2."""
    with rebuilt(folder, MACHINES, {"subnets": [NEAR, WIDE], "volumes": [VOLUME]}, racks={"b": "r2"}) as cloud:
        with setting_up():
            restart_the_store(cloud, copy)
            settle(cloud, len(MACHINES))
            wish = {"request": request_id(cloud), "vcpus": 1, "ram_mb": 1, "subnet": "near"} | terms
            first = answer_to(cloud, wish, [200])
        yield cloud, wish, first


def lose_the_request(cloud, silent=()):
    with setting_up():
        roll_call(cloud)
        for host in ("a", *silent):
            cloud.kill(host)
        cloud.start_agent("a")  # Or it would tell the restored store what it once had.
        restart_the_store(cloud, restore)
        until(lambda: cloud.get(0, "status")[1].get("phase") == "rolled-back")
        cloud.advance()
        settle(cloud, len(MACHINES) - len(silent))


def plug_into_the_wide_subnet(cloud, vm, host):
    with cloud.editing("a") as tables:
        tables.clear()
    with cloud.editing(host) as tables:
        tables.update(guest(vm, host, "10.2.0.9", "wide"))
    with cloud.editing("sw") as tables:
        tables["ips"] = [row("ips", "wide", "10.2.0.9", f"port-{vm}", "sw", "false")]


def hosts_of(cloud, vm):
    return [host for host in "ab" for cells in cloud.tables(host).get("vms", []) if cells["vm"] == vm]


def test_a_request_does_not_lapse_while_its_vm_runs_with_another_port(tmp_path):
    with made_after_the_copy(tmp_path, vm="web") as (cloud, wish, _):
        if not CONTROL:
            plug_into_the_wide_subnet(cloud, "web", "a")
        lose_the_request(cloud)
        assert outcome_of(cloud, wish) in ("created", "uncertain")


def test_a_repeat_does_not_double_a_vm_that_has_left_its_first_subnet(tmp_path):
    with made_after_the_copy(tmp_path) as (cloud, wish, first):
        if not CONTROL:
            plug_into_the_wide_subnet(cloud, first["vm"], "b")
        lose_the_request(cloud, silent=["b"])
        assert outcome_of(cloud, wish) in ("created", "uncertain")
        assert len(hosts_of(cloud, first["vm"])) == 1


def test_a_derived_vm_id_is_not_made_again_under_a_second_request_id(tmp_path):
    """In the control, the caller has named the VM."""
    with made_after_the_copy(tmp_path, subnet="wide", host="b", vm="web" * CONTROL) as (cloud, wish, first):
        lose_the_request(cloud, silent=["b"])

        def is_judged_by_its_vm_id():
            answer = answer_to(cloud, wish | {"request": request_id(cloud), "vm": first["vm"], "host": ""})
            return (answer["outcome"] == "created" or answer["problem"]["code"].startswith("vm-")) and answer

        with setting_up():
            second = until(is_judged_by_its_vm_id)
        assert hosts_of(cloud, first["vm"]) == ["b"], second


def test_a_request_is_created_although_its_volume_was_detached_since(tmp_path):
    with made_after_the_copy(tmp_path, volume="v") as (cloud, wish, _):
        if not CONTROL:
            with cloud.editing("a") as tables:
                tables["attachments"], tables["hosts"] = [], [{"starts": "last"}]
        lose_the_request(cloud)
        with setting_up():
            second = answer_to(cloud, wish, [200, 202, 409, 410])
        assert second["outcome"] == "created", str(second)
