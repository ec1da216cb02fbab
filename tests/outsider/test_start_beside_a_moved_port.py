"""A port has gone to another VM, which runs. The stopped VM that had it before still has it in its definition."""

import pytest

from tests.outsider.cloud import until
from tests.outsider.small_cloud import guest, setting_up
from tests.outsider.test_pending_steps_of_plans import Planning, stopped


@pytest.mark.parametrize("port", ["port-heir", "port-former"])
def test_no_vm_is_started_with_the_address_of_one_that_runs(tmp_path, port):
    with Planning(tmp_path) as cloud:
        a, b = f"a{cloud.port}", f"b{cloud.port}"
        with setting_up():
            heir = guest("heir", b, "10.1.0.5")
            heir["ports"][0]["port"] = heir["ips"][0]["port"] = port
            cloud.begin({a: stopped("former", a), b: heir})
            until(lambda: "may-be-in-use" in cloud.plan("start", "former") or cloud.did("start", a))
        assert not cloud.did("start", a)
