"""See journal/bugs/rival-has-the-maker-refused.md."""

import shutil
import signal
import uuid

import pytest

from tests.outsider.cloud import Cloud, until
from tests.outsider.estate import row, write_tables
from tests.outsider.small_cloud import provision, rebuilt, request_id, setting_up
from tests.outsider.test_power_cut_credits_another_request import outcome
from tests.outsider.test_restored_store_makes_a_vm_again import SUBNET, copy, restart_the_store, restore, settle

TRIES = 4  # On a slow machine, the rival may have ended before the repeat comes.
UNBOUND = row("subnets", "s", "n", "10.1.0.0/24", "", "")
MACHINES = {"a": ("hypervisor", {}), "b": ("hypervisor", {}), "sw": ("switch", {"subnets": [SUBNET]})}


def make_vms_on_b(cloud):
    wish = {"vcpus": 1, "ram_mb": 1, "subnet": "s"}
    makers = [wish | {"request": request_id(cloud), "vm": str(uuid.uuid4()), "host": "b"} for _ in range(TRIES)]
    assert all(provision(cloud, **maker)["outcome"] == "created" for maker in makers)
    return makers


def restore_and_advance(cloud, hosts):
    restart_the_store(cloud, restore)
    until(lambda: cloud.get(0, "status")[1].get("phase") == "rolled-back")
    cloud.advance()
    settle(cloud, hosts)


def repeat_beside_a_rival(cloud, makers, has_a_registrar=False):
    """The rival has the VM id, and stays open for some seconds, while the store waits for `a`."""
    for maker in makers:
        cloud.signal("a", signal.SIGSTOP)
        if not has_a_registrar:
            restart_the_store(cloud, lambda *_: None)  # Or the rival would be answered at once.
        rival = maker | {"request": request_id(cloud), "ram_mb": 2, "host": "a"}
        cloud.give_up_on(rival, 1)
        repeated = outcome(cloud, maker)
        was_open = cloud.get(0, "status")[1].get("provisioning")
        cloud.signal("a", signal.SIGCONT)
        if was_open:  # A registrar's subnet needs no answer from `b`, and a random UUID is taken to be new.
            assert has_a_registrar or outcome(cloud, rival)["outcome"] != "created"
            return repeated
        until(lambda: cloud.get(0, "status")[1].get("hosts", {}).get("covered") == 2)
    raise RuntimeError("no rival stayed open")


@pytest.mark.parametrize("is_in_the_copy", [True, False])
def test_after_a_restore_while_its_host_is_silent(tmp_path, is_in_the_copy):
    with setting_up(), Cloud(tmp_path) as cloud:
        cloud.add_agents(MACHINES | {"sw": ("switch", {"links": [row("links", "sw", "a")]})})
        if not is_in_the_copy:
            cloud.kill("b")
            cloud.hosts = [cells for cells in cloud.hosts if cells["host"] != "b"]
            shutil.rmtree(tmp_path / "roster")
            write_tables(tmp_path / "roster", {"hosts": cloud.hosts})
        cloud.start(*cloud.replicas)
        cloud.rebuild({"subnets": [UNBOUND]})
        restart_the_store(cloud, copy)
        with cloud.editing("sw") as tables:
            tables["links"].append(row("links", "sw", "b"))
        if not is_in_the_copy:
            cloud.start_agent("b")
        settle(cloud, 3)
        makers = make_vms_on_b(cloud)
        cloud.kill("b")
        restore_and_advance(cloud, 2)
        assert cloud.read(0, "status")["hosts"]["silent"] == 1
        repeated = repeat_beside_a_rival(cloud, makers)
    assert repeated["outcome"] != "refused", repeated


@pytest.mark.parametrize("has_a_rival", [False, True])
def test_in_a_new_store_while_its_host_is_silent_and_its_port_is_bound(tmp_path, has_a_rival):
    for name in ("lost", "new"):
        (tmp_path / name).mkdir()
    with setting_up():
        with rebuilt(tmp_path / "lost", MACHINES, {"subnets": [SUBNET]}) as cloud:
            makers = make_vms_on_b(cloud)
            machines = {host: (kind, cloud.tables(host)) for host, (kind, _) in MACHINES.items()}
        with rebuilt(tmp_path / "new", machines, {"subnets": [SUBNET]}, dark=["b"]) as cloud:
            repeated = repeat_beside_a_rival(cloud, makers, True) if has_a_rival else outcome(cloud, makers[0])
    assert repeated["outcome"] != "refused", repeated
