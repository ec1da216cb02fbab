"""A large report goes around the leader. Here only a bare majority has it when its proposer and the leader die."""

import base64
import re
import shutil
import signal
import time
from random import Random

import pytest

from tests.outsider.cloud import Cloud, Load, slow, until
from tests.outsider.estate import row

SUBNET = row("subnets", "s", "n", "10.1.0.0/16", "", "sw")
MACHINES = {"big": ("storage", {}), "hv": ("hypervisor", {}), "sw": ("switch", {"subnets": [SUBNET]})}


def volumes(turn, count):
    """They cannot be compressed."""
    dice = Random(turn)
    notes = (base64.b64encode(dice.randbytes(3000)).decode() for _ in range(count))
    return [row("volumes", f"{turn}.{n}", "big", 1, f"turn{turn}", "false", note=note) for n, note in enumerate(notes)]


def report_through(cloud, replica):
    """The host's agent knows only this replica's gateways, so that replica proposes its reports."""
    cloud.kill("big")
    path, whole = cloud.folder / "agents/big/agent.toml", cloud.folder / "agents/hv/agent.toml"
    ports = re.findall(r'"127\.0\.0\.1:(\d+)"', whole.read_text())
    (port,) = [port for port in ports if (int(port) - cloud.port) // 10 == replica]
    path.write_text(re.sub(r"gateways = \[[^]]*\]", f'gateways = ["127.0.0.1:{port}"]', path.read_text()))
    cloud.start_agent("big")


def count(cloud, replica, turn):
    return cloud.get(replica, "list", kind="volume", project=f"turn{turn}", limit=1)[1].get("total")


def counted(cloud, replica, turn):
    return cloud.read(replica, "list", kind="volume", project=f"turn{turn}", limit=1)["total"]


def shown(cloud, replica):
    return {cells["volume"]: cells["note"] for cells in map(dict, cloud.export(replica)["volumes"])}


def rebuilt(cloud):
    cloud.start(*cloud.replicas)
    cloud.add_agents(MACHINES)
    cloud.rebuild({"subnets": [SUBNET]})


def cast(cloud):
    """The leader and the proposer, which are one replica if there are three; the last holder; and the others."""
    leader, size = cloud.leader(), len(cloud.replicas)
    order = [(leader + step) % size for step in cloud.replicas]
    return order[: size // 2], order[size // 2], order[size // 2 + 1 :]


def restart_empty(cloud, replicas):
    for number in replicas:
        shutil.rmtree(cloud.site / f"replica-{number}/data")
    cloud.start(*replicas)
    cloud.ready()


@pytest.mark.parametrize("replicas", [3, pytest.param(5, marks=slow)])
def test_a_report_that_was_shown_outlives_its_agent_its_proposer_and_the_leader(tmp_path, replicas):
    with Cloud(tmp_path, replicas) as cloud:
        rebuilt(cloud)
        doomed, holder, behind = cast(cloud)
        report_through(cloud, doomed[-1])
        with Load(cloud, [("s", "10.1")]) as load:
            load.goes_on()
            for number in behind:
                cloud.signal(number, signal.SIGSTOP)
            with cloud.editing("big") as tables:
                tables["volumes"] = reported = volumes(0, 2000)
            until(lambda: count(cloud, doomed[0], 0))
            for name in ("big", *doomed):
                cloud.signal(name, signal.SIGKILL)
            for name in ("big", *doomed):
                cloud.kill(name)
            for number in behind:
                cloud.signal(number, signal.SIGCONT)
            cloud.ready(holder, *behind)
            assert [counted(cloud, number, 0) for number in behind] == [len(reported)] * len(behind)
            restart_empty(cloud, doomed)
            load.goes_on()
        load.judge()
        for number in cloud.replicas:
            assert shown(cloud, number) == {cells["volume"]: cells["note"] for cells in reported}
        assert not cloud.tracebacks()


@slow
@pytest.mark.parametrize("replicas", [3, 5])
def test_a_report_on_its_way_shows_whole_or_not_at_all_and_holds_nobody_up(tmp_path, replicas):
    """The last holder is paused too, before or after the report has reached it, and then the blow falls."""
    dice, reported, kept = Random(replicas), [], []
    with Cloud(tmp_path, replicas) as cloud:
        rebuilt(cloud)
        with Load(cloud, [("s", "10.1")]) as load:
            for turn in range(6):
                doomed, holder, behind = cast(cloud)
                report_through(cloud, doomed[-1])
                until(lambda: not turn or count(cloud, holder, turn - 1) == 3000)  # noqa: B023  It comes again if lost.
                until(lambda: cloud.hosts_are("covered"))
                for number in behind:
                    cloud.signal(number, signal.SIGSTOP)
                with cloud.editing("big") as tables:
                    tables["volumes"] = reported = reported + volumes(turn, 3000)
                time.sleep(0.6 * turn + dice.uniform(0, 0.6))
                cloud.signal(holder, signal.SIGSTOP)
                time.sleep(1.5)
                for name in ("big", *doomed):
                    cloud.signal(name, signal.SIGKILL)
                for number in (holder, *behind):
                    cloud.signal(number, signal.SIGCONT)
                for number in doomed:
                    cloud.kill(number)
                cloud.ready(holder, *behind)
                load.goes_on()
                (seen,) = {counted(cloud, number, turn) for number in (holder, *behind)}
                assert seen in (0, 3000)
                assert all(counted(cloud, number, earlier) == 3000 for number in behind for earlier in range(turn))
                kept.append(bool(seen))
                restart_empty(cloud, doomed)
                assert {counted(cloud, number, turn) for number in doomed} == {seen}
            report_through(cloud, holder)
            until(lambda: count(cloud, holder, turn) == 3000)
            until(lambda: cloud.hosts_are("covered"))
        load.judge()
        print(f"saved before the blow: {kept}")
        for number in cloud.replicas:
            assert shown(cloud, number) == {cells["volume"]: cells["note"] for cells in reported}
        assert not cloud.tracebacks()
