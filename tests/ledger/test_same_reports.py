"""Pairs of stories that give the store one and the same log. In one the VM is gone, and in the other it lives.

No rule can answer both rightly. Only `gap_s` tells them apart, and a needless answer after it is expected to fail.
"""

import pytest

from rollcall.model import requests
from rollcall.model.protocol import agent, gateway
from tests.ledger.desk import rows
from tests.ledger.racks import GAP_S, GONE, MOVING, SUBNET, Racks, on
from tests.ledger.test_moves import after, items, retire
from tests.ledger.test_second_machine import WEB, first_machine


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
def test_an_agent_that_names_no_place_and_has_lost_its_disk_is_not_taken_for_a_second_machine():
    """Its predecessor died with no close of its connection, and the VM was then deleted. A second machine that was
    given only the credentials says the same: see `test_lookalikes`."""
    desk = first_machine("hv1", WEB)
    desk.cut("hv1")
    for number, generation in ((1000, 100), (1001, 0)):
        desk.connections["hv1"] = number
        hello = agent.Hello("hv1", f"boot-{number}", 1, generation, 0)
        desk.send(gateway.Opened(number, hello, "serial"))
        if generation:
            desk.report("hv1")
            desk.send(gateway.Quiet(number, True))
    desk.report("hv1", removed=WEB)
    desk.roll_call()
    assert desk.read("vm", "web") == "absent"
