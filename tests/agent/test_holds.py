"""What an agent goes on reporting of what has left it. tests/ledger/test_moves.py has what a store makes of that."""

import msgspec
import pytest
from msgspec.structs import replace

from rollcall.agent import old_departures
from rollcall.agent.core import holds, inventory
from rollcall.agent.core.inventory import KEEP_ACKNOWLEDGED_S, Inventory
from rollcall.model import blocks
from rollcall.model.machine import Change, Scan
from rollcall.model.protocol.agent import Order, Report
from rollcall.model.signed import Generation, sign
from rollcall.model.tables import make_row
from tests.agent.fakes import OPERATOR, TODAY, Machine, guest, unflat
from tests.agent.test_drivers import play, until
from tests.agent.world import World

__all__ = ["play"]

WEB, EMPTY = guest("web"), unflat(Machine().rows)
GAP_S = 20


def started(gap_s=GAP_S, recalls_s=0):
    world = World()
    machine = world.add_agent(WEB).machine
    machine.scan = lambda scan=machine.scan: replace(scan(), gap_s=gap_s, recalls_s=recalls_s)
    return world, machine


def told(world):
    holding = world.store.logged(Report)[-1].holding
    return holding.is_unsure, [hold.id for hold in holding.holds]


def test_an_idle_agent_reports_the_end_of_a_doubt_and_of_a_hold_by_its_own_clock():
    world, machine = started()
    machine.lost_events = True
    world.run(GAP_S - 2)
    assert told(world) == (True, [])
    machine.change(WEB)
    world.run(GAP_S - 2)
    assert told(world) == (False, ["web"])
    world.run(5)
    assert told(world) == (False, [])


def test_a_failed_scan_makes_it_unsure():
    world, machine = started()
    world.run(2 * GAP_S)
    machine.blind = "hung"
    world.run(3)
    machine.blind = ""
    world.run(5)
    assert told(world) == (True, [])


@pytest.mark.parametrize("generation", [100, 101])
def test_a_store_that_may_have_lost_a_traceless_create_is_told_to_wait_for_its_vm(generation):
    def break_off(*_):
        raise TimeoutError

    world, machine = started(recalls_s=GAP_S)
    machine.act = break_off
    world.run()
    world.store.order(Order("make", "create", "new", guest("new", "10.0.0.9")))
    world.run(3)
    world.store.generation = sign(Generation(generation, "ours", TODAY), OPERATOR)
    world.store.grant()
    world.run(3)
    assert [each for each in world.store.logged(Report) if each.sequence == 1][-1].holding.is_unsure
    world.run(GAP_S - 4)
    assert told(world) == (False, [])


def test_a_journal_shortens_the_doubt_after_a_start_by_its_length():
    held = Inventory()
    held.apply(Scan(EMPTY, gap_s=GAP_S, recalls_s=GAP_S - 5), 100)
    assert held.holds.told.is_unsure and held.holds.due_at == 105


def after_a_visit(gap_s):
    held = Inventory()
    for whole in (EMPTY, EMPTY | WEB, EMPTY):
        held.apply(Scan(whole, gap_s=gap_s, recalls_s=gap_s), 0)
    return held


def test_a_store_that_was_restored_to_the_same_rows_is_told_what_is_held():
    held = after_a_visit(3 * KEEP_ACKNOWLEDGED_S)
    held.forget(held.version, 2 * KEEP_ACKNOWLEDGED_S)
    (departure,) = held.resume(held.locate(held.digest, 0), 0).departures
    assert blocks.decode(departure.blocks)["ips"] == WEB["ips"]


def test_it_is_unsure_once_the_rows_of_a_hold_no_longer_fit_its_journal(monkeypatch):
    monkeypatch.setattr(inventory, "MAX_JOURNAL_ROWS", 1)
    held = after_a_visit(GAP_S)
    assert not held.holds.told.is_unsure
    held.forget(held.version, 1)
    assert held.holds.told.is_unsure


def test_or_its_holds_a_report(monkeypatch):
    monkeypatch.setattr(holds, "MAX_HOLDS", 1)
    held = after_a_visit(GAP_S)
    held.apply(Scan(EMPTY, [Change(added=WEB), Change(WEB)], gap_s=GAP_S), 1)
    assert held.holds.told.is_unsure and len(held.holds.told.holds) == 1


def left_by_a_release(folder):
    folder.mkdir(exist_ok=True)
    change = {"removed": WEB, "added": {}, "why": "migrated", "migration": "", "serial": 7, "found": ["web"]}
    (path := folder / old_departures.FILE).write_bytes(b"rollcall-departures/1\n" + msgspec.msgpack.encode([change]))
    return path


def test_a_departure_that_a_released_agent_had_not_saved_is_told_once(play):
    async def script(site):
        path, machine = left_by_a_release(site.folder / "state-hv"), Machine("hv")
        site.start_agent(machine)
        await site.has(machine)
        assert [each.why for each in site.store.logged(Report)[0].departures] == ["migrated"]
        await until(lambda: machine.change() or not path.exists())

    play(script)


def test_a_damaged_file_of_them_stops_no_agent(tmp_path):
    path = left_by_a_release(tmp_path)
    path.write_bytes(path.read_bytes()[:-5])
    assert old_departures.read(tmp_path) == []


def test_a_baseline_says_how_far_back_it_leaves_no_row_untold():
    host = {"hosts": [make_row("hosts", {"host": "st1", "kind": "storage"})]}
    export = {"exports": [make_row("exports", {"volume": "v", "host": "st1", "client": "hv1"})]}
    inventory = Inventory()
    inventory.apply(Scan(host, recalls_s=5), 100)
    inventory.apply(Scan(None, [Change({}, export), Change(export, {})]), 110)
    assert inventory.watched_s(0, 120) == 25
    inventory.forget(inventory.version, 200)
    assert inventory.watched_s(inventory.version, 200) == 105
    assert inventory.watched_s(0, 200) == 90  # A restored store has missed the export, which the journal has dropped.
    assert inventory.watched_s(inventory.version, 200) == 90
    inventory.apply(Scan(None, lost_events=True, recalls_s=50), 210)
    assert inventory.watched_s(inventory.version, 211) == 1
