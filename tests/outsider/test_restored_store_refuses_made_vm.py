"""After a restore, repeating a request that made a VM must not say that it was refused, and to choose another id."""

import json
import shutil

import pytest

from tests.outsider.cloud import until
from tests.outsider.small_cloud import CONTROL, SUBNET, rebuilt, request_id, roll_call, setting_up, state

WISH = ("provision", "--subnet", "s", "--vcpus", 1, "--ram-mb", 1, "--json", "--host", "a", "--request")


@pytest.mark.parametrize("when", ["rolled back", "its host is silent", "its VM is reported"])
def test_a_request_whose_vm_runs_is_not_refused(tmp_path, when):
    with rebuilt(tmp_path, {host: ("hypervisor", {}) for host in "ab"}, {"subnets": [SUBNET]}) as cloud:

        def restart(change):
            for number in cloud.replicas:
                cloud.kill(number)
                change(cloud.site / f"replica-{number}/data/log", cloud.site / f"replica-{number}/copy")
            cloud.start(*cloud.replicas)
            cloud.ready()

        def restore(folder, copy):
            shutil.rmtree(folder)
            copy.rename(folder)

        with setting_up():
            restart(shutil.copytree)
            until(lambda: cloud.hosts_are("covered"))
            vm = json.loads(cloud.cli(*WISH, request := request_id(cloud)))["vm"]
            if when == "its host is silent":
                cloud.kill("a")
            if not CONTROL:
                restart(restore)
                if when != "its host is silent":
                    until(lambda: cloud.get(0, "status")[1].get("phase") == "rolled-back")
            if when != "rolled back":
                cloud.advance()
            if when == "its VM is reported":
                roll_call(cloud)
                until(lambda: state(cloud, "vm", vm) == "live")

        def ended():
            again = json.loads(cloud.cli(*WISH, request, codes=(0, 3, 6)))
            return (again["problem"] or {}).get("code") != "unanswered" and again

        assert until(ended)["outcome"] != "refused"
