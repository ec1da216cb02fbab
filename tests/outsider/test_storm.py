"""Judges what clients saw of a `Storm`. ROLLCALL_STORMS=FIRST:COUNT chooses the seeds."""

import json
import os
import shutil
import signal
import time
from bisect import bisect_left
from collections import Counter, defaultdict
from itertools import accumulate

import pytest

from tests.outsider.cloud import Cloud, slow, until, with_new_fields
from tests.outsider.estate import write_tables
from tests.outsider.storm import CLONED, RACKS, TWINS, PiecemealStorm, PipelinedStorm, Storm
from tests.outsider.test_bulk import heavy_backup

FIRST, COUNT = map(int, os.environ.get("ROLLCALL_STORMS", "1:4").split(":"))


def never_falls(calls, measure):
    """No call has a lower measure than one that had ended before it was sent."""
    ended = sorted((call.done, measure(call)) for call in calls)
    highest = [0, *accumulate((each for _, each in ended), max)]
    for call in calls:
        assert measure(call) >= highest[bisect_left(ended, (call.sent, 0))], call


def stage(vm, reading):
    """How late in the VM's life the row that is shown was seen."""
    if not reading["source"].startswith("agent:"):
        return 0
    return 1 + (vm.fate == "stop" and reading["fields"]["power"] == "stopped")


def judge_read(vm, call):
    state, host, changed = call.answer["state"], call.answer["host"], call.done > vm.changed_at
    if state in ("absent", "reserved"):
        assert vm.fate == "gone" or (vm.fate == "delete" and changed), (vm, call)
    elif state == "live" and call.answer["fields"].get("port", f"p-{vm.name}") == f"p-{vm.name}":
        hosts = {"gone": [], "twin": TWINS}.get(vm.fate, [vm.host, vm.target][: 1 + (vm.fate == "move" and changed)])
        assert host in hosts and call.answer["source"] == f"agent:{host}", (vm, call)
    elif call.answer["reason"] in ("conflict", "moving"):
        assert vm.fate in ("twin", "move") or vm.host == CLONED or vm.fate in ("gone", "delete"), (vm, call)


def judge_reads(storm):
    answered = [call for call in storm.reads if call.status == 200]
    never_falls(answered, lambda call: call.answer["index"])
    at_one_index, of_one_vm = {}, defaultdict(list)
    for call in answered:
        judge_read(storm.vms[call.asked["vm"]], call)
        place = (call.answer["index"], *call.asked.values())
        assert at_one_index.setdefault(place, call.answer) == call.answer, "two answers at one log position"
        if call.asked["kind"] == "vm":
            of_one_vm[call.asked["vm"]].append(call)
    for name, calls in of_one_vm.items():
        vm = storm.vms[name]
        decided = [call for call in calls if call.answer["state"] != "unknown"]
        if vm.fate in ("stay", "stop") and vm.host != CLONED:
            never_falls(calls, lambda call, vm=vm: stage(vm, call.answer))
        elif vm.fate == "twin":
            both = decided + [call for call in calls if call.answer["reason"] == "conflict"]
            never_falls(both, lambda call: call.answer["reason"] == "conflict")
        else:
            never_falls(decided, lambda call, vm=vm: call.answer["state"] == "absent" or call.answer["host"] != vm.host)
    return len(answered)


def is_of_an_ended_era(cloud, wish):
    return wish["request"].startswith("era") and not wish["request"].startswith(f"{cloud.read(0, 'era')}-")


def judge_provisions(storm):
    cloud = storm.cloud
    acts = cloud.acts()
    assert {act["action"] for act in acts} <= {"bind", "create"}
    made = [act for act in acts if act["action"] == "create"]
    hosts = {act["rows"]["vms"][0]["vm"]: act["host"] for act in made}
    given = {act["rows"]["ips"][0]["ip"] for act in made}
    assert len(made) == len(hosts) == len(given), "a VM was made twice, or an address given twice"
    assert given.isdisjoint(vm.ip for vm in storm.vms.values() if vm.fate not in ("gone", "delete"))
    outcomes = Counter()
    for call in storm.provisions:
        outcomes[outcome := call.answer.get("outcome", "unanswered")] += 1
        if outcome in ("created", "refused"):
            assert hosts.get(call.asked["vm"], "") == call.answer["host"], call
            before = is_of_an_ended_era(cloud, call.asked)
            again = cloud.write(outcomes[outcome] % len(cloud.replicas), "provision", **call.asked)
            ignored = before or (again.get("ignored", False) and is_of_an_ended_era(cloud, call.asked))
            first = with_new_fields(call.asked, call.answer)
            assert again == first | {"ignored": ignored} and first["ignored"] <= ignored, "a request's answer changed"
    assert outcomes["created"]
    return dict(outcomes)


def judge_exports(storm):
    """Those taken meanwhile."""
    for scopes, rows in storm.exports:
        shown = {name: (state, host) for name, state, host in rows}
        assert len(shown) == len(rows)
        states = defaultdict(set)
        for vm in storm.vms.values():
            state, host = shown.get(vm.name, ("", ""))
            assert state != "absent" or vm.fate in ("gone", "delete"), vm
            if vm.fate == "stay":
                states[vm.host].add(state == "live")
                assert host == vm.host or state != "live", vm
        for host, live in states.items():
            assert len(live) == 1, f"half of {host}'s report is shown"
            assert live == {True} or scopes.get(f"rack:{RACKS[host]}") != "complete", (host, scopes)
    return len(storm.exports)


