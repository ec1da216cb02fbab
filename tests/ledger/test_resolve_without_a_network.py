"""See journal/bugs/resolve-lapses-half-way.md."""

import pytest

from tests.ledger.desk import Desk, host_row, rows, vm
from tests.ledger.test_grounds import ADDRESS, answer, approved, binding, ending, finish, resolving, sent, start

IP = "10.0.0.5"


def guest(name, host, subnet):
    ports = rows(ports=[{"port": f"{name}-port", "host": host, "vm": name, "network": "n"}])
    return vm(name, host, ip=IP, subnet=subnet) | ports


def unassigned(network):
    """Only its port shows that s is on the network of t. The plan's first step has taken the address from that port."""
    desk = Desk(rows(hosts=map(host_row, ["a", "b", "sw"])))
    subnets = [{"subnet": "s", "registrar": "sw"}, {"subnet": "t", "network": network}]
    desk.join("a", guest("v", "a", "s"))
    desk.join("b", guest("w", "b", "t"))
    desk.join("sw", rows(subnets=[each | {"cidr": "10.0.0.0/24"} for each in subnets]), binding("v-port"))
    desk.settle()
    start(desk, file := approved(desk, resolving(ADDRESS, "w-port")))
    answer(desk)
    assert sent(desk) == [("a", "unassign")]
    finish(desk, "a")
    return desk, file


@pytest.mark.parametrize("network", ["", "n"])
def test_the_port_is_unbound_once_it_has_lost_the_address(network):
    desk, file = unassigned(network)
    answer(desk)
    assert sent(desk) == [("sw", "unbind")]
    finish(desk, "sw")
    assert ending(desk, file) == "done"


@pytest.mark.parametrize(
    ("host", "change"),
    [
        ("a", {"added": {"ips": guest("v", "a", "s")["ips"]}}),
        ("b", {"removed": guest("w", "b", "t"), "why": "deleted"}),
    ],
    ids=["it has it again", "the kept side has gone"],
)
def test_but_only_on_the_other_grounds(host, change):
    desk, file = unassigned("n")
    desk.report(host, **change)
    answer(desk)
    assert not sent(desk) and ending(desk, file).startswith("Step 2 was not sent")
