"""A request that comes late or again does not undo a newer one, and a refused one leaves nothing behind."""

import asyncio
from types import SimpleNamespace

import pytest

from rollcall.client import rebuild as procedure
from rollcall.model import blocks, requests
from rollcall.model.errors import Refused
from rollcall.model.signed import Generation, sign
from rollcall.replica.facts import entries
from rollcall.replica.ledger import decisions
from rollcall.replica.store.service import StoreService
from tests.api.scripted import status
from tests.ledger.desk import KEY, Desk, host_row, rows

ATTEST, READMIT, RETIRE = (act(hosts=["dark"]) for act in (requests.Attest, requests.Readmit, requests.Retire))


def answer(desk, id, entry):
    desk.commit(entry)
    while desk.has_work and id not in desk.world.state.operator.decided:
        desk.carry_on()
    decided, problem = desk.world.state.operator.decided[id]
    if problem:
        raise Refused(problem.message, code=problem.code)
    return decided


class Operator:
    """What `rollcall.client.rebuild` needs of a client, on a desk."""

    config = None

    def __init__(self, desk):
        self.desk, self.orders = desk, []

    def status(self, allow_stale=True):
        state = self.desk.world.state
        generations = {"generation": state.epoch.generation, "highest_generation": state.epoch.highest_generation}
        return status(index=state.index, store=state.store, backup=state.backup.id, **generations)

    def decide(self, what, why="", *, id="", after=0):
        id = id or f"at-{self.desk.world.state.index}"
        return answer(self.desk, id, entries.Decide("operator", requests.Decision(id=id, what=what, after=after)))

    def rebuild(self, order):
        self.orders.append(order)
        id = f"at-{self.desk.world.state.index}"
        return answer(self.desk, id, entries.Begin(id, "operator", order))

    def run(self, backup=(), roster=(), **terms):
        """`backup` is the names of its hosts."""
        terms = procedure.Terms(requests.Roster(hosts=list(roster)) if roster else None, **terms)
        name, parts = "+".join(backup), blocks.encode(rows(hosts=map(host_row, backup))) if backup else []
        procedure._order(self, self.status(), terms, name, len(parts), 0, list(backup))
        for number, part in enumerate(parts):
            self.desk.commit(entries.BackupPart(name, number, part))

    def racks(self):
        self.desk.settle()
        return {name: host.rack for name, host in self.desk.world.topology.hosts.items()}


@pytest.fixture
def operator(monkeypatch):
    monkeypatch.setattr(procedure, "operator_key", lambda config: KEY)
    return Operator(Desk(order=False))


@pytest.fixture
def rebuilt(operator):
    operator.run(["hv1", "dark", "darker"])
    operator.desk.join("hv1")
    operator.desk.settle()
    return operator


@pytest.mark.parametrize(
    ("late", "newer"),
    [
        (ATTEST, [ATTEST, READMIT]),
        (ATTEST, [READMIT]),
        (requests.Attest(racks=["r1"]), [ATTEST, READMIT]),
        (READMIT, [requests.Attest(racks=["r1"])]),
        (RETIRE, [requests.Roster(hosts=[host_row("dark")])]),
        (requests.Roster(hosts=[host_row("dark")]), [RETIRE]),
        (requests.Roster(hosts=[host_row("dark", "r2")]), [requests.Roster(hosts=[host_row("dark")])]),
        *((what, [what]) for what in (requests.Release(), requests.Seal(), requests.Abandon(vm="web"))),
    ],
)
def test_a_decision_is_void_once_its_subject_has_been_decided_again(rebuilt, late, newer):
    made = rebuilt.status().index
    for what in newer:
        rebuilt.desk.decide(what)
    rebuilt.desk.restart()
    with pytest.raises(Refused) as refusal:
        rebuilt.decide(late, after=made)
    assert refusal.value.code == "overtaken"


def test_decisions_on_other_hosts_do_not_disturb_each_other(rebuilt):
    made = rebuilt.status().index
    for host in ("dark", "darker"):
        rebuilt.decide(requests.Attest(hosts=[host]), after=made)
    assert list(rebuilt.desk.world.state.operator.attested) == ["dark", "darker"]


