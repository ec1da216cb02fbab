"""What waits in the lobby counts for nothing, and once admitted means what it would have meant at once."""

from random import Random

import pytest

from rollcall.core.ledger import entries, jobs, lobby, verdicts
from rollcall.core.ledger.apply import apply
from rollcall.core.ledger.world import World
from rollcall.core.queries.scopes import Scopes
from rollcall.core.store import admission
from rollcall.core.store.node import Node
from rollcall.core.store.planner import is_settled
from rollcall.model import blocks, requests
from rollcall.model.signed import Generation, sign
from rollcall.protocol import gateway, log
from rollcall.store.loader import Loader
from tests.ledger.desk import KEY, Desk, host_row, merged, rows, vm
from tests.ledger.test_model import everything, play

BACKUP = merged(rows(hosts=[host_row("a"), host_row("b")]), vm("web", "a"), vm("gone", "b"))


def paced():
    desk = Desk(BACKUP)
    desk.commit(entries.Pace())
    return desk


def test_an_agent_that_waits_has_not_reported_but_its_answer_counts_later():
    desk = paced()
    desk.join("a")
    desk.join("b", vm("web", "b"))
    desk.roll_call()
    desk.commit(entries.Admit(1))
    assert [desk.read("vm", name) for name in ("web", "gone")] == ["unknown unconfirmed"] * 2
    assert not is_settled(desk.world)
    desk.restart()
    desk.commit(entries.Admit(2))
    assert is_settled(desk.world)
    desk.commit(entries.Warm(100))
    assert [desk.read("vm", name) for name in ("web", "gone")] == ["live", "absent"]


def test_an_agent_counts_only_once_its_later_reports_are_in_too():
    desk = paced()
    desk.join("a", vm("web", "a"))
    desk.report("a", removed=vm("web", "a"), why="deleted")
    desk.commit(entries.Admit(1))
    assert desk.read("vm", "web") == "unknown unreachable"
    desk.commit(entries.Admit(2))
    assert desk.source("a").reachable and desk.read("vm", "web") == "unknown unconfirmed"


def moved_host_still_waits():
    """The backup has x in r1, and no cable shows that it is in r2 now. Its report, which says so, is saved."""
    subnet = {"subnet": "s", "network": "n", "cidr": "10.0.0.0/24", "racks": "r2"}
    desk = Desk(rows(hosts=[host_row("a"), host_row("x"), host_row("b", "r2")], subnets=[subnet]))
    desk.commit(entries.Pace())
    desk.join("a")
    desk.join("b", rack="r2")
    desk.join("x", vm("web", "x", ip="10.0.0.5"), rack="r2")
    desk.roll_call()
    desk.commit(entries.Admit(2))
    desk.world.catch_up()
    return desk


def test_no_rack_is_covered_while_a_waiting_report_could_put_its_host_there():
    desk = moved_host_still_waits()
    assert desk.read("ip", "10.0.0.5", "s") == "unknown unconfirmed"
    assert "complete" not in {Scopes(desk.world).get(scope).state for scope in ("rack:r2", "subnet:s")}


def test_an_address_that_a_waiting_report_names_is_not_given_out(monkeypatch):
    desk = moved_host_still_waits()
    with monkeypatch.context() as patch:
        patch.setattr(admission.Admission, "plan", lambda *_: [])
        request = desk.ask("new", ip="10.0.0.5")
        desk.run(2)
        assert not jobs.outcome(desk.world.state, request)
    desk.run(1)
    assert jobs.outcome(desk.world.state, request).problem.code == "ip-taken"


def test_a_report_that_is_admitted_late_does_not_pass_for_the_newest():
    desk = Desk(BACKUP)
    desk.join("b")
    desk.commit(entries.Pace())
    desk.join("a", vm("web", "a"))
    desk.cut("a")
    desk.report("b", vm("web", "b"))
    assert desk.read("vm", "web") == "live"
    desk.cut("b")
    desk.commit(entries.Admit(1))
    desk.world.catch_up()
    assert verdicts.judge(desk.world, "vms", ("web",)).row[1] == "b"


def test_nor_does_its_word_on_a_subnet_that_no_agent_sees_any_more():
    old, new = (rows(subnets=[{"subnet": "s", "cidr": "10.0.0.0/24", "racks": racks}]) for racks in ("r1", "r1 r2"))
    desk = Desk(BACKUP)
    desk.join("b")
    desk.commit(entries.Pace())
    desk.join("a", old)
    desk.report("a", removed=old)
    desk.report("b", new)
    desk.report("b", removed=new)
    desk.commit(entries.Admit(2))
    desk.world.catch_up()
    assert desk.world.topology.subnet("s").racks == ("r1", "r2")


def test_a_host_that_never_rests_does_not_fill_the_lobby():
    desk = paced()
    desk.join("a")
    for number in range(3 * lobby.MOST_TICKETS):
        desk.report("a", vm(f"v{number}", "a"))
        assert len(desk.world.state.lobby) <= lobby.MOST_TICKETS
    assert {desk.read("vm", f"v{number}") for number in range(3 * lobby.MOST_TICKETS)} == {"live"}


def test_a_decision_sees_what_waited():
    desk = paced()
    desk.join("a", vm("new", "a"))
    desk.cut("a")
    desk.decide(requests.Retire(hosts=["a"]))
    desk.commit(entries.Admit(1))
    assert [claim.ending.why for claim in desk.world.claims.find("vms", ("new",))] == ["retired"]


