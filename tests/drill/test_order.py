"""A drill's events keep their order and their meaning, however late one of its processes is."""

import json

import pytest

from rollcall.drill import events
from rollcall.model.errors import BadInput
from tests.drill.handmade import drill, guest, read

# Every Python process of the drill loads this. It makes one method a second late, as a lack of cores could.
LATE = """
import sys, time

def delay(frame, event, _):
    if event == "call" and frame.f_code.co_qualname == {method!r}:
        time.sleep(1)

if {program!r} in sys.orig_argv:
    sys.setprofile(delay)
"""


@pytest.fixture
def make_late(tmp_path, monkeypatch):
    def make(program, method):
        (folder := tmp_path / "late").mkdir()
        (folder / "sitecustomize.py").write_text(LATE.format(program=program, method=method))
        monkeypatch.setenv("PYTHONPATH", str(folder))

    return make


def test_no_request_or_command_overtakes_a_late_kill(tmp_path, make_late):
    make_late("drill", "Replicas._kill")
    out = drill(
        tmp_path,
        [
            {"at": 2, "fault": "kill_replica", "replica": "all"},
            {"at": 2.1, "host": "hv-a", "add": guest("new", "hv-a", "10.0.0.50")},
            read(2.1, "down", vm="vm-a") | {"via": 2},
            {"at": 3, "fault": "start_replica", "replica": "all"},
        ],
    )
    played = {each["line"]: each["at"] for each in out.lines("played")}
    assert min(out.history["down"]["sent"], played[1]) > played[0] + 3


def test_nothing_overtakes_a_late_change(tmp_path, make_late):
    make_late("rollcall.drill.player", "Player._change")
    out = drill(
        tmp_path,
        [
            {"at": 2, "host": "hv-a", "add": guest("new", "hv-a", "10.0.0.50")},
            {"at": 2.1, "fault": "kill_gateway", "replica": 0},
            {"at": 2.1, "operator": ["status"]},
            read(2.1, "after", vm="new"),
        ],
    )
    played = {each["line"]: each["at"] for each in out.lines("played")}
    assert min(out.history["after"]["sent"], played[1], out.lines("operator")[0]["at"]) >= played[0]


def test_nothing_overtakes_an_awaited_command(tmp_path, make_late):
    make_late("drill", "Conductor._operate")
    out = drill(tmp_path, [{"at": 2, "operator": ["status"], "awaited": True}, read(2.1, "after", vm="vm-a")])
    assert out.history["after"]["sent"] >= out.lines("operator")[0]["done"]


def test_a_wait_puts_off_later_events_until_the_rebuild_has_settled(tmp_path):
    out = drill(
        tmp_path,
        [
            {"at": 0, "fault": "pause_replica", "replica": "all", "seconds": 3},
            {"at": 1, "wait": "settled"},
            {"at": 1, "fault": "blind", "hosts": ["hv-a"]},
            read(2, "other", vm="vm-b"),
        ],
    )
    assert out.states()["vm-a"] == ("unknown", "unreachable")  # Had it never reported, it would be unconfirmed.
    assert out.history["other"]["sent"] >= out.timings["waited_s"] + 2 >= out.timings["settled_s"] + 1


@pytest.mark.parametrize(
    "before", [{"at": 1, "fault": "cut"}, read(0, "q", vm="v"), {"at": 2, "wait": "settled"}, {"at": 1, "operator": []}]
)
def test_a_wait_cannot_stretch_what_has_begun(before):
    with pytest.raises(BadInput, match="`wait`"):
        events.parse([json.dumps(each).encode() for each in (before, {"at": 2, "wait": "settled"})], [], 3)
