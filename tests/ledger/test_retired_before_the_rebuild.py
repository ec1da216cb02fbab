"""A copy from before the rebuild has a retirement or a roster. See journal/bugs/retirement-before-the-rebuild.md."""

from functools import cache
from itertools import combinations

import pytest

from rollcall.model import requests
from rollcall.model.signed import Generation, sign
from rollcall.replica.facts import entries
from rollcall.replica.queries import forecast, status
from tests.ledger.desk import KEY, Desk, host_row, rows
from tests.ledger.test_grants import new_term
from tests.ledger.test_majority import takes_the_address, under_the_last_release
from tests.ledger.test_restored_from_observing import greet, obeyed, observing
from tests.standby.nights import SUBNET, Nights

HOSTS = "abcde"  # Each has a rack and a switch of its own, but a is in b's.
RACKS = {host: f"r-{host}" for host in HOSTS} | {"a": "r-b"}
NEAR = SUBNET | {"racks": "r-b"}


def cables(rack):
    return rows(links=[{"host": f"sw-{rack}", "peer": host} for host in HOSTS if RACKS[host] == rack])


def standby():
    """Cables prove its list whole, so its rebuild needs no word. Host a has been taken out, and is still listed."""
    desk = Nights(hosts=())
    switches = [host_row(f"sw-{rack}", rack) for rack in sorted({*RACKS.values()})]
    desk.base = rows(hosts=[*(host_row(*each) for each in RACKS.items()), *switches], subnets=[NEAR])
    desk.night()
    for host in HOSTS:
        desk.join(host, rows(subnets=[NEAR] * (host == "b")), rack=RACKS[host])
    for host in HOSTS[1:]:
        desk.join(f"sw-{RACKS[host]}", cables(RACKS[host]), rack=RACKS[host])
    desk.cut("a")
    assert desk.decide(requests.Retire(hosts=["a"])).count == 1
    return desk


def restart(desk, up=HOSTS[1:], memory=lambda host: None):
    desk.restart()
    new_term(desk, "cold")
    desk.connections.clear()
    for host in [*up, *(f"sw-r-{host}" for host in HOSTS[1:])]:
        greet(desk, host, memory(host))
    desk.roll_call()


def rebuilt(desk):
    desk.rebuild(confirm=False)
    return desk


@cache
def gives_it_to_a(others):
    desk = standby()
    for host in sorted({*HOSTS[1:]} - {*others}):
        desk.cut(host)
    rebuilt(desk).join("a", rack="r-b")
    desk.decide(requests.Readmit(hosts=["a"]))
    if dark := sorted({*HOSTS[1:]} - {*others}):
        desk.decide(requests.Attest(hosts=dark))
    desk.decide(requests.Roster())
    desk.run(3)
    return takes_the_address(desk, "a")


@cache
def gives_it_to_b(up, remembering=()):
    restart(desk := standby(), up, lambda host: obeyed(desk, 7) if host in remembering else None)
    return takes_the_address(rebuilt(desk), "b")


def test_two_histories_that_both_give_an_address_have_a_host_in_common():
    parts = [part for size in range(5) for part in combinations(HOSTS[1:], size)]
    lost = [part for part in parts if gives_it_to_a(part)]
    restored = [part for part in parts if "b" in part and gives_it_to_b(part)]
    assert all({*one} & {*other} for one in lost for other in restored)
    assert lost == [part for part in parts if len(part) >= 2]
    assert restored == [part for part in parts if "b" in part and len(part) >= 3]


@pytest.mark.parametrize("host", HOSTS[1:])
def test_one_that_remembers_the_lost_rebuild_is_enough(host):
    assert not gives_it_to_b(tuple(HOSTS[1:]), (host,))


@pytest.mark.parametrize(("up", "needs_a_word"), [("bcde", False), ("bcd", False), ("bc", True)])
def test_a_standby_that_was_restarted_needs_no_word_and_its_forecast_agrees(up, needs_a_word):
    restart(desk := standby(), up)
    restart(desk, up)
    assert len(forecast.rehearse(desk.copy())) == 1 + needs_a_word
    assert status.needs_roster(rebuilt(desk).world) == needs_a_word
    if needs_a_word:
        desk.decide(requests.Roster())
    assert takes_the_address(desk, "b")


@pytest.mark.parametrize("then", [None, "cold", "advance"])
def test_a_late_majority_counts_only_in_the_era_and_generation_of_the_order(then):
    restart(desk := standby(), "bc")
    memory = obeyed(rebuilt(desk), desk.state.epoch.generation)
    if then == "cold":
        restart(desk, "bc", lambda host: memory)
    if then == "advance":
        desk.decide(requests.Epoch(generation=sign(Generation(9000, desk.state.store, 0), KEY)))
        for host in desk.connections:
            desk.report(host)
    greet(desk, "d", None)
    desk.settle()
    assert takes_the_address(desk, "b") == (then is None)


def test_a_standby_that_was_never_restarted_waits_for_no_majority():
    desk = standby()
    for host in "cde":
        desk.cut(host)
    assert takes_the_address(rebuilt(desk), "b")


def test_the_log_of_the_last_release_goes_on_believing(monkeypatch):
    with under_the_last_release(monkeypatch):
        restart(desk := standby(), "b")
        rebuilt(desk)
    assert not (desk.state.history.list_in_doubt or desk.state.history.suspension)


def order(desk):
    signed = sign(Generation(100, desk.state.store, 0), KEY)
    desk.commit(entries.Begin("rebuild", "operator", requests.Rebuild(generation=signed, backup="b")))
    for host in desk.connections:
        desk.report(host)
    desk.settle()


@pytest.mark.parametrize("confirmed", ["before", "since", "both"])
def test_a_roster_from_before_the_cold_start_ends_with_the_order(confirmed):
    """A lost rebuild may have reached only a new host."""
    desk = observing("abc")
    if confirmed != "since":
        desk.decide(requests.Roster())
    new_term(desk, "cold")
    for host in "abc":
        greet(desk, host, None)
    if confirmed != "before":
        desk.decide(requests.Roster())
    order(desk)
    assert takes_the_address(desk, "b") == (confirmed != "before") != status.needs_roster(desk.world)


@pytest.mark.parametrize("retired", [None, "itself", "its rack"])
def test_only_a_host_that_a_copy_may_have_as_retired_waits_for_half(retired):
    racks = {"a": "r1", "b": "r1", "c": "r1", "d": "r1", "e": "r1", "f": "r2"}
    desk = Desk(rows(hosts=[host_row(*each) for each in racks.items()], subnets=[SUBNET]))
    desk.join("b")
    desk.decide(requests.Retire(hosts=["a", "c", "d", "e"], racks=["r2"]))
    host = "a" if retired == "itself" else "new"
    desk.join(host, rack="r2" if retired == "its rack" else "r1")
    desk.decide(requests.Readmit(hosts=[host]))
    desk.settle()
    assert takes_the_address(desk, host) == (retired is None)
    assert desk.provision("anywhere", vm="").outcome == "created"