def may_be_held(storm):
    """An agent of 0.3.0 names no machine. So what its successor's first report lacks is held, and the queue says so.
    That is no VM which was deleted after a read had shown that report."""
    items = json.loads(storm.cloud.cli("queue", "--json")) if storm.recorded_from else []
    hosts = {word for item in items if item["cause"] == "displaced" for word in item["commands"][0].split()}
    later = [call for call in storm.reads if call.status == 200 and call.sent > storm.recorded_from]
    shown = [(call.answer["host"], call.done) for call in later if call.answer["state"] == "live"]
    deleted = [vm for vm in storm.vms.values() if vm.fate == "delete" and vm.host in hosts]
    return [vm.name for vm in deleted if not any(host == vm.host and at < vm.changed_at for host, at in shown)]


def judge_the_end(storm):
    cloud = storm.cloud
    unrecorded = {call.asked["vm"] for call in storm.provisions if call.sent < storm.recorded_from}
    cloud.end_provisions({words[2:] for words in storm.diary if words[1] == "restarted"}, unrecorded)
    cloud.cli("call")
    shown = {cells["vm"]: cells for cells in map(dict, cloud.agreed_export()["vms"])}
    running = {(r["vm"], host, r["power"]) for host in RACKS for r in cloud.tables(host)["vms"] if r["vm"] != "v0"}
    assert {(r["vm"], r["host"], r["power"]) for r in shown.values() if r["state"] == "live"} == running
    # These VMs left with no cause, and their bindings stay. Only retiring their host writes them off.
    traced = [vm for vm in storm.vms.values() if (vm.fate, vm.subnet) == ("delete", "reg") and vm.name in shown]
    traced = [vm for vm in traced if vm.changed_at < time.monotonic()]  # Not every storm changes VMs.
    traced = [vm for vm in traced if vm.host != CLONED or shown[vm.name]["state"] != "absent"]
    unknown = {name: r["reason"] for name, r in shown.items() if r["state"] == "unknown"}
    held = {name: "moving" for name in may_be_held(storm) if unknown.get(name) == "moving"}
    assert unknown == {"v0": "conflict"} | {vm.name: "unconfirmed" for vm in traced} | held
    assert all(shown[name]["labels"] == f"of {name}" for name in storm.listed)
    recorded = Counter(record["why"] for record in cloud.read(0, "audit", kind="decision", limit=1000))
    for call in storm.decisions:
        if call.status in (200, 409) and call.asked["what"]["act"] != "rollcall":
            assert recorded[call.asked["why"]] == (call.status == 200), call
    assert not cloud.tracebacks()


def judge(storm):
    try:
        counts = judge_reads(storm), judge_provisions(storm), judge_exports(storm)
        judge_the_end(storm)
    finally:
        print(*storm.diary, sep="\n")
    print(f"storm {storm.seed}: {counts[0]} reads, {counts[1]}, {counts[2]} exports")


def weather(kind, tmp_path, seed):
    with Cloud(tmp_path, replicas=5 if seed % 2 else 3) as cloud:
        cloud.start(*cloud.replicas)
        (storm := kind(cloud, seed)).prepare()
        with storm.watching():
            storm.blow()
        judge(storm)


@slow
@pytest.mark.parametrize("seed", range(FIRST, FIRST + COUNT))
def test_every_answer_is_right_whatever_fails_in_mid_storm(tmp_path, seed):
    weather(Storm, tmp_path, seed)


@slow
@pytest.mark.parametrize("seed", range(FIRST + COUNT, FIRST + COUNT + (COUNT + 1) // 2))
def test_so_is_every_answer_to_pipelined_reads(tmp_path, seed):
    weather(PipelinedStorm, tmp_path, seed)


@slow
@pytest.mark.parametrize("seed", range(FIRST + 2 * COUNT, FIRST + 3 * COUNT))
def test_so_is_every_answer_while_single_processes_fail(tmp_path, seed):
    weather(PiecemealStorm, tmp_path, seed)


def test_reports_that_wait_for_a_hung_leader_survive_a_snapshot_and_a_restart_of_everything(tmp_path):
    with Cloud(tmp_path) as cloud:
        cloud.start(*cloud.replicas)
        (storm := Storm(cloud, FIRST)).prepare()
        with storm.watching():
            store = cloud.parts(leader := cloud.leader(), "rollcall-store")[0]
            storm.signal_agents(signal.SIGSTOP)
            storm.order()
            store.suspend()
            storm.signal_agents(signal.SIGCONT)
            until(lambda: list(cloud.site.glob("replica-*/data/log/*.snapshot")))
            for name in ("rebuild", *cloud.replicas):
                cloud.kill(name)
            shutil.rmtree(data := cloud.site / f"replica-{leader}/data")
            data.with_name("old").rename(data)
            cloud.start(*cloud.replicas)
            storm.settle()
        judge(storm)


@slow
@pytest.mark.parametrize("whole", [False, True])
def test_a_wrong_backup_that_was_only_observed_leaves_no_trace(tmp_path, whole):
    with Cloud(tmp_path) as cloud:
        cloud.start(*cloud.replicas)
        (storm := Storm(cloud, FIRST + 1)).prepare()
        write_tables(
            tmp_path / "wrong", {"vms": [cells | {"vm": f"wrong{n}"} for n, cells in enumerate(heavy_backup())]}
        )
        with storm.watching():
            cloud.spawn("observe", "rebuild", "--observe", "--backup", "wrong")
            until(lambda: cloud.get(0, "status")[1].get("backup_parts"))
            time.sleep(0.3)
            cloud.finish("observe", codes=[3]) if whole else cloud.kill("observe")
            storm.blow()
        judge(storm)
        assert cloud.read(0, "list", kind="vm", host="a", limit=1)["total"] == 0
