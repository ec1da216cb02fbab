"""What an agent tells of VMs that come and go."""

from rollcall.agent.core.inventory import Inventory
from rollcall.model.machine import Change, Scan
from rollcall.model.protocol.agent import Report
from tests.agent.fakes import guest
from tests.agent.world import World

WEB, DB = guest("web"), guest("db", "10.0.0.6")


def told(passages):
    return [(each.id, "came" if each.before is None else each.why or "left") for each in passages]


def test_a_round_trip_between_two_reports_is_reported():
    world = World()
    agent = world.add_agent(WEB)
    world.run()
    agent.machine.change(WEB, why="migrated")
    agent.machine.change(added=WEB)
    world.run(2)
    report = world.store.logged(Report)[-1]
    assert told(report.passages) == [("web", "migrated"), ("web", "came")]
    assert not (report.added or report.removed or report.departures)


def test_a_cause_that_names_only_the_vm_is_told_once_with_its_migration():
    held = Inventory()
    held.apply(Scan(WEB), 0)
    bare = {"vms": [("web", "hv", "", "", "", "", "", "")]}
    held.apply(Scan(DB, [Change(bare, why="migrated", migration="m1", destination="hv2")]), 0)
    left, came = held.passages(0)
    assert told([left, came]) == [("web", "migrated"), ("db", "came")]
    assert (left.migration, left.destination) == ("m1", "hv2")


def test_nobody_saw_what_a_first_scan_finds_come_nor_what_an_empty_scan_hid():
    held = Inventory()
    for whole in ({}, WEB, {}, WEB):
        held.apply(Scan(whole), 0)
    assert not held.passages(0)
