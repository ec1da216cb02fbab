"""What a witness said before a VM left proves nothing of its traces, and a witness's silence takes nothing back."""

import pytest

from rollcall.model import requests
from rollcall.model.machine import Scan
from tests.ledger.desk import merged, rows
from tests.ledger.racks import GAP_S, GONE, LIVE, MOVING, PUT_AWAY, SUBNET, Racks, on
from tests.ledger.test_cables import WHOLE, awaiting, fleet
from tests.ledger.test_model import everything
from tests.ledger.test_traces import TRACES, UNKNOWN
from tests.ledger.test_witnesses import restate

VOLUME = rows(volumes=[{"volume": "vol", "host": "st"}])


def estate(backup=None):
    own = {"sw": rows(subnets=[SUBNET | {"registrar": "sw"}]), "st": VOLUME}
    return Racks(own, backup, hosts=["a", "b", "sw", "st"])


def readings(racks):
    everything(racks.desk.world)  # Bulk answers agree with single ones.
    return racks.readings()


@pytest.mark.parametrize("witness", TRACES)
@pytest.mark.parametrize(("lapse", "back"), [("slow", "tell"), ("kill", "start")])
@pytest.mark.parametrize("traced", [True, False])
def test_a_witness_must_answer_after_the_vm_left(witness, lapse, back, traced):
    racks = estate().play(f"{lapse}:{witness}")
    if traced:
        racks.change(witness, added=TRACES[witness])
    assert readings(racks.play("+a call a? call call trim"))[:3] == UNKNOWN[:3]
    racks.desk.decide(requests.Release())
    assert racks.readings()[3] != "absent"
    assert readings(racks.play(f"{back}:{witness} call")) == (UNKNOWN if traced else GONE)


@pytest.mark.parametrize("witness", TRACES)
@pytest.mark.parametrize("story", ["kill:{} +a a! call", "+a a? call kill:{} call"])
def test_no_witness_is_awaited_after_a_deletion_or_its_answer(witness, story):
    assert readings(estate().play(story.format(witness)))[0] == "absent"


@pytest.mark.parametrize("seen", [True, False])
def test_a_volume_may_have_moved_to_a_node_that_never_answered(seen):
    dark = rows(hosts=[{"host": "st2", "kind": "storage", "rack": "r1"}])
    racks = Racks({"st": VOLUME} if seen else {}, merged(on("a"), VOLUME, dark), hosts=["a", "b", "st"])
    if seen:
        racks.change("st", removed=VOLUME)
    assert readings(racks.play("call"))[:3] == UNKNOWN[:3]
    racks.desk.decide(requests.Retire(hosts=["st2"]))
    assert readings(racks.play("call")) == GONE


@pytest.mark.parametrize(("witness", "table"), [("sw", "ips"), ("st", "volumes")])
@pytest.mark.parametrize(("backup", "story"), [(on("a"), "call"), ({}, "+a a? call")])
def test_a_witness_that_cannot_see_everything_may_hide_a_trace(witness, table, backup, story):
    racks = estate(backup)
    restate(racks.desk, witness, unsure=table)
    assert readings(racks.play(story))[:3] == UNKNOWN[:3]
    restate(racks.desk, witness)
    assert readings(racks.play("call")) == (PUT_AWAY if backup else GONE)


def test_a_host_that_a_list_left_out_stays_lost_when_the_switch_falls_silent():
    desk = fleet(WHOLE | {"sw1": "a"})
    assert awaiting(desk) == "s1 s2 s3"
    desk.cut("sw1")
    assert awaiting(desk) == "s1 s2 s3"


@pytest.mark.parametrize(("migration", "end"), [("", MOVING), ("m1", GONE)])
def test_a_departure_that_a_script_lists_in_several_runs_gives_no_wrong_answer(migration, end):
    racks = Racks({"a": on("a")}, journal="none", gap_s=GAP_S).play(f"a>#{migration} call")
    for step, expected in (("call", MOVING), (f"+b#{migration} call", LIVE)):
        racks.play(step).agents["a"].apply(Scan(None, [racks.history["a"][0][1]], gap_s=GAP_S), racks.desk.now)
        assert racks.play("tell:a call").readings() == expected
    assert racks.play("b! call").readings() == end
