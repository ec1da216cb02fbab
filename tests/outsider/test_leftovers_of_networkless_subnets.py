"""journal/bugs/leftovers-of-networkless-subnets.md. In the control, the subnets of both clouds state their networks.

It compares the CPU time of two clouds, so neither a slow machine nor a busy one decides it.
"""

import contextlib

import psutil

from tests.outsider.cloud import ask, until
from tests.outsider.estate import row
from tests.outsider.small_cloud import CONTROL, rebuilt, setting_up

TENANTS, ADDRESSES = 250, 20


def machines(states_networks):
    """Each tenant has its own network, with the same range. Half of its bindings are left over."""
    guests, records = {"vms": [], "ports": [], "ips": []}, {"subnets": [], "ips": []}
    for tenant in range(TENANTS):
        subnet, network = f"s{tenant}", f"n{tenant}"
        records["subnets"].append(row("subnets", subnet, network * states_networks, "192.168.0.0/24", "", "sw"))
        for number in range(ADDRESSES):
            ip, port, vm = f"192.168.0.{number + 2}", f"p{tenant}-{number}", f"v{tenant}-{number}"
            records["ips"].append(row("ips", subnet, ip, port, "sw", "false"))
            if (tenant + number) % 2:
                guests["vms"].append(row("vms", vm, "a", "", "p", 1, 1, "running"))
                guests["ports"].append(row("ports", port, "a", vm, network, ""))
                guests["ips"].append(row("ips", subnet, ip, port, "a", "false"))
    return {"a": ("hypervisor", guests), "sw": ("switch", records)}


def cpu_of_a_draft(folder, states_networks):
    folder.mkdir()
    hosts = machines(states_networks)
    with rebuilt(folder, hosts, {"subnets": hosts["sw"][1]["subnets"]}) as cloud, setting_up():
        parts = psutil.Process(cloud.running[0].pid).children()

        def in_children():
            return sum(times.children_user + times.children_system for times in (p.cpu_times() for p in parts))

        until(lambda: not any(part.children() for part in parts))
        before = in_children()
        with contextlib.closing(cloud.connect(0, timeout=400)) as connection:
            status, plan = ask(connection, "/v1/draft", {"goal": "leftovers"})
        assert status == 200 and len(plan["steps"]) == TENANTS * ADDRESSES // 2, plan
        until(lambda: not any(part.children() for part in parts))
        return until(lambda: in_children() - before)


def test_a_draft_costs_about_the_same_if_subnets_state_no_network(tmp_path):
    stated, bare = cpu_of_a_draft(tmp_path / "stated", True), cpu_of_a_draft(tmp_path / "bare", CONTROL)
    assert bare < 10 * stated
