"""Where `diff` has more than one row to choose from, or a column to leave out."""

from itertools import permutations

import pytest

from rollcall.model.requests import Filter
from rollcall.replica.queries import diff, lists
from tests.ledger.desk import Desk, host_row, merged, rows, vm

HOSTS = rows(hosts=map(host_row, "ab"), subnets=[{"subnet": "s", "network": "n", "cidr": "10.0.0.0/24"}])


def shared(port, host="", flag="true"):
    return {"subnet": "s", "ip": "10.0.0.9", "port": port, "host": host, "shared": flag}


def settled(backup, a, b):
    desk = Desk(merged(HOSTS, backup))
    desk.join("a", a)
    desk.join("b", b)
    desk.settle()
    return desk


HOLDERS = [shared("p"), shared("q", flag="false"), shared("q", "z", "false"), shared("r")]


@pytest.mark.parametrize("listed", list(permutations(HOLDERS)))
def test_each_holder_of_a_shared_address_meets_its_own_row_in_any_order(listed):
    desk = settled(rows(ips=listed), rows(ips=[shared("p", "a")]), rows(ips=[shared("q", "b")]))
    found = [(each.change, each.before, each.after) for each in diff.diff(desk.world, "", 9).differences]
    assert found == [("changed", {"shared": "false"}, {"shared": "true"}), ("gone", shared("r"), {})]


def test_one_silent_holder_makes_every_holder_unknown():
    desk = settled({}, rows(ips=[shared("p", "a")]), rows(ips=[shared("q", "b")]))
    assert diff.diff(desk.world, "", 0).totals["ip"] == {"created": 2}
    desk.cut("b")
    assert diff.diff(desk.world, "", 0).totals["ip"] == {"unknown": 2}
    assert lists.listing(desk.world, Filter(kind="ip", state="unreachable", host="a")).total == 1


def test_a_column_that_the_agent_cannot_see_has_not_changed():
    old = [{"vm": vm, "host": "a", "name": "old", "project": "shop"} for vm in "xyz"]
    blind = {"project": "", "unseen": "project"}
    new = [old[0] | blind, old[1] | blind | {"name": "new"}, old[2] | {"project": ""}]
    changes = diff.diff(settled(rows(vms=old), rows(vms=new), {}).world, "", 9)
    assert {each.id: each.after for each in changes.differences} == {"y": {"name": "new"}}
    assert changes.projects == {"shop": {"vm changed": 1}}


@pytest.mark.parametrize("restless", "wxyz")
def test_the_order_is_the_same_on_a_replica_that_has_compacted_its_rows(restless):
    desk = settled({}, *(merged(*(vm(name, host) for name in "wxyz")) for host in "ab"))
    for turn in range(30):
        old, new = (vm(restless, "b", ("running", "paused")[n % 2])["vms"] for n in (turn, turn + 1))
        desk.report("b", {"vms": new}, {"vms": old})
    desk.settle()
    desk.forget(desk.world.state.index)
    before = diff.diff(desk.world, "", 100)
    desk.world.claims.compact()
    assert diff.diff(desk.world, "", 100) == before
