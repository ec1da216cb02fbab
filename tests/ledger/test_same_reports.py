"""Pairs of stories that give the store one and the same log. In one the VM is gone, and in the other it lives.

No rule can answer both rightly. Only `gap_s` tells them apart, and a needless answer after it is expected to fail.
"""

import pytest

from rollcall.model import requests
from tests.ledger.desk import Desk, host_row, rows
from tests.ledger.racks import GAP_S, GONE, MOVING, SUBNET, Racks, on
from tests.ledger.test_moves import after, items, retire
from tests.ledger.test_second_machine import FIRST, WEB, first_machine, succeed


def undecidable(journal):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=f"journal/{journal}.md")


def unheard(story):
    """Machines that tell a restarted agent nothing."""
    return after(story, journal="none")


def lost_with_a(meanwhile):
    """`a` is retired, and `b` has lost its events. The registrar still binds the VM's address."""
    binding = rows(ips=[{"subnet": "s", "ip": "10.0.0.5", "port": "v-port", "host": "d"}])
    racks = Racks(
        {"a": on("a"), "d": rows(subnets=[SUBNET | {"registrar": "d"}]) | binding}, journal="none", gap_s=GAP_S
    )
    retire(racks.play(f"slow:a kill:b {meanwhile} start:b wait"), "a")
    return racks


ESCAPE = "a> +b b>"


def test_a_vm_that_escaped_a_retired_host_unseen_gives_the_log_of_one_that_died_there():
    assert lost_with_a(ESCAPE).desk.log == lost_with_a("").desk.log
    assert lost_with_a("").play("wait").readings() == GONE


def test_a_vm_that_escaped_a_retired_host_unseen_is_not_absent():
    assert "absent" not in lost_with_a(ESCAPE).readings()


LOST = {  # First the story in which it is gone.
    "its arrival and end": ("a>#m1 kill:b +b#m1 b! start:b", "a>#m1 kill:b start:b"),
}


@pytest.mark.parametrize("name", LOST)
def test_a_vm_whose_evidence_was_lost_waits_for_abandon(name):
    """With an agent's disk, or with the store's history before that agent restarted."""
    gone, living = (unheard(f"{story} wait") for story in LOST[name])
    assert gone.desk.log == living.desk.log
    assert gone.readings() == MOVING
    gone.desk.now += 400
    assert {item.commands[-1] for item in items(gone.play("call"))} == {"rollcall abandon v"}
    gone.desk.decide(requests.Abandon(vm="v"))
    assert gone.readings() == GONE


@undecidable("bugs/evidence-lost")
def test_a_deleted_vm_whose_evidence_was_lost_is_absent():
    assert unheard(f"{LOST['its arrival and end'][0]} wait").readings() == GONE


@undecidable("bugs/evidence-lost")
def test_an_upgraded_agent_that_named_no_place_is_not_taken_for_a_second_machine():
    """The VM was deleted while it was down. A second machine with a copy of its disk says the same."""
    succeed(desk := first_machine("hv1", WEB, place=""), "hv1", FIRST, removed=WEB)
    assert desk.read("vm", "web") == "absent"


def duplicated(story):
    return Racks({"a": on("a"), "b": on("b")}).play(f"call slow:a slow:b {story} tell:b tell:a call call")


ROUND_TRIP = "a! b> +a a> +b b!"


def test_a_duplicates_round_trip_leaves_the_rows_of_a_copy_that_left_for_elsewhere():
    gone, living = (duplicated(story).desk.world.claims.find("vms", ("v",)) for story in (ROUND_TRIP, "a> b!"))
    assert [(each.row, each.ending) for each in gone] == [(each.row, each.ending) for each in living]


@undecidable("bugs/round-trip-of-a-duplicate")
def test_a_duplicate_that_is_deleted_after_a_round_trip_needs_no_person():
    assert duplicated(ROUND_TRIP).readings() == GONE


@undecidable("bugs/every-record-of-a-step-is-lost")
def test_a_new_store_gives_no_address_of_a_create_that_its_host_has_queued_and_forgotten():
    """Its reports are those of a first rebuild, which must need no person."""
    lost, new = two_hosts(), two_hosts()
    lost.ask("first", ip="10.0.0.9", host="a")
    lost.run(3, obey=False)
    if not lost.source("a").tasks:
        raise RuntimeError("the lost store was to order it")
    assert new.provision("second", ip="10.0.0.9", host="b").outcome != "created"


def two_hosts():
    desk = Desk(rows(hosts=[host_row(host) for host in "ab"], subnets=[SUBNET]))
    for host in "ab":
        desk.join(host, rows(subnets=[SUBNET]))
    desk.settle()
    return desk
