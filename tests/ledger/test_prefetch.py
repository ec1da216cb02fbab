"""Rows are indexed ahead of their entries, and moved while in use. Neither may show in an answer."""

import io
from random import Random

import pytest

from rollcall.model import blocks, requests
from rollcall.model.protocol import agent, gateway, log
from rollcall.model.signed import Generation, sign
from rollcall.model.tables import COLUMNS
from rollcall.replica.columns import intake
from rollcall.replica.control.follow import follow
from rollcall.replica.decide import history
from rollcall.replica.facts import entries
from rollcall.replica.facts.rows import compaction, origins, removals
from rollcall.replica.formats import snapshot
from rollcall.replica.ledger import prefetch
from rollcall.replica.rules.addresses import crossings
from rollcall.replica.rules.world import World
from tests.ledger.desk import KEY, Desk, rows, vm
from tests.ledger.test_model import everything, play
from tests.sim.truth import merged


def ahead(desk, *contents):
    """Has these indexed, and returns their entries, not yet applied."""
    first = desk.world.state.index + 1
    logged = [log.Entry(index, 1, "data", entries.encode(each, 0)) for index, each in enumerate(contents, first)]
    for entry in logged:
        prefetch.expect(desk.world, entry)
    while not prefetch.is_ready(desk.world):
        pass
    return logged


def batch(desk, host, added, later=1):
    source = desk.source(host)
    report = agent.Report(source.session, source.sequence + 1, source.digest, b"new", added=blocks.encode(added))
    return gateway.Batch(
        "g", desk.world.state.fleet.gateways["g"].sequence + later, [gateway.Said(source.connection, report)]
    )


def held(world):
    return {
        table: sorted((claim.row, claim.source.id, claim.role, str(claim.ending)) for claim in claims)
        for table in COLUMNS
        for claims in [world.claims.at(table, range(world.claims.length(table)))]
    }


def test_a_row_that_is_indexed_but_not_applied_is_in_no_answer_and_no_snapshot():
    desk = Desk({"hosts": []})
    desk.join("a", vm("v", "a", ip="10.0.0.1"))
    desk.join("b")
    desk.settle()
    before = everything(desk.world)
    many = merged(*(vm(f"v{number or ''}", "b", ip="10.0.0.1") for number in range(3000)))  # Each index is outgrown.
    (entry,) = ahead(desk, batch(desk, "b", many))
    assert desk.world.claims.columns.filled != desk.world.claims.columns.seen
    assert everything(desk.world) == before
    snapshot.write(desk.world, file := io.BytesIO())
    assert everything(snapshot.read(io.BytesIO(file.getvalue()))) == before
    follow(desk.world, entry)
    assert desk.read("vm", "v") == "unknown conflict"


def test_the_rows_of_a_void_entry_never_count():
    desk = Desk({"hosts": []})
    desk.join("a")
    desk.join("b")
    good = batch(desk, "a", vm("v", "a", ip="10.0.0.1"))
    early, after = batch(desk, "b", vm("v", "b", ip="10.0.0.1"), later=3), batch(desk, "b", vm("w", "b"), later=2)
    for entry in ahead(desk, early, good, good, after):
        follow(desk.world, entry)
    assert desk.read("vm", "v") == desk.read("vm", "w") == desk.read("ip", "10.0.0.1", "s") == "live"
    assert desk.world.claims.notes.forgotten == 6 and desk.world.claims.count("vms") == 2


@pytest.mark.parametrize("interruption", [bool, Desk.restart])
def test_the_backup_has_only_the_parts_that_counted_and_shows_none_until_whole(interruption):
    desk = Desk(order=False)
    signed = sign(Generation(100, desk.world.state.store, 0), KEY)
    desk.commit(entries.Begin("order", "", requests.Rebuild(generation=signed, backup="b", parts=2)))
    desk.decide(requests.Revoke(serials=["bad"]))
    one, two, forged = (blocks.encode(vm(name, "a"))[0] for name in ("one", "two", "forged"))
    void = entries.ByClient("bad", "id", entries.BackupPart("b", 1, forged))
    for entry in ahead(desk, void, entries.BackupPart("b", 0, one), entries.BackupPart("b", 0, two)):
        follow(desk.world, entry)
    interruption(desk)
    assert not desk.world.backup.find("vms", ("one",)) and desk.world.state.backup.missing == {1}
    follow(desk.world, *ahead(desk, entries.BackupPart("b", 1, two)))
    assert sorted(row[0] for row in desk.world.backup.columns.rows("vms", slice(None))) == ["one", "two"]


