"""An upgraded store doubts an agent's claim of a later history, and still learns of a real restore."""

import shutil

import pytest
from msgspec.structs import replace

from rollcall.agent.memory import StateFile, write_memory
from rollcall.model.protocol.agent import Position
from tests.outsider.cloud import Cloud, slow, until
from tests.outsider.small_cloud import roll_call, setting_up
from tests.outsider.test_upgrade import SUBNETS, latest, old, stop, upgrade  # noqa: F401

pytestmark = slow


def released(cloud, source):
    cloud.start(*cloud.replicas, source=source)
    cloud.add_agents({host: ("hypervisor", {}) for host in "ab"}, source=source)
    cloud.rebuild({"subnets": SUBNETS[:1]}, source=source)
    cloud.cli("roster", "confirm", source=source)


def upgraded(cloud):
    """An agent saves its position before each command."""

    def has_a_receipt():
        cloud.cli("provision", "--subnet", "wide", "--vcpus", 1, "--ram-mb", 1, "--host", "a", codes=(0, 3, 6))
        return (memory := StateFile(cloud.folder / "agents/a/state").read()) and memory.position.receipt

    with setting_up():
        upgrade(cloud)
        until(has_a_receipt)
        roll_call(cloud)


def status(cloud):
    return cloud.get(0, "status")[1]


def phase_after_a_false_claim(cloud):
    state = cloud.folder / "agents/a/state"
    with setting_up():
        write_memory(state, replace(StateFile(state).read(), position=Position(10**9, b"never told")))
        cloud.start_agent("a")
        until(lambda: status(cloud).get("hosts", {}).get("declined"))
        return until(lambda: status(cloud).get("phase"))


@latest
def test_a_false_claim_stops_only_its_own_host(tmp_path, old):  # noqa: F811
    with Cloud(tmp_path, source=old) as cloud:
        released(cloud, old)
        upgraded(cloud)
        cloud.kill("a")
        assert phase_after_a_false_claim(cloud) != "rolled-back"


@latest
def test_so_does_one_that_is_the_hosts_first_word_to_the_upgraded_store(tmp_path, old):  # noqa: F811
    with Cloud(tmp_path, source=old) as cloud:
        with setting_up():
            released(cloud, old)
            stop(cloud)
            cloud.start(*cloud.replicas)
            cloud.ready()
        assert phase_after_a_false_claim(cloud) != "rolled-back"


@latest
@pytest.mark.parametrize("copied", ["before the upgrade", "after the upgrade"])
def test_a_real_restore_is_noticed(tmp_path, old, copied):  # noqa: F811
    with Cloud(tmp_path, source=old) as cloud:
        released(cloud, old)
        if copied == "after the upgrade":
            upgraded(cloud)
        stop(cloud)
        logs = [cloud.site / f"replica-{number}/data/log" for number in cloud.replicas]
        for number, log in enumerate(logs):
            shutil.copytree(log, tmp_path / f"copy-{number}")
        upgraded(cloud)
        stop(cloud)
        for number, log in enumerate(logs):
            shutil.rmtree(log)
            (tmp_path / f"copy-{number}").rename(log)
        cloud.start(*cloud.replicas)
        cloud.ready()
        cloud.start_agent("b")
        cloud.start_agent("a")
        if copied == "after the upgrade":
            until(lambda: status(cloud).get("phase") == "rolled-back")
        else:  # The copy has drawn another secret, so no receipt is good.
            until(lambda: "refuse this store" in str(status(cloud).get("notices")))
        cloud.cli("provision", "--subnet", "wide", "--vcpus", 1, "--ram-mb", 1, codes=(3,))
