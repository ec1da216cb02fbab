"""A VM's only trace is an export, and another VM attaches that volume on the same host."""

import pytest

from rollcall.model import requests
from rollcall.model.machine import Change
from rollcall.replica.decide import history
from tests.sim.estates import guest
from tests.sim.mutations import without
from tests.sim.owed import Violation
from tests.sim.stage import cloud, delete, depart, land, rebuilt, shift


def traveller(volume="shared"):
    return guest("v", "hv1", "flat", "10.0.0.2", volume)


def export(sim, volume, client, there=True):
    exports = {"exports": [(volume, "st1", client, "")]}
    sim.truth.change(sim.truth.boxes["st1"], Change(added=exports) if there else Change(removed=exports))


def attach(sim, vm, host, volume="shared"):
    sim.plane.create(guest(vm, host, volume=volume))
    sim.clock.run(3)


def overtaken(when, volume="shared"):
    """v sets out for hv3, and w gets there first."""
    sim = cloud([traveller(volume)], [traveller(volume)])
    if when == "after the order":
        sim.rebuild()
    export(sim, volume, "hv3")
    depart(sim, "v", "hv1", why="")
    export(sim, volume, "hv1", there=False)
    if when == "before the order":
        sim.rebuild()
    sim.clock.run(3)
    assert sim.read("vm", "v") == "unknown unconfirmed"
    attach(sim, "w", "hv3", volume)
    return sim


WHEN = pytest.mark.parametrize("when", ["before the order", "after the order"])


@WHEN
@pytest.mark.parametrize("volume", ["shared", "v1"])
def test_it_stays_unknown_until_it_arrives(when, volume):
    sim = overtaken(when, volume)
    assert sim.read("vm", "v") == sim.read("port", "v-port") == "unknown unconfirmed"
    delete(sim, "w", "hv3")
    land(sim, "v", "hv3")
    sim.clock.run(3)
    assert sim.read("vm", "v") == "live hv3"


@WHEN
def test_it_reads_absent_without_the_rule(when):
    with without("a latecomer explains no export"), pytest.raises(Violation, match=r"'v',.* reads absent"):
        overtaken(when)


@WHEN
def test_no_plan_takes_the_export_from_its_user_and_the_queue_names_abandon(when):
    sim = overtaken(when)
    (item,) = (item for item in sim.reader().queue() if item.cause == "traces")
    assert "use `abandon`" in item.evidence[0]
    assert "rollcall abandon v" in item.commands
    assert not sim.reader().draft(requests.Goal(goal="leftovers")).steps
    sim.promises.owed.excuse(sim.plane.flights["v"].rows)  # It is still on its way, so this is a false word.
    sim.operator.decide(requests.Abandon(vm="v"))
    sim.clock.run(3)
    assert (sim.read("vm", "v"), sim.read("vm", "w")) == ("absent", "live hv3")


def test_an_attachment_that_ended_before_any_proof_explains_nothing():
    sim = rebuilt([traveller(), guest("w", "hv3", volume="shared")], dark=["hv2"])
    depart(sim, "v", "hv1", why="")
    sim.clock.run(3)
    delete(sim, "w", "hv3")
    export(sim, "shared", "hv1", there=False)
    sim.network.heal()
    sim.clock.run(10)
    attach(sim, "x", "hv3")
    assert sim.read("vm", "v") == "unknown unconfirmed"


@pytest.mark.parametrize("volume", ["shared", "v1"])
def test_a_vm_proven_absent_stays_so_when_its_volume_is_given_out(volume):
    sim = rebuilt([], [traveller(volume)])
    assert sim.read("vm", "v") == "absent"
    attach(sim, "w", "hv1", volume)
    assert sim.read("vm", "v") == "absent"


@pytest.mark.parametrize("volume", ["shared", "v1"])
def test_it_also_stays_so_when_an_export_passes_from_one_user_to_the_next(volume, monkeypatch):
    monkeypatch.setattr(history, "KEPT_ROWS", 1)
    monkeypatch.setattr(history, "_STEP", 1)
    sim = rebuilt([guest("w", "hv3", volume=volume), guest("y", "hv1")], [traveller(volume)])
    assert sim.read("vm", "v") == "absent"
    delete(sim, "w", "hv3")
    sim.clock.run(3)
    attach(sim, "x", "hv3", volume)
    for source, target in [("hv1", "hv2"), ("hv2", "hv1")] * 3:  # So that history is trimmed.
        shift(sim, "y", source, target, "migrated")
        sim.clock.run(2)
        assert sim.read("vm", "v") == "absent"
