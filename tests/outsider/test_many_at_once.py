"""A plan for a whole class of conflicts, and a list taken page by page, while processes fail."""

import json
from collections import Counter

import pytest

from tests.outsider.cloud import Cloud, Load, slow, until
from tests.outsider.estate import row
from tests.outsider.test_plans import kill_every_replica, kill_the_leader, pause_the_leader, steps_in

SUBNET = row("subnets", "s", "n", "10.1.0.0/16", "", "sw")
SWITCH = {"sw": ("switch", {"subnets": [SUBNET]})}
TWINS = 24


def kill_every_api_process(cloud):
    cloud.kill_parts("rollcall-api")


def kill_every_front(cloud):
    cloud.kill_parts("rollcall-front")


def kill_every_store(cloud):
    cloud.kill_parts("rollcall-store")


def restart_the_agent(cloud):
    cloud.kill("stale")
    cloud.start_agent("stale")


def start_the_stopped_copies(cloud):
    with cloud.editing("stale") as tables:
        for cells in tables["vms"]:
            cells["power"] = "running"


REPLICA_FAULTS = [kill_every_api_process, kill_every_front, kill_every_store, kill_the_leader, kill_every_replica]
REPLICA_FAULTS.append(pause_the_leader)


def vms_on(host, power, names):
    return [row("vms", name, host, "", "p", 1, 1, power) for name in names]


@slow
@pytest.mark.parametrize("fault", [*REPLICA_FAULTS, restart_the_agent, start_the_stopped_copies])
def test_a_class_plan_removes_only_stopped_duplicates_each_once(tmp_path, fault):
    twins = [f"twin{number}" for number in range(TWINS)]
    kept = vms_on("good", "running", [*twins, "split"]) + vms_on("good", "stopped", ["both-off"])
    spared = vms_on("stale", "running", ["split"]) + vms_on("stale", "stopped", ["both-off", "alone", "dark-twin"])
    machines = {"good": kept, "stale": vms_on("stale", "stopped", twins) + spared}
    machines["dark"] = vms_on("dark", "running", ["dark-twin"])
    with Cloud(tmp_path) as cloud:
        cloud.start(*cloud.replicas)
        cloud.add_agents({host: ("hypervisor", {"vms": vms}) for host, vms in machines.items()} | SWITCH, act_s=0.1)
        cloud.rebuild({"subnets": [SUBNET]})
        until(lambda: cloud.read(0, "queue-page", like="stopped-duplicates")["total"] == TWINS + 1)
        cloud.kill("dark")
        until(lambda: cloud.read(0, "status")["hosts"].get("silent"))
        cloud.cli("plan", "conflicts", "stopped-duplicates")
        steps = json.loads((tmp_path / "plan.json").read_text())["plan"]["steps"]
        places = {step["rows"]["vms"][0][0]: place for place, step in enumerate(steps, 1)}
        assert sorted(places) == sorted(twins)
        cloud.cli("approve", "plan.json", "--yes", "--count", TWINS)

        def deleted():
            return [act["rows"]["vms"][0]["vm"] for act in cloud.acts() if act["action"] == "delete"]

        with Load(cloud, [("s", "10.1")]) as load:
            cloud.spawn("apply", "apply", "plan.json", "--json")
            until(lambda: len(deleted()) > 3)
            fault(cloud)
            before = len(deleted())
            progress, at_the_end = json.loads(cloud.finish("apply", codes=(0, 1))), deleted()
            load.goes_on()
            assert json.loads(cloud.cli("apply", "plan.json", "--json", codes=(0, 1))) == progress
        load.judge()
        print(progress)
        assert deleted() == at_the_end and set(Counter(at_the_end).values()) == {1}
        if fault is start_the_stopped_copies:
            assert len(at_the_end) <= before + 1 < TWINS, "only a step that had passed its check may still act"
        if progress["state"] == "done":
            assert len(at_the_end) == TWINS
        else:
            evidence = progress["problem"]["evidence"]
            done, unsure = set(range(1, progress["done"] + 1)), steps_in(evidence, "Steps that may")
            assert done <= {places[vm] for vm in at_the_end} <= done | unsure
        assert all(cells in cloud.tables("good")["vms"] for cells in kept)
        assert {cells["vm"] for cells in spared} <= {cells["vm"] for cells in cloud.tables("stale")["vms"]}
        assert not cloud.tracebacks()


@pytest.mark.parametrize("fault", [REPLICA_FAULTS[0], *(pytest.param(f, marks=slow) for f in REPLICA_FAULTS[1:])])
def test_pages_are_of_one_moment_or_the_cursor_expires(tmp_path, fault):
    first, second = ([f"{age}{number}" for number in range(3000)] for age in ("old", "new"))
    with Cloud(tmp_path) as cloud:
        cloud.start(*cloud.replicas)
        cloud.add_agents({"a": ("hypervisor", {"vms": vms_on("a", "running", first)})})
        cloud.rebuild({})

        def page(replica, cursor):
            return cloud.get(replica, "list", kind="vm", state="live", limit=400, cursor=cursor)

        pages = {number: [page(number, "start")[1]] for number in cloud.replicas}
        with cloud.editing("a") as tables:
            tables["vms"] = vms_on("a", "running", first[::2] + second)
        until(lambda: cloud.read(0, "read", kind="vm", id="new0")["state"] == "live")
        assert page(1, pages[0][0]["next"])[1]["code"] == "other-replica"
        leader = cloud.leader()
        fault(cloud)
        restarted = {kill_every_store: cloud.replicas, kill_every_replica: cloud.replicas, kill_the_leader: [leader]}
        for number, taken in pages.items():
            while cursor := taken[-1].get("next"):
                _, answer = until(lambda: (got := page(number, cursor))[0] in (200, 409) and got)  # noqa: B023
                taken.append(answer)
            if number in restarted.get(fault, ()):
                assert taken[-1]["code"] == "cursor-expired"
            else:
                assert len({each["index"] for each in taken}) == 1
                assert sorted(reading["id"] for each in taken for reading in each["readings"]) == sorted(first)
        until(lambda: cloud.hosts_are("covered"))
        listed = json.loads(cloud.cli("list", "vm", "--state", "live", "--all", "--json"))["readings"]
        assert sorted(reading["id"] for reading in listed) == sorted(first[::2] + second)
        assert not cloud.tracebacks()
