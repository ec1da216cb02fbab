"""Machines too large to read, or to compare, in full at every scan."""

import json
from random import Random

import pytest

from rollcall.agent.core.inventory import Inventory
from rollcall.agent.machines import deltas
from rollcall.agent.machines.storage import ceph
from rollcall.model.machine import ActionFailed, Blind
from tests.machines.pools import FakePool
from tests.machines.samples import causes, find, one, rows


def test_a_ceph_grant_that_no_client_takes_up_lapses(machine, tmp_path, monkeypatch):
    pool = FakePool(machine, tmp_path)
    pool.has(a=[])
    grant = rows("h1", exports=[{"volume": "a", "client": "hv1"}])
    pool.agent.scan()
    pool.agent.act("export", grant)
    assert pool.agent.scan().whole["exports"] == grant["exports"]
    pool.agent.act("unexport", grant)
    assert not pool.exports()
    monkeypatch.setattr(ceph, "GRANT_S", 0)
    pool.agent.act("export", grant)
    assert not pool.exports()


def test_a_pools_images_take_turns_but_new_and_removed_ones_show_at_once(machine, tmp_path, monkeypatch):
    monkeypatch.setattr(ceph, "REVISITS", 2)
    pool = FakePool(machine, tmp_path)
    pool.has(a=[], b=[], c=[], d=[], e=[])
    pool.agent.scan()
    assert pool.opened() == list("abcde")
    pool.has(**{image: ["198.51.100.7"] for image in "bcdef"})
    assert [each["volume"] for each in find(pool.agent.scan().whole, "volumes")] == list("bcdef")
    assert len(first := pool.opened()) == 3
    assert "f" in first
    assert pool.exports() == {(image, "198.51.100.7") for image in "bcdef"}


def test_after_an_operators_roll_call_every_image_is_opened_again(machine, tmp_path, monkeypatch):
    for name, value in {"REVISITS": 0, "_IMAGES_PER_PART": 2, "_MAX_PARTS": 1, "_REREADING_SHARE": 0}.items():
        monkeypatch.setattr(ceph, name, value)
    pool = FakePool(machine, tmp_path, timeout_s=600)
    pool.has(**{image: ["198.51.100.7"] for image in "abcde"})
    pool.agent.scan()
    pool.has(a=[], b=[], c=[], d=[], e=[])
    pool.agent.reread()
    for left in (3, 1):
        whole = pool.agent.scan().whole
        assert one(whole, "hosts")["rereading"] == str(left) and len(whole["exports"]) == left and pool.agent.stale()
    whole = pool.agent.scan().whole
    assert "rereading" not in one(whole, "hosts") and not whole.get("exports")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/large-pool-is-read-slowly.md")
def test_an_export_that_has_ended_is_gone_at_the_next_scan(machine, tmp_path, monkeypatch):
    monkeypatch.setattr(ceph, "REVISITS", 2)
    pool = FakePool(machine, tmp_path)
    pool.has(**{image: ["198.51.100.7"] for image in "abcde"})
    pool.agent.scan()
    pool.has(a=[], b=[], c=[], d=[], e=[])
    assert not pool.exports()


@pytest.mark.parametrize("client", ["hv1", "198.51.100.7"], ids=["another host", "the same host"])
def test_a_volume_is_not_granted_on_an_old_reading_of_its_watchers(machine, tmp_path, client):
    pool = FakePool(machine, tmp_path)
    pool.has(a=[])
    pool.agent.scan()
    pool.has(a=["198.51.100.7"])
    with pytest.raises(ActionFailed, match=r"198\.51\.100\.7 has opened volume a"):
        pool.agent.act("export", rows("h1", exports=[{"volume": "a", "client": client}]))
    assert pool.exports() == {("a", "198.51.100.7")}


def test_a_pool_that_takes_several_scans_says_how_far_it_is(machine, tmp_path, monkeypatch):
    monkeypatch.setattr(ceph, "_IMAGES_PER_PART", 2)
    monkeypatch.setattr(ceph, "_MAX_PARTS", 1)
    monkeypatch.setattr(ceph, "_SHARE_OF_TIME", 0)
    pool = FakePool(machine, tmp_path)
    pool.has(a=[], b=[], c=[], d=[], e=[])
    for done in (2, 4):
        with pytest.raises(Blind, match=f"at {done} of 5"):
            pool.agent.scan()
    assert len(find(pool.agent.scan().whole, "volumes")) == 5


def test_a_storage_node_witnesses_its_clients_and_says_whose_their_addresses_are(machine, tmp_path):
    pool = FakePool(machine, tmp_path, clients={"198.51.100.7": "hv7", "198.51.100.9": "hv9"})
    pool.has(a=["198.51.100.7", "198.51.100.8"])
    whole = pool.agent.scan().whole
    assert [link["peer"] for link in find(whole, "links", via="client")] == ["198.51.100.8", "hv7"]
    assert one(whole, "hosts")["known_as"] == "198.51.100.7=hv7 198.51.100.9=hv9"


def test_differences_lead_to_the_same_rows_as_whole_scans(machine, tmp_path, monkeypatch):
    monkeypatch.setattr(deltas, "LARGE_ROWS", 8)
    random, output, inventory = Random(13), tmp_path / "output", Inventory()
    source = {"type": "exec", "command": ["cat", str(output)], "timeout_s": 60}
    agent, forms, failed = machine(source), set(), False

    def some(most):
        return {"vms": [{"vm": f"v{random.randrange(20)}", "vcpus": random.randrange(2)} for _ in range(most)]}

    for turn in range(80):
        if turn % 13 == 12:
            output.write_text("{")
            with pytest.raises(Blind):
                agent.scan()
            failed = True
            continue
        if turn % 3 or failed or not turn:
            events = [{"remove": some(2), "add": some(2)}] * random.randrange(2)
            output.write_text(json.dumps(some(random.randrange(5, 20)) | {"changes": events}))
        scan = agent.scan()
        assert scan.whole or not failed
        failed = False
        forms.add(scan.whole is None)
        inventory.apply(scan, 0)
        assert set(inventory.rows.tables["vms"]) == set(machine(source).scan().whole["vms"])
    assert forms == {True, False}


def test_a_departure_outlasts_the_failure_of_another_source(machine, tmp_path):
    first, second = tmp_path / "first", tmp_path / "second"
    agent = machine(*({"type": "exec", "command": ["cat", str(path)], "timeout_s": 60} for path in (first, second)))
    left = {"remove": {"vms": [{"vm": "a"}]}, "why": "migrated", "migration": "m1", "destination": "hv9"}
    first.write_text(json.dumps({"changes": [left], "lost_events": True}))
    with pytest.raises(Blind):
        agent.scan()
    for path in (first, second):
        path.write_text("{}")
    scan = agent.scan()
    assert (causes(scan, "vms"), scan.lost_events) == ({"a": "migrated"}, True)
    assert [(change.migration, change.destination) for change in scan.changes] == [("m1", "hv9")]
    scan = agent.scan()
    assert not (scan.changes or scan.lost_events)