def test_a_decision_is_void_in_another_epoch(rebuilt):
    made = rebuilt.status()
    rebuilt.decide(requests.Epoch(generation=sign(Generation(made.generation + 1, made.store, 0), KEY)))
    with pytest.raises(Refused, match="on its way"):
        rebuilt.decide(requests.Seal(), after=made.index)


def test_a_decision_too_old_to_judge_is_void(rebuilt, monkeypatch):
    monkeypatch.setattr(decisions, "MAX_SUBJECTS", 10)
    made = rebuilt.status().index
    for what in (READMIT, *(requests.Abandon(vm=f"v{number}") for number in range(20))):
        rebuilt.desk.decide(what)
    with pytest.raises(Refused, match="on its way"):
        rebuilt.decide(ATTEST, after=made)


def test_a_late_copy_of_an_order_leaves_the_newer_backup(operator):
    operator.run(["wrong"], observe=True)
    operator.run(["right"], observe=True)
    with pytest.raises(Refused, match="on its way"):
        operator.rebuild(operator.orders[0])
    assert list(operator.racks()) == ["right"]


def test_a_roster_counts_again_after_another(operator):
    for rack in ("r1", "r2", "r1"):
        operator.run(roster=[host_row("dark", rack)], observe=True)
        assert operator.racks() == {"dark": rack}


def test_a_refused_order_leaves_no_roster(rebuilt):
    before = rebuilt.racks()
    with pytest.raises(Refused, match="too late"):
        rebuilt.run(roster=[host_row("far")], observe=True)
    assert (rebuilt.racks(), rebuilt.desk.world.state.operator.roster) == (before, False)


@pytest.mark.parametrize("size", [1, 1500])
def test_a_roster_does_not_keep_the_hosts_of_the_backup_that_is_dropped(operator, size):
    operator.run(["stranger"])
    operator.run(roster=[host_row(f"hv{number}") for number in range(size)], replace=True)
    assert len(racks := operator.racks()) == size and "stranger" not in racks


def test_a_backup_that_was_only_observed_is_not_taken_unasked(operator):
    operator.run(["stranger"], observe=True)
    with pytest.raises(Refused, match="only observed"):
        operator.run(roster=[host_row("hv1")])
    operator.run(roster=[host_row("hv1")], replace=True)
    assert list(operator.racks()) == ["hv1"]


def test_a_replica_that_lags_does_not_call_a_part_saved(operator):
    operator.run(["a"], observe=True)
    node = SimpleNamespace(world=operator.desk.world)
    operator.desk.restart()  # The replica keeps the old one.
    operator.run(["b"], observe=True)
    operator.rebuild(requests.Rebuild(generation=None, backup="a", parts=1))

    def catch_up(done, now):
        node.world = operator.desk.world
        done(True)

    async def ask():
        node.read = catch_up
        driver = SimpleNamespace(node=node, loop=asyncio.get_running_loop(), soon=lambda: None)
        return await StoreService(driver).part_wanted("a", 0)

    assert asyncio.run(ask())


@pytest.mark.parametrize("spelling", ["0x0AB1", "0a:b1", "AB1"])
def test_a_serial_is_revoked_however_it_is_spelt(rebuilt, spelling):
    rebuilt.desk.decide(requests.Revoke(serials=[spelling]))
    assert rebuilt.desk.world.state.epoch.revoked == {"ab1"}


@pytest.mark.parametrize("text", ["cert.pem", "-1", "0x", ":"])
def test_what_is_no_serial_is_not_called_revoked(rebuilt, text):
    assert "not a serial" in rebuilt.desk.decide(requests.Revoke(serials=["ab", text])).message
    assert not rebuilt.desk.world.state.epoch.revoked


@pytest.mark.parametrize("size", [1, 1500])
@pytest.mark.parametrize("last", [[], ["right"]])
def test_a_roster_that_is_only_observed_confirms_and_places_nothing(operator, size, last):
    for prefix in ("wrong", "seen"):
        names = {f"{prefix}{number}": "r1" for number in range(size)}
        operator.run(roster=map(host_row, names), observe=True)
        operator.desk.restart()
        assert operator.racks() == names
    operator.run(roster=[host_row(name) for name in last])
    state = operator.desk.world.state
    assert (state.operator.roster, list(state.map.roster_hosts)) == (bool(last), last)
    assert list(operator.racks()) == (last or list(names))
