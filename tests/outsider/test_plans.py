"""A plan whose steps run side by side, with real processes failing in the middle."""

import json
import re
import shutil
import signal
import time
from collections import Counter

import pytest

from tests.outsider.cloud import Cloud, Load, slow, until
from tests.outsider.estate import row

EACH = 40
SWITCHES = ["sw1", "sw2", "sw3"]


def kill_the_leader(cloud):
    cloud.kill(leader := cloud.leader())
    shutil.rmtree(cloud.site / f"replica-{leader}/data")
    cloud.start(leader)


def kill_every_replica(cloud):
    for number in cloud.replicas:
        cloud.signal(number, signal.SIGKILL)
    for number in cloud.replicas:
        cloud.kill(number)
    cloud.start(*cloud.replicas)


def kill_every_gateway(cloud):
    cloud.kill_parts("rollcall-gate")


def pause(cloud, name):
    cloud.signal(name, signal.SIGSTOP)
    time.sleep(8)
    cloud.signal(name, signal.SIGCONT)


def pause_the_leader(cloud):
    pause(cloud, cloud.leader())


def pause_an_agent(cloud):
    pause(cloud, "sw2")


def kill_an_agent(cloud):
    """Just after it has acted, and before it can say so."""
    count = sum(act["host"] == "sw2" for act in cloud.acts())
    until(lambda: sum(act["host"] == "sw2" for act in cloud.acts()) > count)
    cloud.kill("sw2")
    cloud.start_agent("sw2")


def rebind_what_is_left(cloud):
    with cloud.editing("sw2") as tables:
        for cells in tables["ips"]:
            cells["port"] = f"new-{cells['ip']}"


def rebind_and_kill_every_gateway(cloud):
    rebind_what_is_left(cloud)
    time.sleep(0.3)
    kill_every_gateway(cloud)


FAULTS = [kill_an_agent, kill_the_leader, kill_every_replica, kill_every_gateway, pause_the_leader, pause_an_agent]
FAULTS += [rebind_what_is_left, rebind_and_kill_every_gateway]


def steps_in(evidence, label):
    text = next((line for line in evidence if line.startswith(label)), "")
    return {n for a, b in re.findall(r"(\d+)(?:-(\d+))?", text) for n in range(int(a), int(b or a) + 1)}


@pytest.mark.parametrize("fault", [FAULTS[0], *(pytest.param(fault, marks=slow) for fault in FAULTS[1:])])
def test_each_step_happens_at_most_once_and_the_plan_tells_which_did(tmp_path, fault):
    subnets = [row("subnets", f"s{n}", f"n{n}", f"10.{n}.0.0/16", "", f"sw{n}") for n in range(4)]
    machines = {"hv": ("hypervisor", {}), "sw0": ("switch", {"subnets": subnets[:1]})}
    for n, switch in enumerate(SWITCHES, 1):
        bindings = [row("ips", f"s{n}", f"10.{n}.0.{i + 1}", f"gone-{n}-{i}", switch, "false") for i in range(EACH)]
        machines[switch] = ("switch", {"subnets": [subnets[n]], "ips": bindings})
    with Cloud(tmp_path) as cloud:
        cloud.start(*cloud.replicas)
        cloud.add_agents(machines, act_s=0.1)
        cloud.rebuild({"subnets": subnets})
        cloud.cli("call")
        drafted = cloud.cli("plan", "leftovers", "--json")
        steps = [
            cells
            for step in json.loads((tmp_path / "plan.json").read_text())["plan"]["steps"]
            for cells in step["rows"]["ips"]
        ]
        assert len(steps) == 3 * EACH, drafted
        cloud.cli("approve", "plan.json", "--yes", "--count", len(steps))

        def unbound():
            return [act for act in cloud.acts() if act["action"] == "unbind"]

        with Load(cloud, [("s0", "10.0")]) as load:
            cloud.spawn("apply", "apply", "plan.json", "--json")
            early = until(lambda: len(acts := unbound()) > 15 and acts)
            assert {act["host"] for act in early} == set(SWITCHES), "the steps did not overlap"
            fault(cloud)
            progress, at_the_end = json.loads(cloud.finish("apply", codes=(0, 1))), unbound()
            load.goes_on()
            until(lambda: cloud.hosts_are("covered"))
            cloud.cli("call")
            assert json.loads(cloud.cli("apply", "plan.json", "--json", codes=(0, 1))) == progress
        load.judge()
        print(progress)
        assert unbound() == at_the_end, "a step took effect after the plan had ended"
        places = {(step[1], step[2]): place for place, step in enumerate(steps, 1)}
        times = Counter(places[cells["ip"], cells["port"]] for act in at_the_end for cells in act["rows"]["ips"])
        assert set(times.values()) == {1}
        if progress["state"] == "done":
            assert progress["done"] == len(times) == len(steps)
        else:
            assert "kill_the" not in fault.__name__
            evidence = progress["problem"]["evidence"]
            done, unsure = steps_in(evidence, "Steps carried out"), steps_in(evidence, "Steps that may")
            assert progress["done"] == len(done)
            assert done <= set(times) <= done | unsure, sorted(times)
            assert not {int(n) for n in re.findall(r"Step (\d+) was not sent", progress["problem"]["message"])} & set(
                times
            )
        assert not cloud.tracebacks()
