"""A card keeps its unseen addresses when its host comes to report it under another port id."""

import pytest

from rollcall.model.rows import IpRow
from rollcall.replica.columns.hashing import hash_keys
from rollcall.replica.rules.addresses import unseen
from rollcall.replica.rules.grants import holders
from tests.ledger.desk import Desk, host_row, rows

KEY, MAC = ("s", "10.0.0.5"), "52:54:00:00:00:01"


def card(port, vm="web", mac=MAC):
    return rows(ports=[{"port": port, "host": "a", "vm": vm, "mac": mac, "unseen": "ips"}])


@pytest.mark.parametrize(
    ("change", "is_kept"), [({}, True), ({"mac": "52:54:00:00:00:02"}, False), ({"vm": "db"}, False)]
)
def test_only_the_same_vm_and_mac_count_also_once_history_is_trimmed(change, is_kept):
    desk = Desk(rows(hosts=[host_row("a")], subnets=[{"subnet": "s", "cidr": "10.0.0.0/24"}]))
    heard = rows(ips=[{"subnet": "s", "ip": KEY[1], "port": "first", "host": "a", "witness": "true"}])
    desk.join("a", rows(vms=[{"vm": vm, "host": "a"} for vm in ("web", "db")]) | card("first") | heard)
    desk.settle()
    desk.report("a", card("second"), card("first") | heard, why="detached")
    desk.report("a", card("third", **change), card("second"), why="detached")
    for _ in range(2):
        desk.roll_call()
        assert unseen.is_still_kept(desk.world, desk.world.claims.find("ips", KEY), []) == is_kept
        assert unseen.are_still_kept(desk.world, hash_keys([KEY])).tolist() == [is_kept]
        assert any(holders.of_address(desk.world, IpRow(*KEY, "old-port", "a", "false", ""), "old")) == is_kept
        desk.now += 20
        desk.roll_call()
        desk.forget(desk.state.index)
