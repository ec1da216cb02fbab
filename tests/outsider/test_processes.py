"""One process of a replica or an agent fails, while the others run on."""

import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from random import Random

import pytest

from tests.outsider.cloud import Cloud, Load, slow, until
from tests.outsider.estate import row
from tests.outsider.test_override import override

pytestmark = slow


@pytest.mark.parametrize("fault", ["suspend", "kill"])
@pytest.mark.parametrize("part", ["rollcall-store", "rollcall-log", "rollcall-front", "rollcall-api", "rollcall-gate"])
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


@pytest.mark.parametrize("part", ["rollcall-store", "rollcall-log", "rollcall-front"])
def test_agents_are_not_held_by_a_replica_whose_process_hangs_from_its_start(tmp_path, part):
    """Its gateways come up first, and take every agent."""
    with Cloud(tmp_path, replicas=5) as cloud:
        cloud.start(0)
        until(lambda: cloud.parts(0, part))[0].suspend()
        cloud.add_agents({host: ("hypervisor", {}) for host in "ab"})
        time.sleep(3)
        cloud.start(1, 2, 3, 4)
        if part == "rollcall-log":  # A cold start needs every log, so the operator must go on without this one.
            until(lambda: "1, 2, 3, 4 restarted" in str(cloud.get(1, "replica")))
            override(cloud, 1)
        cloud.ready(1, 2, 3, 4)
        until(lambda: cloud.get(1, "status")[1].get("hosts", {}).get("connected") == 2, 10)
        assert not cloud.tracebacks()


def test_a_create_that_outlives_its_agent_is_neither_refused_nor_repeated(tmp_path):
    dice, disks = Random(5), set()
    with Cloud(tmp_path) as cloud:
        cloud.start(*cloud.replicas)
        hosts = [f"{host}{cloud.port}" for host in "ab"]  # Or other tests' agents would wait for these actions.
        cloud.add_agents({host: ("hypervisor", {}) for host in hosts}, act_s=-1.5)
        cloud.rebuild({"subnets": [row("subnets", "s", "n", "10.1.0.0/16", "", "")]})
        with Load(cloud, [("s", "10.1")]) as load:
            for _ in range(12):
                time.sleep(dice.uniform(1, 3))
                agent = cloud.running.pop(host := dice.choice(hosts))
                agent.send_signal(dice.choice([signal.SIGKILL, signal.SIGTERM]))
                agent.wait()
                if is_emptied := dice.random() < 0.5:
                    shutil.rmtree(tmp_path / f"agents/{host}/state", ignore_errors=True)
                disks.add((host, "empty" if is_emptied else "keep"))
                cloud.start_agent(host)
            load.goes_on()
        cloud.end_provisions(disks)
        load.provisions += [(wish, cloud.write(0, "provision", **wish)) for wish, a in load.provisions if "vm" in a]
        load.judge()


@pytest.mark.parametrize("after_the_leader", [0, 1])
def test_a_store_that_lags_makes_no_other_give_an_old_answer(tmp_path, after_the_leader):
    """It runs for a fiftieth of the time, while every host's VM is renamed twice a second."""
    hosts = [f"h{number}" for number in range(9)]
    with Cloud(tmp_path) as cloud, ThreadPoolExecutor(1) as pool:
        cloud.start(*cloud.replicas)
        cloud.add_agents({host: ("hypervisor", {}) for host in hosts})
        cloud.rebuild({})
        store, end = cloud.parts((cloud.leader() + after_the_leader) % 3, "rollcall-store")[0], time.monotonic() + 40
        healthy, ages, renamed = (cloud.leader() + 2) % 3, [], {host: [] for host in hosts}

        def hold_back():
            while time.monotonic() < end:
                store.suspend()
                time.sleep(0.98)
                store.resume()
                time.sleep(0.02)

        held = pool.submit(hold_back)
        while time.monotonic() < end:
            for host, times in renamed.items():
                with cloud.editing(host) as tables:
                    tables["vms"] = [
                        row("vms", f"{host}.{n}", host, len(times), "p", 1, 1, "running") for n in range(400)
                    ]
                times.append(sent := time.monotonic())
                reading = cloud.get(healthy, "read", kind="vm", id=f"{host}.0")[1]
                if reading.get("state") == "live":
                    ages.append(sent - min(times[int(reading["fields"]["name"]) + 1 :], default=sent))
            time.sleep(0.5)
        held.result()
        print(f"{len(ages)} live answers, at most {max(ages):.1f} s out of date")
        assert max(ages) < 10
        until(lambda: cloud.hosts_are("covered"))
        assert not cloud.tracebacks()
