"""The store's digest does not show that it has heard of a VM that came and left."""

from tests.agent.fakes import flat
from tests.agent.test_reports import DB, WEB, left, next_report, started


def test_a_restarted_agent_sends_the_rows_of_a_departure_whose_arrival_is_forgotten():
    world, agent = started()
    agent.machine.change(WEB, why="migrated")
    agent.restart()
    report = next_report(world)
    assert left(report) == [("migrated", flat(WEB))] and not (report.added or report.removed)


def test_so_it_does_if_a_vm_that_the_store_knows_left_after_it():
    world, agent = started(DB)
    agent.machine.change(WEB, why="migrated")
    agent.machine.change(DB, why="migrated")
    agent.restart()
    assert left(next_report(world)) == [("migrated", flat(WEB) | flat(DB))]
