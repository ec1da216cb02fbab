"""What an agent sends, and when. The scripted store fails any report that repeats a row it has saved."""

from random import Random

import pytest

from rollcall.agent.core import inventory
from rollcall.agent.core.audit import DETAILED, Audit
from rollcall.agent.core.effects import Look
from rollcall.agent.core.fence import Admit, Trust
from rollcall.agent.core.session import Session
from rollcall.model.machine import Change, Scan
from rollcall.model.protocol.agent import (
    Answer,
    Blinded,
    Command,
    Hello,
    Offer,
    Order,
    Position,
    Recall,
    Report,
    Welcome,
)
from rollcall.model.protocol.gateway import Batch, Fetch
from tests.agent.fakes import DAY, TODAY, Store, bindings, flat, guest, rows_in, unflat, vm
from tests.agent.world import World

WEB, DB = guest("web"), guest("db", "10.0.0.6")


def started(*contents):
    world = World()
    agent = world.add_agent(*contents)
    world.run()
    assert world.store.rows["hv"] == agent.machine.rows
    return world, agent


def left(report):
    return [(departure.why, rows_in(departure.blocks)) for departure in report.departures]


def next_report(world, seconds=1.5):
    before = len(world.store.logged(Report))
    world.run(seconds)
    (report,) = world.store.logged(Report)[before:]
    return report


def test_an_idle_agent_sends_only_pongs_and_never_scans():
    world, agent = started(WEB)
    scans, items = len(agent.did(Look)), len(world.store.items)
    world.run(120)
    assert (len(agent.did(Look)), len(world.store.items)) == (scans, items)


def test_a_change_of_power_is_a_removal_and_an_addition():
    world, agent = started(WEB)
    agent.machine.change({"vms": [vm("web")]}, {"vms": [vm("web", power="paused")]})
    agent.machine.change({"vms": [vm("web", power="paused")]}, {"vms": [vm("web", power="stopped")]}, "deleted")
    report = next_report(world)
    assert rows_in(report.removed) == {("vms", vm("web"))} and not report.departures
    assert rows_in(report.added) == {("vms", vm("web", power="stopped"))}


def test_rows_that_left_and_came_back_are_not_mentioned_but_those_that_came_and_went_are():
    world, agent = started(WEB)
    agent.machine.change(WEB, why="migrated")
    agent.machine.change(added=WEB)
    agent.machine.change(added=DB)
    agent.machine.change(DB, why="migrated")
    report = next_report(world)
    assert not report.added and not report.removed and left(report) == [("migrated", flat(DB))]


def test_the_cause_follows_a_vm_through_a_change_of_power():
    world, agent = started({"vms": [vm("web")]})
    leaving = {"vms": [vm("web", power="migrating-out")]}
    agent.machine.change({"vms": [vm("web")]}, leaving)
    agent.machine.change(leaving, why="migrated")
    assert left(next_report(world)) == [("migrated", {("vms", vm("web"))} | flat(leaving))]


def test_a_call_is_answered_only_from_a_scan_begun_after_it():
    world, agent = started(WEB)
    agent.holding = (Look,)
    first = world.store.call()
    world.run()
    second = world.store.call()
    world.run()
    agent.finish(agent.held.popleft())
    world.run()
    assert [answer.round for answer in agent.sent(Answer)] == [first]
    agent.machine.change(added=DB)
    agent.release()
    assert agent.sent(Report)[-1].round == second and len(agent.sent(Answer)) == 1


def test_a_scan_begun_before_the_welcome_is_no_baseline():
    world = World()
    agent = world.add_agent(WEB)
    agent.holding = (Look,)
    world.run()
    agent.finish(agent.held.popleft())
    world.run()
    assert not agent.sent(Report)
    agent.release()
    assert world.store.rows["hv"] == agent.machine.rows


@pytest.mark.parametrize("store_saved_it", [False, True])
def test_departures_survive_a_reconnect_until_saved(store_saved_it):
    world, agent = started(WEB)
    wire = agent.wires[0]
    agent.machine.change(WEB, DB, "migrated")
    agent.core.machine_changed(world.now)
    while agent.pump():
        pass
    if store_saved_it:
        world.gateway.core.from_agent(wire.peer, wire.up[0][1], world.time)
    wire.up.clear()
    agent.cut.add(0)
    world.run(5)
    wire.down.clear()
    agent.cut.clear()
    world.run(1)
    assert [each for report in world.store.logged(Report) for each in left(report)] == [("migrated", flat(WEB))]
    assert world.store.rows["hv"] == agent.machine.rows and not agent.sent(Recall)


