"""One process of a replica fails, while the others run on."""

import pytest

from tests.outsider.cloud import Cloud, Load, slow, until
from tests.outsider.estate import row

pytestmark = slow


@pytest.mark.parametrize("fault", ["suspend", "kill"])
@pytest.mark.parametrize("part", ["rollcall-store", "rollcall-log"])
def test_the_others_go_on_when_one_process_of_the_leader_fails(tmp_path, part, fault):
    machines = {host: ("hypervisor", {"vms": [row("vms", host, host, "", "p", 1, 1, "running")]}) for host in "ab"}
    registrar = row("subnets", "s", "n", "10.1.0.0/16", "", "sw")
    with Cloud(tmp_path) as cloud:
        cloud.start(*cloud.replicas)
        cloud.add_agents(machines | {"sw": ("switch", {"subnets": [registrar]})})
        cloud.rebuild({"subnets": [registrar]})
        with Load(cloud, [("s", "10.1")]) as load:
            load.goes_on()
            process = cloud.parts(leader := cloud.leader(), part)[0]
            getattr(process, fault)()
            load.goes_on()
            cloud.kill("b")
            until(lambda: cloud.get((leader + 1) % 3, "read", kind="vm", id="b")[1].get("reason") == "unreachable", 10)
            if fault == "suspend":
                process.resume()
            cloud.ready()
            load.goes_on()
        load.judge()
