"""What the store takes from an agent, or keeps for a caller, on trust."""

import pytest

from rollcall.model import requests
from rollcall.model.protocol.agent import Rejection
from rollcall.model.signed import Generation, sign
from rollcall.replica.decide import history
from rollcall.replica.facts.fleet import allowance
from tests.ledger.desk import KEY, Desk, rows, vm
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


@pytest.mark.parametrize("way", ["rows", "rows that came and went", "names of hosts", "refusals"])
def test_one_host_cannot_fill_the_store(way, monkeypatch):
    def lie(number):
        links = rows(links=[{"host": "liar", "peer": f"ghost-{number}-{n}"} for n in range(10)])
        return {
            "rows": {"added": vm(f"ghost-{number}", "liar")},
            "rows that came and went": {"passed": vm(f"ghost-{number}", "liar"), "why": "deleted"},
            "names of hosts": {"added": links},
            "refusals": {"rejections": [Rejection(0, "nobody", 1, "stop", f"ghost-{number}", "made up")]},
        }[way]

    monkeypatch.setattr(allowance, "MAX_BYTES", 5000)
    desk = Desk()
    desk.join("a")
    desk.join("liar")
    desk.settle()
    for number in range(100):
        if not desk.source("liar").session:
            desk.connect("liar")
        desk.report("liar", **lie(number))
    desk.restart()
    assert desk.source("liar").blind and desk.read("vm", "ghost-99") != "live"
    desk.report("a", vm("web", "a"))
    assert not desk.source("a").blind

    desk.decide(requests.Epoch(generation=sign(Generation(desk.state.epoch.generation, desk.state.store, 1), KEY)))
    assert [each.host for each in desk.state.fleet.sources.values() if each.gateway] == ["a"]
    desk.connect("liar")
    desk.report("liar", **lie(100))
    assert desk.source("liar").reachable


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/lying-agent.md")
def test_a_host_is_not_blinded_by_rows_that_the_store_has_forgotten(monkeypatch):
    monkeypatch.setattr(allowance, "MAX_BYTES", 50_000)
    monkeypatch.setattr(history, "KEPT_ROWS", 10)
    monkeypatch.setattr(history, "_STEP", 5)
    desk = Desk()
    desk.join("a")
    desk.settle()
    for number in range(500):
        for change in ("added", "removed"):
            desk.report("a", **{change: vm(f"guest-{number}", "a")}, why="deleted")
            assert not desk.source("a").blind
        desk.run(0.3)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/payload-is-logged.md")
def test_the_log_does_not_show_a_payload():
    desk = Desk(rows(subnets=[{"subnet": "s", "cidr": "10.0.0.0/24"}]))
    desk.ask("web", payload="a password")
    assert not any(b"a password" in entry.data for entry in desk.log)
