"""Search, what `explain` relates to a resource, and the diff's pages."""

import pytest

from rollcall.model.requests import Ref
from rollcall.replica.queries import diff, explain, search
from tests.ledger.desk import Desk, host_row, merged, new_id, rows, vm

WEB, MAC = new_id("web"), "fa:16:3e:00:0a:bc"


@pytest.fixture
def world():
    web = rows(
        vms=[{"vm": WEB, "host": "a", "name": "web", "project": "shop"}],
        ports=[{"port": "nic", "host": "a", "vm": WEB, "mac": MAC}],
        ips=[{"subnet": "s", "ip": "10.0.0.5", "port": "nic", "host": "a"}],
        attachments=[{"volume": "disk", "vm": WEB, "host": "a"}],
    )
    many = rows(vms=[{"vm": f"v{n}", "host": "b", "project": "large"} for n in range(150)])
    hosts = rows(
        hosts=[*map(host_row, ("a", "b", "st", "dark"))],
        subnets=[{"subnet": "s", "network": "n", "cidr": "10.0.0.0/24"}],
    )
    desk = Desk(merged(hosts, vm("hidden", "dark", ip="10.0.0.7"), vm("old", "b", volume="spare")))
    desk.join("a", web, vm("one", "a", ip="10.0.0.6"))
    desk.join("b", many, vm("other", "b", ip="10.0.0.6"), vm("old", "b"))
    desk.join("st", rows(volumes=[{"volume": name, "host": "st"} for name in ("disk", "spare")]))
    desk.settle()
    return desk.world


@pytest.mark.parametrize(
    ("text", "ids"),
    [
        *((text, [WEB]) for text in (WEB, WEB.upper(), "web", "shop")),
        *((text, ["nic", WEB]) for text in ("nic", MAC, MAC.upper(), "FA-16-3E-00-0A-BC", "fa16.3e00.0abc")),
        ("10.0.0.5", ["10.0.0.5", WEB]),
        ("10.0.0.6", ["10.0.0.6", "one", "other"]),
        ("10.0.0.7", ["10.0.0.7", "hidden"]),
        ("disk", ["disk", WEB]),
        ("spare", ["spare"]),
        ("r1", ["rack:r1"]),
        ("large", [f"v{n}" for n in range(100)]),
        *((text, [WEB]) for text in ("WEB", "Shop", WEB[:8], WEB[:13].upper())),
        ("hidd", ["hidden", "hidden-port"]),
        ("hidden", ["hidden"]),
        *((text, []) for text in ("hid", "idden", "larg")),
    ],
)
def test_search_leads_to_the_vm(world, text, ids):
    assert [reading.id for reading in search.search(world, text)] == ids


@pytest.mark.parametrize(
    ("name", "ids"),
    [(WEB, ["disk", "nic", "10.0.0.5"]), ("hidden", ["hidden-port", "10.0.0.7"]), ("old", ["old-port"])],
)
def test_a_vm_is_explained_with_what_it_has(world, name, ids):
    assert [reading.id for reading in explain.explain(world, Ref(kind="vm", id=name)).related] == ids


@pytest.mark.parametrize("size", [1, 7, 200])
def test_the_diffs_pages_hold_every_change_once(world, size):
    whole = diff.diff(world, "", 1000).differences
    assert len(whole) > 150 and len({each.kind for each in whole}) == 5
    assert [each for at in range(0, 200, size) for each in diff.diff(world, "", size, at).differences] == whole


def test_an_address_is_found_in_every_subnet_described_or_not():
    subnets = [f"s{number}" for number in range(3)]
    desk = Desk(rows(hosts=[host_row("a")], ips=[{"subnet": name, "ip": "10.0.0.9"} for name in subnets]))
    desk.join("a", rows(ips=[{"subnet": "*", "ip": "10.0.0.9", "host": "a", "witness": "true"}]))
    assert [reading.within for reading in search.search(desk.world, "10.0.0.9")] == ["*", *subnets]


def test_an_address_of_several_subnets_is_followed_by_its_own_vm_each_time():
    subnets = [{"subnet": name, "network": name, "cidr": "10.0.0.0/24"} for name in "st"]
    desk = Desk(rows(hosts=[host_row("a")], subnets=subnets))
    desk.join("a", *(vm(f"in-{name}", "a", ip="10.0.0.5", subnet=name) for name in "st"))
    desk.settle()
    assert [each.within or each.id for each in search.search(desk.world, "10.0.0.5")] == ["s", "in-s", "t", "in-t"]
