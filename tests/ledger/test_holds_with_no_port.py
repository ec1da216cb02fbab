"""What another hypervisor holds for no port takes nothing from a guest."""

from rollcall.replica.queries import census
from tests.ledger.desk import Desk, host_row, rows
from tests.ledger.test_card_under_another_id import KEY, card

SUBNETS = [
    {"subnet": "s", "network": "n", "cidr": "10.0.0.0/24"},
    {"subnet": "t", "network": "m", "cidr": "10.9.0.0/24"},
]
HELD = {"ip": KEY[1], "witness": "true", "made_up": "subnet"}


def beside_a_hold_on(network):
    desk = Desk(rows(hosts=[host_row("a"), host_row("b")], subnets=SUBNETS))
    own = rows(vms=[{"vm": "web", "host": "a"}], ips=[HELD | {"subnet": "n-v4", "port": "p", "host": "a"}]) | card("p")
    for host, told in (("a", own), ("b", rows(ips=[HELD | {"subnet": f"{network}-v4", "host": "b"}]))):
        desk.join(host, told, made_up=True)
    desk.settle()
    return desk.world


def test_an_export_shows_the_port_of_a_guest_that_is_newer_than_the_backup():
    world = beside_a_hold_on("n")
    assert [claim.row.port for claim in world.claims.at("ips", census.take(world, "ips").claim.tolist())] == ["p"]


def test_a_hold_on_another_network_stays_there():
    assert beside_a_hold_on("m").claims.current("ips", ("m-v4", KEY[1]))
