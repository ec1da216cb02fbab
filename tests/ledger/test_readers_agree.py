"""`get`, `list`, `search` and the export give one answer at one log position."""

from random import Random

import pytest

from rollcall.model import requests
from rollcall.model.tables import COLUMNS, KEY_WIDTH
from rollcall.replica.queries import lists, readings, search
from tests.export.test_writing import exported, records
from tests.ledger.test_parts_in_flight import VOLUME, cloud
from tests.standby.test_readiness import a_cloud_with_troubles


def in_pages(world, **wanted):
    found = lists.Selection(world, requests.Filter(**wanted))
    return [each for offset in range(0, found.total, 3) for each in found.page(offset, 3).readings]


def agreed(desk):
    """The readings, by kind and id."""
    world, files, found = desk.world, exported(desk), {}
    scopes = {row["scope"]: row["state"] for row in records(files["scopes.csv"])}
    assert scopes == {name: desk.read("scope", name) for name in scopes}
    for kind, table in readings.TABLE.items():
        listed, rows = in_pages(world, kind=kind), records(files[f"{table}.csv"])
        cells = [*COLUMNS[table][: KEY_WIDTH[table]], "state", "reason", "source"]
        assert sorted([row[name] for name in cells] for row in rows) == sorted(
            [*filter(None, [each.within]), each.id, each.state, each.reason, each.source] for each in listed
        )
        for state in ("live", "absent", "reserved", "unknown"):
            assert len(in_pages(world, kind=kind, state=state)) == sum(each.state == state for each in listed)
        for each in listed:
            assert each == readings.read(world, requests.Ref(kind=kind, id=each.id, within=each.within))
            assert kind == "attachment" or each in search.search(world, each.id)
            if each.state == "unknown":
                assert "complete" not in (scopes["cloud"], scopes.get(f"subnet:{each.within}"))
            found[kind, each.id] = each
    for row in records(files["vms.csv"]):
        assert row.get("disputed", "").split() == found["vm", row["vm"]].disputed
    return found


@pytest.mark.parametrize("holder", ["provision", "reservation"])
def test_what_only_a_request_holds_is_reserved(holder):
    desk = cloud()
    desk.ask("new", ip="10.0.0.9", volume=VOLUME["volumes"][0][0], reserve=holder == "reservation")
    desk.run(2, obey=holder == "reservation")
    held = [each for (kind, _), each in agreed(desk).items() if kind in ("ip", "attachment")]
    assert [(each.state, each.source.partition(":")[0]) for each in held] == [("reserved", holder)] * 2
    assert [len(in_pages(desk.world, kind="ip", subnet=name)) for name in ("s", "another")] == [1, 0]
    desk.cut("hv1")
    desk.cut("hv2")
    assert agreed(desk)["ip", "10.0.0.9"].state == "unknown"


def test_a_reserved_vm_is_found_by_its_name():
    desk = cloud()
    desk.ask("new", reserve=True)
    desk.run(2)
    (held,) = desk.state.requests.reservations.values()
    assert [each.id for each in search.search(desk.world, held.request.name)] == [held.request.vm]


@pytest.mark.parametrize("seed", range(12))
def test_in_a_generated_cloud_with_troubles_and_requests(seed):
    desk = a_cloud_with_troubles(random := Random(seed))
    desk.rebuild()
    desk.decide(requests.Seal())
    desk.run(2)
    for number in range(4):
        desk.ask(f"new-{number}", subnet=f"r{random.randrange(3)}", vcpus=1, reserve=random.random() < 0.5)
        desk.run(1, obey=random.random() < 0.5)
        agreed(desk)
    desk.cut(random.choice(list(desk.connections)))
    agreed(desk)
