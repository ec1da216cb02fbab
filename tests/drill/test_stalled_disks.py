"""Syncs that do not return, on real processes and under load. The drill's checker judges every answer."""

from tests.drill.handmade import cloud, drill, guest, provision, read, row
from tests.drill.test_faults import LIVE, fault

BEGIN, END = 3, 21


def storage_apart():
    """In the subnet's reach, the silent storage node would block every provision, whatever the disks did."""
    live = cloud()
    live["hosts"] = [each | {"rack": "r3"} if each["host"] == "st" else each for each in live["hosts"]]
    return live | {"subnets": [row("subnets", "front", "net", "10.0.0.0/24", "r1 r2", "")]}


def under_load(tmp_path, *stalls, replicas=3):
    """Soon after the disks hang, a VM moves and another's agent dies. Neither may be shown as before for long."""
    events = [fault(BEGIN, "stall_replica", replica=which, seconds=END - BEGIN) for which in stalls]
    events += [
        {"at": BEGIN + 1, "host": "hv-c", "add": guest("vm-b", "hv-c", "10.0.0.11")},
        {"at": BEGIN + 1, "host": "hv-b", "remove": guest("vm-b", "hv-b", "10.0.0.11"), "why": "migrated"},
        fault(BEGIN + 1, "kill_agent", hosts=["st"]),
        fault(END - 1, "start_agent", hosts=["st"]),
    ]
    for number in range(10, (END + 4) * 20):
        what = {"vm": "vm-b"} if number % 2 else {"volume": "disk"}
        events.append(read(number / 20, f"r{number}", **what) | {"via": number % replicas})
        if number % 10 == 0:  # Two requests contend for each address.
            events.append(provision(number / 20, f"p{number}", ip=f"10.0.0.{100 + number // 20}"))
    out = drill(tmp_path, sorted(events, key=lambda event: event["at"]), "--replicas", replicas, live=storage_apart())
    assert out.timings["rows_resent"] == 0 and not out.timings["tracebacks"]
    assert set(out.states().values()) == {LIVE}
    return out.history.values()


def created(history, start, end):
    return [each for each in history if each.get("outcome") == "created" and start < each["sent"] < each["done"] < end]


def check_service_went_on(history):
    late = [each for each in history if "state" in each and BEGIN + 11 < each["sent"] < END - 2]
    assert all(each["done"] < END for each in late)
    assert {(each["state"], each["host"]) for each in late} == {("live", "hv-c"), ("unknown", "st")}
    assert created(history, BEGIN + 11, END - 2)


def test_the_store_goes_on_while_the_leaders_disk_hangs(tmp_path):
    check_service_went_on(under_load(tmp_path, "leader"))


def test_five_replicas_go_on_while_two_followers_disks_hang(tmp_path):
    check_service_went_on(under_load(tmp_path, "follower", "follower", replicas=5))


def test_nothing_is_acknowledged_and_nothing_stale_is_told_while_every_disk_hangs(tmp_path):
    history = under_load(tmp_path, "all")
    assert not created(history, BEGIN + 0.5, END)
    assert not [each for each in history if each.get("state") and BEGIN + 10 < each["done"] < END]
    assert created(history, END, END + 60)