def test_an_order_that_comes_again_in_the_storm_leaves_the_lobby_to_its_pace():
    desk = paced()
    desk.join("a", vm("web", "a"))
    state = desk.world.state
    order = requests.Rebuild(generation=state.signed, backup=state.backup, parts=state.backup_parts)
    desk.commit(entries.Begin("through another replica", "operator", order))
    assert state.decided["through another replica"][0] and len(state.lobby) == 1
    desk.commit(entries.Admit(1))
    assert desk.read("vm", "web") == "live"


def test_the_leader_calls_the_roll_before_it_has_admitted_all(monkeypatch):
    monkeypatch.setattr(admission, "LOT_BYTES", 1)
    desk = paced()
    for number in range(20):
        desk.join(f"hv{number}")
    desk.run(0.3)
    assert desk.world.state.round and 10 < len(desk.world.state.lobby) < 20
    called = desk.world.state.round
    desk.run(1)
    assert is_settled(desk.world) and desk.world.state.round == called


@pytest.mark.parametrize("seed", range(40))
def test_waiting_changes_no_answer_in_the_end(seed, monkeypatch):
    """The same log twice. In one, a filler stands for each `Pace` and `Admit`, so that the indexes are the same."""
    random, send = Random(seed), Desk.send

    def interleaved(desk, *items):
        desk.commit(entries.Pace())
        send(desk, *items)
        if random.random() < 0.2:
            desk.commit(entries.Admit(random.randrange(desk.world.state.last_ticket + 1)))
        if random.random() < 0.2 and all(desk.source(name).baseline for name in desk.connections):
            desk.commit(entries.CallRound(None))
            send(desk, gateway.Answered(desk.world.state.index, list(desk.connections.values())))

    monkeypatch.setattr(Desk, "send", interleaved)
    desk, _ = play(Random(seed), ["", "deleted", "migrated"])
    desk.commit(entries.Admit(desk.world.state.last_ticket))
    direct = World()
    for entry in desk.log:
        paces = entry.kind == "data" and isinstance(entries.decode(entry.data)[1], entries.Pace)
        apply(direct, log.Entry(entry.index, 1, "member", b"") if paces else entry)
    assert desk.world.state.last_ticket > 3 and not direct.state.last_ticket
    (*waited, unbound), (*at_once, unbound_at_once) = everything(desk.world), everything(direct)
    assert waited == at_once and set(unbound.get("bound", ())) == set(unbound_at_once.get("bound", ()))
    for name in ("map", "vanished", "removed_index"):
        assert getattr(desk.world.state, name) == getattr(direct.state, name)


def test_an_agent_gets_its_rows_back_once_they_are_admitted():
    desk, node = paced(), Node(0, 3, Random(1))
    desk.join("a", vm("web", "a"))
    node.world = desk.world
    node.on_gateway(1, gateway.Attach("g", 0), 0)
    node.on_gateway(1, gateway.Fetch(desk.connections["a"], desk.source("a").session), 0)
    node.advance(0, 0)
    assert not [message for _, message in node.to_gateways if isinstance(message, gateway.Fetched)]
    desk.commit(entries.Admit(1))
    node.advance(0, 0)
    (fetched,) = [message for _, message in node.to_gateways if isinstance(message, gateway.Fetched)]
    assert blocks.decode(fetched.held.blocks)["vms"] == vm("web", "a")["vms"]


def test_reports_are_paced_only_for_a_reader_a_provision_or_a_large_fleet(monkeypatch):
    desk = Desk(BACKUP)
    desk.connect("a")
    state, reader = desk.world.state, admission.Pacing()
    reader.read_at = 0
    assert not admission.Pacing().is_due(state, 1) and not reader.is_due(state, admission.READER_S + 1)
    assert reader.is_due(state, 1)
    with monkeypatch.context() as patch:
        patch.setattr(admission, "MOST_UNPACED_AGENTS", 0)
        assert admission.Pacing().is_due(state, 1)
    desk.ask("new")
    assert admission.Pacing().is_due(state, 1)
    desk.report("a", rows(hosts=[host_row("a")]))
    assert not admission.Pacing().is_due(state, 1)  # Nothing is left to pace, and an older replica may be listening.


@pytest.mark.parametrize("interruption", [bool, Desk.restart, lambda desk: desk.decide(requests.RollCall())])
@pytest.mark.parametrize("loaded", range(4))
def test_the_backup_is_whole_however_much_was_loaded_ahead(loaded, interruption):
    parts = [blocks.encode(tables)[0] for tables in (rows(hosts=[host_row("a")]), vm("one", "a"), vm("two", "b"))]
    desk, loader = Desk(order=False), Loader()
    signed = sign(Generation(100, desk.world.state.store, 0), KEY)
    desk.commit(entries.Begin("order", "", requests.Rebuild(generation=signed, backup="b", parts=3)))
    for number, part in enumerate(parts):
        for _ in range(2):
            desk.commit(entries.WaitingPart("b", number, part))
        if number < loaded:
            loader.top_up(desk.world)
        if number == 1:
            interruption(desk)
    state, backup = desk.world.state, desk.world.backup
    assert not state.counting and not state.unsaved_parts and not backup.find("vms", ("two",))
    for _ in range(2):
        desk.commit(entries.AdmitBackup())
    assert state.counting and set(desk.world.topology.hosts) == {"a", "b"}
    assert [row[0] for row in backup.columns.rows("vms", slice(None))] == ["one", "two"]
    assert backup.find("ports", ("two-port",))
