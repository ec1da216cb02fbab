"""What a copy of a VM may keep unknown: for each allowance, the nearest run in which the evidence still decides."""

import pytest

from rollcall.drill.check import Promise
from tests.estate.sample import Sample, fields, vm
from tests.estate.test_check_knowledge import all_answer, command
from tests.estate.test_check_rules import MOVER, arrives_and_is_deleted, move, on_machines


def moves_stopped(s, runs=False, migration=""):
    arrives_and_is_deleted(s, migration, migration)
    s.replace("live", "vms", vm("mover", "b1"), vm("mover", "b1", "stopped"))
    for event in s.events[2:3] if runs else s.events[2:]:
        for row in (event.get("add") or event.get("remove") or {}).get("vms", ()):
            row["power"] = "stopped"
    s.read(40, MOVER, "unknown", "moving")


def has_a_copy(s, ends, migration=""):
    arrives_and_is_deleted(s, migration, migration)
    s.live["vms"].append(vm("mover", "a2"))
    if ends == "retired":
        s.events.append({"at": 13, "fault": "cut", "hosts": ["a2"]})
        command(s, 26, "retire --host a2", 0)
    else:
        move(s, 13, "a2", "remove", why=ends)
    s.read(50, MOVER, "unknown", "moving")


def exported(s, client="a2", at=0, migration="", moves=True, shared=False):
    """Its volume is exported to `client`, and it is then deleted."""
    arrives_and_is_deleted(s, migration, migration)
    if not moves:
        del s.events[2:4]
        s.replace("live", "vms", "mover,b1", "mover,b2")
    s.backup["attachments"] = ["spare,mover,b1"]
    s.replace("live", "volumes", "spare,st,10,p,false", f"spare,st,10,p,{str(shared).lower()}")
    if at:
        s.events.append({"at": at, "host": "st", "add": {"exports": [fields("exports", f"spare,st,{client}")]}})
    else:
        on_machines(s, "exports", f"spare,st,{client}")
    s.read(50, MOVER, "unknown", "unconfirmed")


def leaves_a_copy(s, why="", bound="pm"):
    """The copy on b2 has a port of its own, and lacks pm."""
    all_answer(s)
    on_machines(s, "ports", "pc,b2,split,n2,m8")
    on_machines(s, "ips", f"wide,fd00::7,{bound},sw,false")
    s.live["ports"].append(port := "pm,b1,split,n2,m7")
    move(s, 20, "b1", "remove", "split", why=why)
    s.events[-1]["remove"]["ports"] = [fields("ports", port)]
    s.read(40, {"port": "pm"}, "unknown", "unconfirmed")


def is_bare(s, listed_on):
    all_answer(s)
    s.backup["vms"].append(vm("big", listed_on))
    s.backup["ports"] = [f"pm,{listed_on},big,n2,m7"]
    on_machines(s, "ips", "wide,fd00::7,pm,sw,false")
    s.read(40, {"port": "pm"}, "unknown", "unconfirmed")


def tells_late(s, read_at=30.1):
    """Its copy on b2 is deleted while that host is cut off."""
    all_answer(s)
    s.events += [{"at": at, "fault": fault, "hosts": ["b2"]} for at, fault in ((13, "cut"), (30, "heal"))]
    del s.events[2:4]
    move(s, 14, "b2", "remove", "split", why="deleted")
    s.read(read_at, {"vm": "split"}, "unknown", "moving")


def held(lay):
    def with_a_gap(s, gap_s=0, **arguments):
        lay(s, **arguments)
        s.timings["gaps_s"] = {"b1": gap_s}

    return with_a_gap


HELD = {"gap_s": 60}
# Each has the arguments with which `unknown` is right, and then those with which it is not.
CASES = {
    "an arrival that never ran": (held(moves_stopped), HELD, [{}, {"runs": True}, {"migration": "m1"}]),
    "a copy that vanished": (held(has_a_copy), HELD | {"ends": ""}, [{"ends": "deleted"}, {"ends": ""}]),
    "a copy on a retired host": (held(has_a_copy), HELD | {"ends": "retired"}, [{"ends": "retired"}]),
    "an export to where it never was": (
        held(exported),
        HELD,
        [
            {},
            {"gap_s": 5},
            {"client": "b1"},
            {"at": 30},
            {"migration": "m1"},
            HELD | {"moves": False},
            {"shared": True},
        ],
    ),
    "a port that a copy lacks": (leaves_a_copy, {}, [{"why": "deleted"}, {"bound": "pc"}]),
    "the same before the order": (is_bare, {"listed_on": "b1"}, [{"listed_on": "a2"}]),
    "a copy's end that is told late": (tells_late, {}, [{"read_at": 27}, {"read_at": 41}]),
}


@pytest.mark.parametrize(
    ("case", "arguments"),
    [(case, each) for case, (_, right, wrong) in CASES.items() for each in (right, *wrong)],
    ids=str,
)
def test_unknown_is_allowed_only_on_its_ground(tmp_path, case, arguments):
    lay, right, _ = CASES[case]
    lay(sample := Sample(), **arguments)
    undecided = [text for text in sample.broken(tmp_path).get(Promise.DECIDED.value, ()) if "Export" not in text]
    assert bool(undecided) == (arguments is not right), undecided
