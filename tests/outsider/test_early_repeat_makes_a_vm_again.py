"""See journal/bugs/early-repeat-makes-a-vm-again.md. In the control, the repeat comes once the store has a quorum."""

import base64
import os
import signal
import uuid
from concurrent.futures import ThreadPoolExecutor

from tests.outsider.cloud import until
from tests.outsider.small_cloud import CONTROL, provision, rebuilt, request_id, roll_call, setting_up
from tests.outsider.test_restored_store_makes_a_vm_again import SUBNET, copy, restart_the_store, restore, settle


def fill_the_log(cloud):
    """Until replica 0 has a snapshot, as every store has after some use."""
    while not list((cloud.site / "replica-0/data/log").glob("*.snapshot")):
        with cloud.editing("b") as tables:
            tables["hosts"] = [{f"pad{n}": base64.b64encode(os.urandom(12_000)).decode() for n in range(40)}]
        roll_call(cloud)


def last_answer(cloud, wish):
    """As any client does, it repeats the request until the store says more than that it is waiting."""

    def answer():
        found = cloud.post(0, "provision", **wish)[1]
        return found.get("outcome") and (found.get("problem") or {}).get("code") != "unanswered" and found

    return until(answer, 180)


def test_a_request_that_is_repeated_while_a_restored_store_starts_makes_no_second_vm(tmp_path):
    machines = {"a": ("hypervisor", {}), "b": ("hypervisor", {}), "sw": ("switch", {"subnets": [SUBNET]})}
    wish = {"vm": str(uuid.uuid4()), "vcpus": 1, "ram_mb": 1, "subnet": "s"}
    with rebuilt(tmp_path, machines, {"subnets": [SUBNET]}) as cloud, ThreadPoolExecutor(1) as client:

        def status():
            return cloud.get(0, "status")[1]

        def only(host, other):
            """Which hypervisor answers settles where the VM goes, which is otherwise left to chance."""
            cloud.kill(other)
            until(lambda: cloud.get(0, "read", kind="host", id=other)[1].get("reason") == "unreachable")
            until(lambda: cloud.get(0, "read", kind="host", id=host)[1].get("state") == "live")
            roll_call(cloud)

        with setting_up():
            only("b", "a")
            fill_the_log(cloud)
            restart_the_store(cloud, copy)
            cloud.start_agent("a")
            settle(cloud, 3)
            only("a", "b")
            wish["request"] = request_id(cloud)
            assert provision(cloud, **wish)["host"] == "a"
            cloud.kill("a")
            cloud.start_agent("b")
            until(lambda: status().get("hosts", {}).get("covered") == 2 and not status().get("returning"))
            for host in ("b", "sw"):
                cloud.signal(host, signal.SIGSTOP)
            for number in cloud.replicas:
                cloud.kill(number)
            for number in cloud.replicas:
                restore(cloud.site / f"replica-{number}/data", cloud.folder / f"copy-{number}")
            cloud.start(0)
            until(lambda: status().get("index"))
            if not CONTROL:
                told = client.submit(last_answer, cloud, wish)
            cloud.start(1, 2)
            cloud.ready()
            if CONTROL:
                told = client.submit(last_answer, cloud, wish)
            cloud.advance()
            for host in ("b", "sw"):
                cloud.signal(host, signal.SIGCONT)
            answer = told.result()
        assert [host for host in "ab" if cloud.tables(host).get("vms")] == ["a"], answer
