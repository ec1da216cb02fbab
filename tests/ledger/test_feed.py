"""The feed of changes. tests/sim/test_feed.py has it under faults."""

import pytest

from rollcall.model import requests
from rollcall.model.errors import BadInput, Refused
from rollcall.model.feed import FeedQuery
from rollcall.replica.control.follow import follow
from rollcall.replica.facts import entries
from rollcall.replica.queries import feed
from rollcall.replica.rules import missing
from rollcall.replica.rules.world import World
from tests.ledger import plain
from tests.ledger import test_renumbered as dhcp
from tests.ledger.billing import Billing, listing
from tests.ledger.desk import Desk, rows, vm
from tests.ledger.test_second_thoughts import cloud
from tests.sim.estates import changed
from tests.sim.truth import merged

IP = "10.0.0.5"
V = vm("v", "a", ip=IP)
LISTED = changed(V, "vms", "v", project="acme")


def following(desk, **how):
    (reader := Billing(**how)).read(desk.world)
    return reader


def news(reader, desk, seconds=4):
    desk.run(seconds, obey=False)
    changes = reader.read(desk.world)
    assert reader.vms == listing(desk.world)
    return [" ".join([each.vm, each.state, *each.hosts, *(one.ip for one in each.addresses)]) for each in changes]


def refusal(reader, world):
    with pytest.raises(Refused) as raised:
        reader.step(world)
    return raised.value.code


def test_a_whole_life_between_two_reads_is_told_in_order_with_its_owner():
    desk = cloud(LISTED, a=V)
    reader, stopped = following(desk, limit=1), vm("v", "a", "stopped", ip=IP)
    desk.report("a", {"vms": stopped["vms"]}, {"vms": V["vms"]})
    desk.report("a", removed=stopped, why="deleted")
    desk.run(4)
    desk.restart()
    told = [(each.state, each.power, each.project, each.addresses[0].ip) for each in reader.read(desk.world)]
    assert told == [("present", "stopped", "acme", IP), ("unknown", "", "acme", IP), ("deleted", "", "acme", IP)]
    assert not news(reader, desk, 40) and not reader.vms


def test_a_vm_that_moves_or_whose_host_is_silent_is_not_deleted():
    reader = following(desk := cloud(a=V))
    desk.report("a", removed=V, why="migrated")
    assert news(reader, desk, 40) == [f"v unknown {IP}"]
    desk.report("b", vm("v", "b", ip=IP))
    desk.cut("b")
    desk.decide(requests.Attest(hosts=["b"]))
    assert news(reader, desk, 40) == [f"v present b {IP}"]
    desk.decide(requests.Retire(hosts=["b"]))
    assert news(reader, desk) == [f"v unknown {IP}", f"v deleted {IP}"]


def test_the_backups_vms_are_unknown_while_a_host_is_dark():
    desk, reader = cloud(LISTED, vm("w", "b"), dark=["b"]), Billing(limit=1)
    assert sorted(news(reader, desk)) == [f"v unknown {IP}", "w unknown"]
    desk.join("b", vm("w", "b"))
    assert news(reader, desk) == ["w present b", f"v absent {IP}"], "it may be shelved, so it is not deleted"


def test_a_deletion_is_told_even_if_history_has_dropped_its_rows_before_the_proof():
    reader = following(desk := cloud(a=LISTED, dark=["b"]))
    desk.report("a", removed=LISTED, why="deleted")
    desk.roll_call()
    news(reader, desk)
    desk.forget(desk.state.fleet.round)
    assert not desk.world.claims.find("vms", ("v",))
    desk.restart()
    desk.join("b")
    desk.run(4)
    assert [(each.state, each.project) for each in reader.read(desk.world)] == [("deleted", "acme")]


def test_a_listing_is_of_one_position_however_much_happens_between_its_pages():
    held = [vm(f"v{n}", "a") for n in range(8)]
    desk, reader, listed = cloud(a=merged(*held)), Billing(limit=1), []
    for number, tables in enumerate(held):
        listed += reader.step(desk.world).changes
        desk.report("a", vm(f"new{number}", "a"), tables, why="deleted")
        desk.run(3)
        desk.restart()
    while (page := reader.step(desk.world)).listing:
        listed += page.changes
    assert sorted((each.vm, each.state) for each in listed) == [(f"v{n}", "present") for n in range(8)]
    assert len({each.index for each in listed}) == 1 and len(page.changes + news(reader, desk)) == 24


