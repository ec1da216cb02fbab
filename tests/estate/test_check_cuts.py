"""A connection outlives a short cut, and then delivers what its agent wrote meanwhile."""

import pytest

from rollcall.drill.check import Promise
from tests.estate.sample import Sample, fields, vm


def visited(lost=(50, "cut"), back=(53, "heal"), more=()):
    """`mover` goes from b2 to b1 and back again, all while b1 cannot be heard."""
    s = Sample()
    s.events += [{"at": at, "fault": fault, "hosts": ["b1"]} for at, fault in (lost, back, *more)]
    for at, source, destination in ((51, "b2", "b1"), (52, "b1", "b2")):
        s.events.append({"at": at, "host": source, "remove": {"vms": [fields("vms", vm("mover", source))]}})
        s.events[-1]["why"] = "migrated"
        s.events.append(
            {"at": at + 0.1, "host": destination, "add": {"vms": [fields("vms", vm("mover", destination))]}}
        )
    return s


ANSWERS = [("unknown", "conflict", "b2"), ("live", "", "b1")]


@pytest.mark.parametrize("answer", ANSWERS)
def test_the_visit_may_show_just_after_the_cut_heals(tmp_path, answer):
    (s := visited()).read(53.5, {"vm": "mover"}, *answer)
    assert s.broken(tmp_path) == {}


@pytest.mark.parametrize("answer", ANSWERS)
@pytest.mark.parametrize(
    ("at", "faults"),
    [
        pytest.param(52.5, {}, id="before the cut heals"),
        pytest.param(64, {}, id="once the lag is over"),
        pytest.param(53.5, {"lost": (50, "kill_agent"), "back": (53, "start_agent")}, id="of a dead agent"),
        pytest.param(53.5, {"more": [(50.2, "kill_agent"), (52.8, "start_agent")]}, id="of one that died in the cut"),
        pytest.param(61, {"back": (60.5, "heal")}, id="after a cut that no connection outlives"),
    ],
)
def test_it_may_not_show_otherwise(tmp_path, answer, at, faults):
    (s := visited(**faults)).read(at, {"vm": "mover"}, *answer)
    (broken,) = s.broken(tmp_path)
    assert Promise(broken) in ((Promise.TRUE, Promise.UNKNOWN) if answer[0] == "live" else (Promise.DECIDED,))
