"""Witnesses are awaited from the end of a VM's hold. See journal/bugs/unknown-in-a-complete-subnet.md."""

import pytest

from rollcall.model.protocol.agent import Hold, Holding
from rollcall.replica.queries import census
from rollcall.replica.rules.moves import traced
from rollcall.replica.rules.moves.suspects import hashed
from tests.ledger.desk import Desk, host_row, rows, vm
from tests.standby.nights import SUBNET

NEAR = SUBNET | {"racks": "r1"}
GUEST = vm("v", "a", ip="10.0.0.5", volume="vol")


def let_go(then):
    """The VM vanishes. Its volume's node answers during the hold, and is silent once that has ended."""
    desk = Desk(rows(hosts=[host_row("a"), host_row("st", "r2")], subnets=[NEAR]))
    desk.join("a", GUEST, rows(subnets=[NEAR]))
    desk.join("st", rows(volumes=[{"volume": "vol", "host": "st"}]), rack="r2")
    desk.settle()
    desk.report("a", removed=GUEST, holding=Holding(3, holds=[Hold("vms", "v")]))
    desk.roll_call()
    assert desk.read("scope", "subnet:s") == "open"
    desk.report("a", holding=Holding(3))
    then(desk)
    desk.roll_call("a")
    return desk


@pytest.mark.parametrize("then", [lambda desk: desk.cut("st"), Desk.restart, id], ids=["cut", "restart", "slow"])
def test_its_subnet_is_not_complete_and_a_census_holds_it_until_the_node_has_answered(then):
    desk = let_go(then)
    assert (desk.read("ip", "10.0.0.5", "s"), desk.read("scope", "subnet:s")) == ("unknown unconfirmed", "open")
    assert traced.find(desk.world).awaits("vms", hashed(["v"])).all()
    assert census.take(desk.world, "ips").label.tolist() == [census.UNCONFIRMED]
    desk.connect("st")
    desk.report("st")
    desk.roll_call()
    assert (desk.read("ip", "10.0.0.5", "s"), desk.read("scope", "subnet:s")) == ("reserved", "complete")
