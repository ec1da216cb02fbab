"""See journal/bugs/binding-comes-with-the-answer.md. In the control, a roll call brings the binding first."""

import json
import uuid

from tests.outsider.cloud import until
from tests.outsider.small_cloud import CONTROL, provision, rebuilt, roll_call, same_request, setting_up
from tests.outsider.test_lost_vm_made_beside_its_binding import MACHINES, creates
from tests.outsider.test_restored_store_makes_a_vm_again import SUBNET, settle


def test_a_repeat_makes_no_second_vm_if_the_registrars_answer_to_it_brings_the_binding(tmp_path):
    """The first VM runs on a host that the new store has never heard. The registrar scans only when it is called."""
    for name in ("lost", "new"):
        (tmp_path / name).mkdir()
    with setting_up(), rebuilt(tmp_path / "lost", MACHINES, {"subnets": [SUBNET]}) as cloud:
        command = (*same_request(cloud), "--vm", uuid.uuid4())
        first = json.loads(cloud.cli(*command))
        bindings, machines = cloud.tables("sw")["ips"], MACHINES.copy()
        machines[first["host"]] = "hypervisor", cloud.tables(first["host"])
    with rebuilt(tmp_path / "new", machines, {"subnets": [SUBNET]}, dark=[first["host"]]) as cloud:
        with setting_up():
            cloud.kill("sw")
            with (cloud.folder / "agents/sw/agent.toml").open("a") as config:
                config.write("poll_s = 60\n")
            until(lambda: not cloud.hosts_are("covered"))
            cloud.start_agent("sw")
            settle(cloud, 2)
            other = provision(cloud, ip="10.1.0.5" if first["ip"] != "10.1.0.5" else "10.1.0.6")
            assert other["outcome"] == "created", other
            roll_call(cloud)
            with cloud.editing("sw") as tables:
                tables["ips"] += bindings
            if CONTROL:
                roll_call(cloud)
            second = json.loads(cloud.cli(*command, codes=(0, 3, 6)))
        assert creates(cloud) == [other["host"]], (first, second)
