"""See journal/bugs/lost-grant-refuses-its-neighbours.md."""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from tests.outsider.cloud import until
from tests.outsider.small_cloud import CONTROL, SUBNET, guest, request_id, roll_call, setting_up, state
from tests.outsider.test_queued_create_outlives_its_grant import IP, wish_for
from tests.outsider.test_queued_step_outlives_its_proof import Slow


def test_a_create_that_loses_its_address_costs_those_behind_it_nothing(tmp_path):
    """Four creates of 10 s each come before it."""
    wishes = [wish_for(f"r{number}", IP if number == 4 else f"10.1.0.{10 + number}") for number in range(8)]
    with ThreadPoolExecutor(len(wishes)) as pool, Slow(tmp_path) as cloud:
        a, b = f"a{cloud.port}", f"b{cloud.port}"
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
            cloud.signal(b, signal.SIGCONT)
            until((tmp_path / "begun").exists)
            with cloud.editing(a) as tables:
                tables.update(guest("other", a, "10.1.0.201" if CONTROL else IP))
            until(lambda: state(cloud, "vm", "other") == "live")
            time.sleep(32)
            (tmp_path / "go").touch()
            until(lambda: cloud.get(0, "status")[1].get("provisioning") == 0)
        answers = [cloud.write(0, "provision", **wish, host=b) for wish in wishes[5:]]
        assert [answer["problem"] or answer["outcome"] for answer in answers] == ["created"] * 3
