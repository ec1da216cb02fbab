"""What a fault may cost once the rebuild has settled. Each test is a drill, so the checker judges every answer too."""

import json

import pytest

from rollcall.drill import generate
from tests import drills
from tests.drill.handmade import Out, cloud, drill, provision, read, row, start

SEED, SCALE = 5, 0.4


def fault(at, name, **more):
    return {"at": at, "fault": name, **more}


def generated_drill(tmp_path, more_events):
    """A small cloud's night, with a dark rack, changes, a zombie, reads and provisions, and some events more."""
    generate.write(tmp_path / "estate", "small", SEED, SCALE, "default:seconds=20")
    path = tmp_path / "estate/events.jsonl"
    events = list(map(json.loads, path.read_text().splitlines()))
    dark = next(event["rack"] for event in events if event.get("fault") == "cut")
    path.write_text("".join(json.dumps(event) + "\n" for event in events + more_events(dark)))
    process = start(tmp_path, "drill", "--estate", path.parent, "--out", tmp_path / "out", "--agents-per-process", 20)
    printed = process.communicate()
    assert process.returncode == 0, drills.failure("".join(printed))
    return Out(tmp_path / "out")


@pytest.mark.parametrize(
    "faults",
    [
        [fault(8, "kill_replica", replica="leader")],
        [fault(8, "pause_replica", replica="leader", seconds=8)],
        [fault(8 + number, "kill_gateway", replica=number) for number in range(3)],
        [fault(8, "kill_replica", replica="all"), fault(9, "start_replica", replica="all")],
    ],
    ids=["leader killed", "leader paused", "gateways killed", "store restarted"],
)
def test_there_is_no_second_storm(tmp_path, faults):
    out = generated_drill(tmp_path, lambda _: faults)
    assert '"event":"connected"' in (out.folder / "logs/agents.log").read_text(), "no agent had to dial again"
    assert any(line.get("outcome") == "created" and line["sent"] > 10 for line in out.history.values())
    assert out.timings["rows_resent"] == 0


def test_a_healed_rack_is_complete_within_ten_seconds(tmp_path):
    def heal_and_watch(dark):
        looks = [read(7 + number / 4, f"look-{number}", scope=f"rack:{dark}") for number in range(60)]
        return [fault(9, "heal", rack=dark), *looks]

    out = generated_drill(tmp_path, heal_and_watch)
    looks = [out.history[f"look-{number}"] for number in range(60)]
    assert {look["state"] for look in looks if look["done"] < 9} == {"blocked"}
    assert min(look["done"] for look in looks if look["state"] == "complete") < 9 + 10


def test_a_flapping_host_blocks_only_itself_and_what_it_could_hold(tmp_path):
    live = cloud()
    live["subnets"] += [row("subnets", "near", "n1", "10.1.0.0/24", "r1", "")]
    live["ports"] += [row("ports", "router", "sw-r1", "", "n1", "")]  # So that an agent states that reach.
    live["ips"] += [row("ips", "near", "10.1.0.1", "router", "sw-r1", "false")]
    live["subnets"] += [row("subnets", "registered", "n2", "10.2.0.0/24", "", "sw-r1")]
    events = []
    for at in range(4, 20, 4):
        events += [fault(at, "kill_agent", hosts=["hv-c"]), fault(at + 0.5, "start_agent", hosts=["hv-c"])]
        events += [fault(at + 1, "blind", hosts=["hv-c"]), fault(at + 2.5, "unblind", hosts=["hv-c"])]
    asked = {"own": {"vm": "vm-c"}, "neighbour": {"vm": "vm-d"}, "volume": {"volume": "disk"}}
    asked |= {
        name: {"scope": name} for name in ("rack:r1", "rack:r2", "subnet:near", "subnet:registered", "storage:st")
    }
    for number in range(64):
        at = 4 + number / 4
        events += [read(at, f"{name} {number}", **what) for name, what in asked.items()]
        if number % 4 == 1:
            events += [provision(at, f"near {number}", subnet="near")]
            events += [provision(at, f"registered {number}", subnet="registered", host="hv-d")]
    out = drill(tmp_path, events, live=live)

    def seen(name, field="state"):
        return {line[field] for id, line in out.history.items() if id.split()[0] == name}

    assert seen("own") == {"live", "unknown"}
    assert seen("neighbour") == seen("volume") == {"live"}
    assert seen("rack:r1") == seen("subnet:near") == seen("storage:st") == {"complete"}
    assert seen("rack:r2") | seen("subnet:registered") == {"open", "complete"}
    assert seen("near", "outcome") == seen("registered", "outcome") == {"created"}
