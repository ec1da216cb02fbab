"""No way of giving a standby a poorer backup costs it the good one."""

import pytest

from tests.ledger.desk import host_row, merged, rows, vm
from tests.standby.nights import Nights


def database(count):
    numbers = range(2, 2 + count)
    return merged(
        *(vm(f"vm-{n}", "a", ip=f"10.0.0.{n}", volume=f"vol-{n}") for n in numbers),
        rows(
            hosts=[host_row(name) for name in ("a", *(f"hv-{n}" for n in numbers))],
            subnets=[{"subnet": f"s{n}", "network": "n", "cidr": f"10.{n}.0.0/24"} for n in numbers],
            volumes=[{"volume": f"vol-{n}"} for n in numbers],
        ),
    )


@pytest.mark.parametrize(("count", "left"), [(30, 0), (30, 10), (1, 0)])
@pytest.mark.parametrize("table", sorted(database(1)))
def test_a_table_that_no_agent_reports_is_not_lost(table, count, left):
    desk = Nights(whole := database(count))
    desk.join("a")
    desk.base, good = {}, desk.state.backup.id
    desk.night(poorer := whole | {table: whole[table][:left]})
    assert desk.state.backup.id == good
    desk.night(poorer, trust=True)
    assert desk.state.backup.id != good


def test_a_table_may_lose_what_agents_saw_end():
    desk = Nights(guests := merged(*(vm(f"vm-{n}", "a", ip=f"10.0.0.{n}") for n in range(2, 32))))
    desk.join("a", guests)
    desk.report("a", removed=guests, why="deleted")
    before = desk.state.backup.id
    desk.night()
    assert desk.state.backup.id != before


def test_a_rebuild_drops_the_standbys_backup_only_if_told_to():
    desk = Nights(database(1))
    good = desk.state.backup.id
    assert desk.rebuild(backup="emptied", parts=1).code == "other-backup"
    assert desk.state.backup.id == good and desk.state.stands_by
    desk.rebuild(backup="emptied", parts=1, replace=True)
    assert desk.state.backup.id == "emptied"


@pytest.mark.parametrize("ours", [0, 1])
def test_a_twin_clouds_backup_is_refused_before_it_replaces_anything(ours):
    desk = Nights(*(vm(f"prod-{n}", "a") for n in range(20)))
    good, names = desk.state.backup.id, [f"{'prod' if n < ours else 'staging'}-{n}" for n in range(20)]
    desk.night(*(vm(name, "a") for name in names), vm_sample=names)
    assert (desk.state.backup.id == good) == (not ours)


def test_a_backup_from_the_future_is_refused():
    desk = Nights()
    good = desk.state.backup.id
    desk.night(vm("new", "a"), taken_at=desk.now + 365 * 86_400)
    assert desk.state.backup.id == good
