"""What the store takes from an agent, or keeps for a caller, on trust."""

import pytest

from rollcall.model import requests
from tests.ledger.desk import Desk, rows, vm
from tests.open_bugs import bug


@pytest.mark.parametrize("is_found_out", [True, bug(False, "lying-agent")])
def test_a_liar_puts_nothing_of_anothers_in_doubt(is_found_out):
    desk = Desk()
    desk.join("a", vm("web", "a"))
    desk.join("liar", vm("web", "liar"))
    desk.settle()
    if is_found_out:
        desk.cut("liar")
        desk.decide(requests.Retire(hosts=["liar"]))
    desk.run(3)
    assert desk.read("vm", "web") == "live"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/payload-is-logged.md")
def test_the_log_does_not_show_a_payload():
    desk = Desk(rows(subnets=[{"subnet": "s", "cidr": "10.0.0.0/24"}]))
    desk.ask("web", payload="a password")
    assert not any(b"a password" in entry.data for entry in desk.log)