def test_an_address_that_dhcp_overrules_is_followed():
    desk, reader = dhcp.cloud(dhcp.WIDE | {"registrar": "sw"}), Billing()
    assert news(reader, desk) == [f"one present a {dhcp.TRUE}"]
    lease = {"subnet": "s", "host": "sw", "mac": dhcp.MAC}
    for old, new in ((dhcp.TRUE, "10.0.0.9"), ("10.0.0.9", dhcp.OLD)):
        desk.report("sw", rows(ips=[lease | {"ip": new}]), rows(ips=[lease | {"ip": old}]))
        assert news(reader, desk) == [f"one present a {new}"]


@pytest.mark.parametrize("bound", ["history", "turns", "gaps"])
def test_a_reader_that_has_missed_something_is_told(bound, monkeypatch):
    monkeypatch.setattr(missing, "MOST_TURNS", 2 if bound == "turns" else 100)
    monkeypatch.setattr(missing, "MOST_DISAPPEARANCES", 2)
    slow = following(desk := cloud(dark=["b"] * (bound == "gaps")))
    for number in range(6):
        desk.report("a", passed=vm(f"v{number}", "a"), why="deleted")
        desk.run(3)
    if bound == "history":
        desk.forget(desk.state.fleet.round)
    assert refusal(slow, desk.world) == "too-far-behind"
    assert (
        not news(following(desk), desk) and len(desk.world.missing.disappearances) + len(desk.world.missing.turns) <= 2
    )


@pytest.mark.parametrize("lost", [0, 1])
def test_a_restore_is_told_and_a_power_cut_is_not(lost):
    (desk := cloud()).report("a", V)
    reader, desk.world = following(desk), World()
    for entry in desk.log[: len(desk.log) - lost]:
        follow(desk.world, entry)
    for nonce in (b"second era", b"third era"):
        desk._append("cold", nonce)
        assert refusal(reader, desk.world) == "history-replaced" if lost else not reader.read(desk.world)


def test_another_backup_may_change_every_owner_so_readers_begin_again():
    reader = following(desk := cloud(LISTED, a=V))
    desk.commit(entries.Begin("again", "me", requests.Rebuild(generation=desk.state.epoch.signed, replace=True)))
    desk.run(1)
    assert refusal(reader, desk.world) == "history-replaced" and listing(desk.world)["v"].project == ""


def test_there_is_no_feed_and_nothing_is_kept_while_the_store_only_observes():
    (desk := Desk(order=False)).order({}, observe=True)
    desk.join("a", V)
    desk.report("a", removed=V, why="deleted")
    assert refusal(Billing(), desk.world) == "not-rebuilt" and not desk.world.missing.disappearances


@pytest.mark.parametrize("cursor", ["5", "start", "1c-5--abc", f"1c-{'9' * 30}--{'a' * 16}"])
def test_a_malformed_cursor(cursor):
    with pytest.raises(BadInput):
        feed.page(cloud().world, FeedQuery(cursor=cursor))


def test_only_a_short_page_is_made_on_the_stores_own_thread():
    reader = following(desk := cloud())
    desk.report("a", V)
    assert feed.is_brief(desk.world, FeedQuery(cursor=reader.cursor)) and not feed.is_brief(desk.world, FeedQuery())
    desk.report("a", merged(*(vm(f"v{n}", "a") for n in range(50))))
    assert not feed.is_brief(desk.world, FeedQuery(cursor=reader.cursor))


def test_the_backups_address_leaves_a_vm_once_another_has_it_live():
    desk = plain.cloud(plain.listed(1), a=plain.guest(1, "a"))
    reader, old, new = following(desk), plain.uuid(1), plain.uuid(2)
    heir = plain.guest(2, "b", plain.card(2, pinned=True).replace("10.0.0.2", "10.0.0.1"))
    desk.report("b", heir, made_up=True)
    assert sorted(news(reader, desk)) == sorted([f"{old} present a", f"{new} present b 10.0.0.1"])
    desk.report("a", removed=plain.guest(1, "a"), why="deleted", made_up=True)
    assert news(reader, desk) == [f"{old} unknown", f"{old} deleted"]
