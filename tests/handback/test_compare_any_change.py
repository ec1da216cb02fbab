"""`compare` passes the store's own export of a generated cloud, and fails it with any one cell or row changed."""

from random import Random

import pytest

from rollcall.backup import read_backup
from rollcall.export.archive import unpack
from rollcall.model import blocks
from rollcall.model.tables import make_row, row_fields
from tests.export.test_second_loss import streamed
from tests.handback.test_compare import findings
from tests.ledger.desk import Desk, host_row, rows
from tests.sim.truth import merged

HOSTS = ("a", "b", "c")
# The export's pools say the first again. The second is an agent's own note, and reading an export adds the third.
HARMLESS = ("kept_back", "unseen", "one_side")
OTHER = {
    **dict.fromkeys(("vcpus", "ram_mb", "size_gb"), "77"),
    **dict.fromkeys(("shared", "multiattach"), "true"),
    **dict.fromkeys(("ip", "gateway_ip"), "10.0.0.250"),
    "kind": "switch",
    "power": "paused",
    "mac": "52:54:00:ff:ff:ff",
    "cidr": "10.0.0.0/16",
    "allocation_pools": "10.0.0.2-10.0.1.254",
}


def subnet(number):
    net = f"10.0.{number}"
    limits = {"gateway_ip": f"{net}.1", "allocation_pools": f"{net}.10-{net}.99", "kept_back": f"{net}.50"}
    return {"subnet": f"s{number}", "network": f"n{number}", "cidr": f"{net}.0/24", "racks": "r1"} | limits


def guest(random, n):
    host, net = random.choice(HOSTS), random.randrange(2)
    size = {"vcpus": str(random.randint(1, 8)), "ram_mb": "512", "power": random.choice(["running", "stopped"])}
    return rows(
        vms=[{"vm": f"vm-{n}", "host": host, "name": f"web-{n}", "project": random.choice("pq")} | size],
        ports=[{"port": f"p-{n}", "host": host, "vm": f"vm-{n}", "network": f"n{net}", "mac": f"52:54:00:00:00:0{n}"}],
        ips=[{"subnet": f"s{net}", "ip": f"10.0.{net}.1{n}", "port": f"p-{n}", "host": host}],
        attachments=[{"volume": f"disk-{n}", "vm": f"vm-{n}", "host": host}] * (random.random() < 0.6),
    )


def with_addresses_unseen(tables):
    return tables | {"ips": []} | rows(ports=[row_fields("ports", row) | {"unseen": "ips"} for row in tables["ports"]])


def cloud(random):
    """Since the backup, the first VM has gone and the last has come. No machine shows the second's address, or s1."""
    guests = [guest(random, n) for n in range(5)]
    volumes = rows(volumes=[{"volume": f"disk-{n}", "host": "st", "size_gb": "9", "project": "p"} for n in range(5)])
    site = rows(hosts=[host_row(name) for name in (*HOSTS, "st")], subnets=[subnet(0), subnet(1)])
    desk, running = Desk(merged(site, volumes, *guests[:-1])), [with_addresses_unseen(guests[1]), *guests[2:]]
    for host in HOSTS:
        desk.join(host, rows(subnets=[subnet(0)]), *(own for own in running if own["vms"][0][1] == host))
    desk.join("st", volumes)
    desk.settle()
    return desk


def changes(table, row):
    fields = row_fields(table, row)
    yield "the row", []
    for name, value in fields.items():
        if value and name not in HARMLESS:
            yield name, [make_row(table, fields | {name: OTHER.get(name, "other")})]


def reloaded(desk, folder):
    unpack(streamed(desk), folder / "export")
    return blocks.decode(read_backup([folder / "export"]).blocks)


def test_a_live_ports_unseen_address_must_keep_its_port(tmp_path):
    database = reloaded(desk := cloud(Random(0)), tmp_path)
    for ip, expected in (("10", {}), ("11", {"unknown"})):  # The first one's VM has gone.
        loose = [(*row[:2], "", *row[3:]) if row[1].endswith(ip) else row for row in database["ips"]]
        assert set(findings(desk, database | {"ips": loose}).values()) == set(expected)


@pytest.mark.parametrize("seed", range(3))
def test_only_the_export_itself_is_equal(tmp_path, seed):
    database = reloaded(desk := cloud(Random(seed)), tmp_path)
    assert findings(desk, database) == {}
    passed = [
        (table, row[:2], what)
        for table, own in database.items()
        for at, row in enumerate(own)
        for what, changed in changes(table, row)
        if not findings(desk, database | {table: [*own[:at], *changed, *own[at + 1 :]]})
    ]
    assert passed == []
