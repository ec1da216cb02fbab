"""A migration away is on the agent's disk until a store has saved it."""

import pytest
from msgspec.structs import replace

from rollcall.agent.core.inventory import Inventory
from rollcall.agent.departures import DEPARTURES_FILE, Departures
from rollcall.model.machine import Change, Scan
from rollcall.model.protocol.agent import Report
from rollcall.model.tables import make_row, row_fields
from tests.agent.fakes import Machine, guest, unflat
from tests.agent.test_drivers import Cut, play, until

__all__ = ["play"]

WEB = guest("web")
LEFT = Change(WEB, why="migrated")
EMPTY = unflat(Machine().rows)


def inherited(folder, history=()):
    departures = Departures(folder)
    departures.read()
    return departures.complete(Scan(EMPTY, list(history))).changes


def test_a_restarted_agent_tells_of_a_departure_that_its_machine_has_forgotten(play):
    async def script(site):
        machine, cut, folder = Machine("hv", WEB), Cut(), site.folder / "state-hv"
        agent = site.start_agent(machine, route=cut)
        await site.has(machine)
        cut.whole.clear()
        machine.change(removed=WEB, why="migrated")
        await until(lambda: inherited(folder))
        agent.kill()
        machine.history.clear()
        site.start_agent(machine)
        await site.has(machine)
        told = [(each.id, each.why) for report in site.store.logged(Report) for each in report.passages]
        assert told == [("web", "migrated")]
        await until(lambda: not inherited(folder))

    play(script)


def test_what_the_machine_repeats_is_told_once_and_under_its_first_number(tmp_path):
    first = Departures(tmp_path)
    (numbered,) = first.complete(Scan(None, [LEFT])).changes
    first.write([numbered])
    assert numbered.serial and replace(numbered, serial=0) == LEFT
    assert inherited(tmp_path) == inherited(tmp_path, [LEFT]) == [numbered]
    assert len(inherited(tmp_path, [LEFT, Change(added=WEB), LEFT])) == 3


def test_an_arrival_is_repeated_only_if_its_vm_is_still_here_or_is_known_to_have_left(tmp_path):
    came, again = (Change(added=WEB, migration=id, serial=serial) for serial, id in enumerate("ab", 1))
    left = replace(LEFT, serial=3)
    Departures(tmp_path).write([came, left, again])
    assert inherited(tmp_path) == [came, left]
    departures = Departures(tmp_path)
    departures.read()
    assert departures.complete(Scan(EMPTY | WEB)).changes == [came, left, again]
    Departures(tmp_path).write([came, again, left])
    assert inherited(tmp_path) == [again, left]


def test_an_arrival_that_only_a_whole_scan_shows_is_kept_too(tmp_path):
    departures, inventory = Departures(tmp_path), Inventory()
    for scan in (Scan(EMPTY), Scan(EMPTY | WEB), Scan(EMPTY, [LEFT])):
        inventory.apply(departures.complete(scan), 0.0)
    departures.write(inventory.unsaved_departures)
    assert [bool(change.added) for change in inherited(tmp_path)] == [True, False]


def web(power):
    return {"vms": [make_row("vms", row_fields("vms", WEB["vms"][0]) | {"power": power})]}


def told_after_restart(folder, scans, now):
    """The passages of an agent that saved none of these scans, and then finds `now`."""
    for each in (scans, [Scan(EMPTY | now)]):
        departures, inventory = Departures(folder), Inventory()
        departures.read()
        for scan in each:
            inventory.apply(departures.complete(scan), 0.0)
        departures.write(inventory.unsaved_departures)
    passages = inventory.passages(0)
    assert all(passage.serial for passage in passages)
    return [(passage.before, passage.after, passage.why) for passage in passages]


COMING = [Scan(EMPTY), Scan(EMPTY | web("migrating-in"))]
CAME = [(None, "migrating-in", ""), ("migrating-in", "running", "")]


@pytest.mark.parametrize("why", ["deleted", "migrated", ""])
def test_a_whole_stay_is_told_after_a_restart(tmp_path, why):
    scans = [*COMING, Scan(EMPTY | WEB), Scan(EMPTY, [Change(WEB, why=why)])]
    assert told_after_restart(tmp_path, scans, {}) == [*CAME, ("running", None, why)]


@pytest.mark.parametrize("power", ["running", "paused", "migrating-out"])
def test_an_arrival_that_ended_while_no_agent_ran_is_told_whole(tmp_path, power):
    assert told_after_restart(tmp_path, COMING, web(power)) == [CAME[0], ("migrating-in", power, "")]


@pytest.mark.parametrize("now", [{}, web("stopped")])
def test_an_arrival_is_not_told_if_its_vm_may_have_left_unseen(tmp_path, now):
    assert told_after_restart(tmp_path, [*COMING, Scan(EMPTY | WEB)], now) == []


def test_a_deletion_is_not_told_if_its_vm_came_back_and_then_left_unseen(tmp_path):
    scans = [Scan(EMPTY | WEB), Scan(EMPTY, [Change(WEB, why="deleted")]), Scan(EMPTY | WEB)]
    assert told_after_restart(tmp_path, scans, {}) == []


def test_a_further_row_of_a_vm_that_was_here_is_no_arrival(tmp_path):
    scans = [Scan(EMPTY | web("paused")), Scan(EMPTY, [Change(added=WEB), Change(web("paused"), why="deleted")])]
    assert told_after_restart(tmp_path, scans, {}) == [("paused", None, "deleted")]


def test_a_create_writes_nothing(tmp_path):
    assert told_after_restart(tmp_path, [Scan(EMPTY), Scan(EMPTY | WEB)], WEB) == []
    assert not (tmp_path / DEPARTURES_FILE).exists()


def test_a_damaged_file_stops_no_agent(tmp_path):
    Departures(tmp_path).write([LEFT])
    path = tmp_path / DEPARTURES_FILE
    path.write_bytes(path.read_bytes()[:-5])
    assert inherited(tmp_path) == []