@pytest.mark.parametrize("seed", range(25))
def test_a_replica_that_works_ahead_in_bulk_and_in_slices_agrees(seed, monkeypatch):
    random = Random(seed)
    desk, _ = play(random, ["", "", "deleted", "migrated"])
    monkeypatch.setattr(removals, "BULK_BYTES", 0)
    monkeypatch.setattr(intake, "THREADED_BYTES", 0)
    monkeypatch.setattr(compaction, "_SLICE", 3)
    monkeypatch.setattr(origins, "RENUMBER_AT", random.choice([0, 1000]))
    replica, compacting = World(), None
    for at, entry in enumerate(desk.log):
        if not replica.expected and compacting and random.random() < 0.3:
            replica.claims.adopt(compacting)
            compacting = None
        for later in desk.log[at : at + random.choice([0, 0, 5])]:
            prefetch.expect(replica, later)
        prefetch.pump(replica)
        follow(replica, entry)
        replica.judge(random.randrange(4))
        compacting = compacting or compaction.Compaction(replica.claims)
        for _ in range(random.randrange(8)):
            compacting.step()
    assert held(replica) == held(desk.world) and everything(replica) == everything(desk.world)
    assert replica.state == desk.world.state
    for source in replica.state.fleet.sources.values():
        assert replica.claims.rows_of(source) == desk.world.claims.rows_of(source)


def test_rows_that_ended_in_one_entry_are_forgotten_a_slice_at_a_time(monkeypatch):
    monkeypatch.setattr(history, "_SLICE", 10)
    desk, many = Desk(), rows(links=[{"host": "sw", "peer": "sw", "n": str(number)} for number in range(95)])
    desk.join("sw", many)
    desk.report("sw", removed=many)
    desk.settle()
    desk.forget(desk.world.state.index)
    left = []
    while desk.has_work:
        left.append(len(desk.world.claims.notes.endings["links"]))
        (desk.restart, desk.world.claims.compact)[len(left) % 2]()
        desk.carry_on()
    assert left[:9] == list(range(85, 0, -10)) and not desk.world.claims.notes.endings["links"]


@pytest.mark.parametrize(
    ("attributes", "role"),
    [
        ("witness\x1ftrue", "witness"),
        ("a\x1fb\x1ewitness\x1ftrue\x1ez\x1fy", "witness"),
        ("witness\x1ftrue2", "claim"),
        ("eyewitness\x1ftrue", "claim"),
        ("note\x1fwitness\x1ftrue", "claim"),
        ("witness\x1ftrue\x1ewitness\x1ffalse", "claim"),
    ],
)
def test_only_the_attribute_itself_makes_a_witness(attributes, role):
    desk = Desk()
    desk.join("sw", {"ips": [("s", "10.0.0.1", "", "sw", "false", attributes)]})
    assert [claim.role for claim in desk.world.claims.find("ips", ("s", "10.0.0.1"))] == [role]


def test_one_stray_port_in_a_crowd_of_clones_shows_its_network():
    desk = Desk()
    for number in range(12):
        port = {"port": "p", "host": f"hv{number}", "network": "odd" if number == 1 else "usual"}
        desk.join(f"hv{number}", rows(ports=[port]))
    desk.report("hv0", rows(ips=[{"subnet": "s", "ip": "10.0.0.1", "port": "p", "host": "hv0"}]))
    found, portless = crossings.places(desk.world.claims, desk.world.claims.addresses_in(["s"]))
    assert found.keys() == {("s", ("odd", 4)), ("s", ("usual", 4))} and not portless