def test_a_departure_names_the_version_that_first_told_of_it():
    held, old = inventory.Inventory(), guest("old", "10.0.0.7")
    held.apply(Scan(whole=WEB, changes=[Change(old, {}, "migrated")]), 0)
    held.apply(Scan(whole=None, changes=[Change(WEB, DB, "migrated")]), 0)
    assert [each.version for each in held.since(0).departures] == [0, 2]
    held.apply(Scan(whole=None, changes=[Change(DB, {}, "migrated")]), 0)
    assert [each.version for each in held.everything().departures] == [0, 2, 3]
    held.apply(Scan(whole=None, changes=[Change({}, WEB), Change(WEB, {}, "migrated")]), 0)
    told = [(each.version, rows_in(each.blocks)) for each in held.since(0).departures]
    assert told == [(0, flat(old)), (3, flat(DB)), (5, flat(WEB))]


def test_the_machines_history_is_no_news_after_a_first_scan_that_was_empty():
    held = inventory.Inventory()
    held.apply(Scan({}), 0)
    held.prepare()
    held.apply(Scan(whole=WEB), 0)
    assert rows_in(held.everything().added) == flat(WEB)
    held = inventory.Inventory()
    held.apply(Scan({}), 0)
    held.apply(Scan(whole=WEB, changes=[Change(DB, {}, "migrated")]), 0)
    assert [each.version for each in held.everything().departures] == [0]


@pytest.mark.parametrize("changes", [[], [Change(DB, {}, "migrated")]], ids=["alone", "with history"])
def test_rows_that_follow_an_empty_first_scan_are_a_difference(changes):
    held = inventory.Inventory()
    held.apply(Scan({}), 0)
    reported, digest = held.version, held.digest
    held.apply(Scan(whole=WEB, changes=changes), 0)
    assert rows_in(held.since(reported).added) == flat(WEB)
    assert held.locate(digest, 0) == reported


@pytest.mark.parametrize(("heard", "told"), [(0, [("migrated", flat(DB))]), (2, []), (None, [])])
def test_what_came_and_went_is_told_again_to_a_store_that_has_lost_it(heard, told):
    held = inventory.Inventory()
    held.apply(Scan(whole=WEB), 0)
    held.apply(Scan(whole=None, changes=[Change({}, DB), Change(DB, {}, "migrated")]), 0)
    welcome = Welcome(1, 1, None, 1, b"", Position(), held.digest, heard)
    session = Session(0, welcome, Admit(Trust.OBEY, 1, "store"), acknowledged=2, in_doubt=None)
    session.scan_begins()
    session.scan_ended()
    assert left(session.next_message(held, Audit(), 0)) == told


def test_what_a_zombie_acknowledges_is_still_told_to_the_real_store():
    world = World()
    agent = world.add_agent(WEB)
    agent.cut.add(0)
    world.add_gateway("zombie", Store(9, "old", TODAY - 3 * DAY))
    agent.core.add_link(["zombie"], world.now)
    world.run()
    agent.machine.change(WEB, why="migrated")
    world.run(100)
    agent.cut.clear()
    assert left(next_report(world)) == [("migrated", flat(WEB))]


def test_a_restarted_agent_finds_the_stores_digest_in_the_machines_history():
    world, agent = started(WEB, DB)
    agent.machine.change(DB, why="deleted")
    world.run(1.5)
    agent.machine.change(WEB, why="migrated")
    agent.restart()
    report = next_report(world)
    assert left(report) == [("deleted", flat(DB)), ("migrated", flat(WEB))]  # A journal with a gap may match too late.
    assert not report.added and not agent.sent(Recall)


def test_an_unknown_digest_is_recalled_and_only_the_difference_is_sent():
    world, agent = started(WEB, bindings(50))
    agent.machine.rows ^= flat(WEB) | flat(DB)
    agent.restart()
    report = next_report(world)
    assert (rows_in(report.added), rows_in(report.removed), world.store.fetches) == (flat(DB), flat(WEB), 1)


def test_a_recall_that_the_store_does_not_answer_is_asked_again():
    world, agent = started(WEB)
    world.gateway.loses = lambda message: isinstance(message, Fetch)
    agent.machine.rows |= flat(DB)
    agent.restart()
    world.run(1)
    world.gateway.loses = lambda message: False
    assert rows_in(next_report(world, 5).added) == flat(DB)


def test_blocks_prepared_before_the_session_are_brought_up_to_date(monkeypatch):
    monkeypatch.setattr(inventory, "PREPARED_ROWS", 100)
    world = World()
    agent = world.add_agent(WEB, bindings(500))
    agent.cut.add(0)
    world.run()
    agent.machine.change({"ips": bindings(500)["ips"][::7], "vms": WEB["vms"]}, DB)
    agent.cut.clear()
    world.run()
    assert world.store.rows["hv"] == agent.machine.rows and len(world.store.logged(Report)) == 1


