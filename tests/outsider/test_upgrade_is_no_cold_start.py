"""See journal/bugs/upgrade-is-no-cold-start.md. In the controls, this version wrote the copy."""

import contextlib
import shutil
import signal
import uuid

from tests.outsider.cloud import Cloud, slow, until
from tests.outsider.estate import row
from tests.outsider.small_cloud import CONTROL, SUBNET, provision, request_id, roll_call, setting_up
from tests.outsider.test_upgrade import latest, old, stop  # noqa: F401

pytestmark = [slow, latest]
HYPERVISORS = {"a": ("hypervisor", {}), "b": ("hypervisor", {})}


@contextlib.contextmanager
def released(folder, source, machines, subnet):
    with Cloud(folder, replicas=5, source=source, ready_s=180) as cloud:
        with setting_up():
            cloud.start(*cloud.replicas, source=source)
            cloud.add_agents(machines, source=source)
            cloud.rebuild({"subnets": [subnet]}, source=source)
            cloud.cli("roster", "confirm", "roster/hosts.csv", source=source)
            cloud.cli("call", source=source)
        yield cloud


def copy_the_store(cloud):
    stop(cloud)
    for n in cloud.replicas:
        shutil.copytree(
            cloud.site / f"replica-{n}/data", cloud.folder / f"copy-{n}", ignore=shutil.ignore_patterns("*.sock")
        )


def restore_the_store(cloud):
    stop(cloud)
    for n in cloud.replicas:
        shutil.rmtree(data := cloud.site / f"replica-{n}/data")
        (cloud.folder / f"copy-{n}").rename(data)


def start(cloud, *hosts):
    for host in hosts:
        cloud.start_agent(host)
    cloud.start(*cloud.replicas)
    cloud.ready()


def are_covered(cloud, count):
    return cloud.get(0, "status")[1].get("hosts", {}).get("covered") == count


def test_a_sealed_subnet_waits_for_a_silent_host_after_the_copy_from_before_the_upgrade_is_restored(tmp_path, old):  # noqa: F811
    source = None if CONTROL else old
    with released(tmp_path, source, HYPERVISORS, SUBNET) as cloud:
        with setting_up():
            cloud.cli("seal", "s", source=source)
            copy_the_store(cloud)
            start(cloud, "b")
            until(lambda: are_covered(cloud, 1))
            cloud.cli("attest", "--host", "a")
            roll_call(cloud)
            assert provision(cloud, ip="10.1.0.6")["host"] == "b"
            restore_the_store(cloud)
            start(cloud, "a")
            until(lambda: are_covered(cloud, 1))
            roll_call(cloud)
            answer = provision(cloud, ip="10.1.0.6")
        assert answer["outcome"] == "refused", answer


def test_a_request_that_was_open_in_that_copy_is_neither_refused_nor_carried_out_again(tmp_path, old):  # noqa: F811
    subnet = row("subnets", "s", "n", "10.1.0.0/24", "", "sw")
    machines = HYPERVISORS | {"sw": ("switch", {"subnets": [subnet]})}
    wish = {"vm": str(uuid.uuid4()), "vcpus": 1, "ram_mb": 1, "subnet": "s"}
    with released(tmp_path, None if CONTROL else old, machines, subnet) as cloud:
        with setting_up():
            wish["request"] = request_id(cloud)
            cloud.signal("sw", signal.SIGSTOP)
            cloud.give_up_on(wish, 0.5)
            until(lambda: cloud.get(0, "status")[1].get("provisioning"))
            copy_the_store(cloud)
            start(cloud, "a", "b", "sw")
            until(lambda: are_covered(cloud, 3))
            assert (first := provision(cloud, **wish))["outcome"] == "lapsed", first
            cloud.kill("a")
            assert provision(cloud, vm=wish["vm"], host="b")["outcome"] == "created"
            restore_the_store(cloud)
            start(cloud)
            cloud.advance()
            for host in ("a", "sw"):
                cloud.start_agent(host)
            until(lambda: are_covered(cloud, 2))
            answer = cloud.write(0, "provision", **wish)
        assert (answer["outcome"], cloud.tables("a").get("vms")) == ("uncertain", None), answer
