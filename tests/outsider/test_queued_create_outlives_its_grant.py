"""See journal/bugs/queued-create-outlives-its-grant.md."""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from tests.outsider.cloud import until
from tests.outsider.estate import random_id
from tests.outsider.small_cloud import CONTROL, SUBNET, guest, request_id, roll_call, setting_up, state
from tests.outsider.test_queued_step_outlives_its_proof import CREATES, Slow

IP = "10.1.0.200"


def wish_for(name, ip):
    return {"vm": random_id(name), "vcpus": 1, "ram_mb": 1, "subnet": "s", "ip": ip}


def test_no_vm_is_created_with_an_address_that_the_store_has_long_known_on_another_host(tmp_path):
    wishes = [*(wish_for(f"r{number}", f"10.1.0.{10 + number}") for number in range(CREATES)), wish_for("last", IP)]

    def another_host_takes_the_address():
        with cloud.editing(a) as tables:
            tables.update(guest("other", a, IP))
        until(lambda: state(cloud, "vm", "other") == "live")

    with ThreadPoolExecutor(len(wishes)) as pool, Slow(tmp_path) as cloud:
        a, b = f"a{cloud.port}", f"b{cloud.port}"  # An agent waits for any action under its name on this machine.
        with setting_up():
            cloud.start(*cloud.replicas)
            cloud.add_agents({host: ("hypervisor", {}) for host in (a, b)})
            cloud.rebuild({"subnets": [SUBNET]})
            roll_call(cloud)
            cloud.signal(b, signal.SIGSTOP)  # So that all are granted on one answer of its.
            for count, wish in enumerate(wishes, 1):
                wish["request"] = request_id(cloud)
                pool.submit(cloud.post, 0, "provision", **wish, host=b)
                until(lambda count=count: cloud.get(0, "status")[1].get("provisioning") == count)
            if CONTROL:
                another_host_takes_the_address()
            cloud.signal(b, signal.SIGCONT)
            until((tmp_path / "begun").exists)
            if not CONTROL:
                another_host_takes_the_address()
            time.sleep(10)
            assert len(cloud.acts()) < CREATES
            (tmp_path / "go").touch()
            until(lambda: cloud.get(0, "status")[1].get("provisioning") == 0)
        assert IP not in [cells["ip"] for cells in cloud.tables(b)["ips"]]