def test_a_large_report_waits_for_a_slot():
    _, agent = started(bindings(20_000))
    assert len(agent.sent(Offer)) == 1


def test_a_failed_scan_blinds_and_sight_starts_a_new_session():
    world, agent = started(WEB)
    agent.machine.blind = "libvirt is down"
    world.run(5)
    assert [blinded.reason for blinded in world.store.logged(Blinded)] == ["libvirt is down"]
    assert not world.store.answered(world.store.call())
    agent.machine.blind = ""
    report = next_report(world)
    assert report.sequence == 1 and not (report.added or report.removed or report.departures)


@pytest.mark.parametrize("goes_on", [False, True])
def test_only_a_scan_that_has_got_further_is_followed_by_the_next_at_once(goes_on):
    world, agent = started(WEB)
    agent.holding = (Look,)
    world.store.call()
    world.run(1)
    assert agent.held
    agent.core.scan_failed("still reading", world.now, goes_on=goes_on)
    assert any(isinstance(each, Look) for each in agent.core.take_effects()) == goes_on


def test_a_hung_scan_blinds_and_its_late_result_proves_nothing():
    world, agent = started(WEB)
    agent.holding = (Look,)
    round = world.store.call()
    world.run(5.5)
    assert world.store.logged(Blinded)
    agent.machine.change(added=DB)
    agent.release()
    assert not world.store.answered(round) and len(agent.sent(Hello)) == 1
    assert rows_in(next_report(world).added) == flat(DB)


def test_a_probe_that_wrongly_returns_nothing_blinds():
    world, agent = started(WEB)
    agent.machine.scan = lambda: Scan({})
    world.store.call()
    world.run(3)
    assert world.store.logged(Blinded) and world.store.rows["hv"] == agent.machine.rows
    del agent.machine.scan
    agent.machine.told = None
    report = next_report(world)
    assert not (report.added or report.removed or report.departures)


def test_lost_events_start_a_new_baseline():
    world, agent = started(WEB)
    agent.machine.lost_events = True
    assert next_report(world).sequence == 1 and len(agent.sent(Hello)) == 2


def test_a_journal_that_overflows_starts_a_new_baseline(monkeypatch):
    monkeypatch.setattr(inventory, "MAX_JOURNAL_ROWS", 20)
    world, agent = started(WEB)
    agent.machine.change(added=bindings(50))
    assert next_report(world).sequence == 1 and world.store.rows["hv"] == agent.machine.rows


def test_legacy_daemons_are_reported_when_they_change():
    world, agent = started(WEB)
    agent.machine.legacy = ["nova-compute"]
    world.store.call()
    assert next_report(world).legacy == ["nova-compute"]


def test_a_flood_of_refused_commands_is_counted_in_a_bounded_list():
    world, agent = started(WEB)
    for n in range(1000):
        agent.hear(Command(0, n % 90, 1, Position(), Order(str(n), "delete", f"vm-{n}" * 99, {})))
    rejections = next_report(world, 4.5).rejections
    assert sum(each.count for each in rejections) == 1000 and len(rejections) <= 2 * DETAILED + 1


@pytest.mark.parametrize("seed", range(25))
def test_the_store_ends_with_the_machines_rows_and_every_migration_whatever_fails(seed):
    random = Random(seed)
    world, agent = started(WEB)
    machine, present, migrated = agent.machine, [], set()
    world.gateway.loses = lambda message: isinstance(message, Batch) and random.random() < 0.1
    for n in range(150):
        match random.randrange(12):
            case 0:
                agent.restart()
            case 1:
                agent.cut ^= {0}
            case 2:
                machine.blind = "" if machine.blind else "hung"
            case 3:
                world.silent = set(random.sample(["a", "b"], random.randrange(3)))
            case 4:
                world.store.elect()
            case 5 | 6 if present:
                gone = present.pop(random.randrange(len(present)))
                machine.change(gone, why="migrated")
                migrated |= flat(gone)
            case 7:
                machine.told = None
                world.store.call()
            case _:
                present.append(guest(f"vm{n}", f"10.1.0.{n}"))
                machine.change(added=present[-1])
        world.run(random.choice([0, 0, 0.1, 1, 2]))
    agent.cut, machine.blind, world.silent, world.gateway.loses = set(), "", set(), lambda message: False
    world.run(10)
    assert unflat(world.store.rows["hv"]) == unflat(machine.rows)
    told = [rows for report in world.store.logged(Report) for why, rows in left(report) if why == "migrated"]
    assert set().union(*told) == migrated
