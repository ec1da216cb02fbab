"""An action's outcome is what the actuator said or the scan proves, and a create's outlives the agent."""

import pytest
from msgspec.structs import replace

from rollcall.agent.core import memory
from rollcall.agent.core.effects import Act, Look, Save, Send
from rollcall.agent.core.pending import for_report
from rollcall.model.actions import subject
from rollcall.model.machine import AGAIN, NO_TRACE, UNCERTAIN, UNSTARTED, ActionFailed, Queued
from rollcall.model.pending import of_create
from rollcall.model.protocol.agent import Declined, Order, Ping, Position, Report
from rollcall.model.request_ids import MADE_WITH
from rollcall.model.signed import Approval, sign
from rollcall.model.tables import make_row, row_fields
from tests.agent.fakes import OPERATOR, TODAY, Machine, Store, flat, guest, row, vm
from tests.agent.world import World

NEW = guest("new", "10.0.0.9")
MAKE = Order("make", "create", "new", NEW)
DISK = {"attachments": [row("attachments", volume="data", vm="db", host="hv")]}
MARKED = {"attachments": [row("attachments", volume="data", vm="db", host="hv", status="error")]}
DB = {"vms": [vm("db")]}
BROKE = TimeoutError("it broke")  # The rig's kind of error that says nothing of what was changed.


class Scripted(Machine):
    def __init__(self, steps, error=None, *contents):
        super().__init__("hv", *contents)
        self.steps, self.error = steps, error

    def act(self, action, rows):
        self.acts.append((action, rows))
        for step in self.steps:
            self.change(*step)
        if self.error:
            raise self.error


def started(machine=None, **more):
    world = World()
    agent = world.add_agent(machine=machine, **more)
    world.run()
    return world, agent


def fate(outcome):
    if outcome.reason.startswith(NO_TRACE):
        return "no trace"
    return "done" if outcome.done else "uncertain" if outcome.reason.startswith(UNCERTAIN) else "failed"


def baseline_after_restart(world, agent):
    agent.holding = ()
    agent.restart()
    world.run(3)
    return [report for report in agent.sent(Report) if report.sequence == 1][-1]


@pytest.mark.parametrize(
    ("action", "target", "steps", "error", "expected"),
    [
        ("detach", DISK, [(DISK, MARKED)], BROKE, "uncertain"),
        ("detach", DISK, [(DISK, {}, "detached")], BROKE, "done"),
        ("detach", DISK, [], BROKE, "failed"),
        ("detach", DISK, [], None, "uncertain"),
        ("detach", DISK, [(DB | DISK, {}, "migrated")], BROKE, "uncertain"),
        ("delete", DB, [(DB | DISK, {}, "migrated")], BROKE, "uncertain"),
        ("delete", DB, [(DB | DISK, {}, "deleted")], BROKE, "done"),
        ("stop", DB, [(DB, {"vms": [vm("db", power="paused")]})], BROKE, "uncertain"),
        ("stop", DB, [(DB, {"vms": [vm("db", power="stopped")]})], BROKE, "done"),
    ],
)
def test_a_step_is_done_only_if_its_whole_result_shows(action, target, steps, error, expected):
    world, agent = started(Scripted(steps, error, DB, DISK))
    rows = subject(action, target, agent.core.inventory.rows.find)
    terms = {"host": "hv", "boot": agent.core.boot, "action": action, "resource": "db", "rows": rows}
    approval = sign(Approval(plan="p", step=0, generation=100, expires_at=TODAY + 60, **terms), OPERATOR)
    world.store.order(Order("p.0", action, "db", rows, approval))
    world.run()
    assert agent.machine.acts and fate(world.store.outcomes()["p.0"]) == expected


@pytest.mark.parametrize(
    ("steps", "error", "expected"),
    [
        ([({}, {"vms": NEW["vms"], "ports": NEW["ports"]})], BROKE, "uncertain"),
        ([({}, NEW), (NEW, {}, "migrated")], BROKE, "uncertain"),
        ([({}, NEW), (NEW, {}, "migrated")], None, "done"),
        ([({}, {"ports": NEW["ports"]}), ({"ports": NEW["ports"]}, {}, "deleted")], BROKE, "no trace"),
        ([], ActionFailed("no"), "failed"),
        ([], None, "uncertain"),
    ],
)
def test_a_create_fails_only_if_it_can_have_made_no_vm(steps, error, expected):
    world, _ = started(Scripted(steps, error))
    world.store.order(MAKE)
    world.run()
    assert fate(world.store.outcomes()["make"]) == expected


def test_the_next_session_tells_of_an_uncertain_start_that_the_store_never_heard():
    world, agent = started(Scripted([], None, stopped := {"vms": [vm("db", power="stopped")]}))
    terms = {"host": "hv", "boot": agent.core.boot, "action": "start", "resource": "db", "rows": stopped}
    approval = sign(Approval(plan="p", step=0, generation=100, expires_at=TODAY + 60, **terms), OPERATOR)
    agent.holding = (Act,)
    world.store.order(Order("p.0", "start", "db", stopped, approval))
    world.run()
    agent.holding = (Send,)
    agent.finish(agent.held.pop())
    world.run()
    agent.holding = ()
    agent.held.clear()
    world.store.grant()
    world.run(3)
    baseline = [report for report in agent.sent(Report) if report.sequence == 1][-1]
    assert [(each.command, fate(each)) for each in baseline.outcomes] == [("p.0", "uncertain")]


def test_a_restarted_agent_says_that_it_had_begun_a_create():
    world, agent = started()
    session, agent.holding = world.store.of().session, (Act,)
    world.store.order(MAKE)
    world.run()
    assert agent.held
    baseline = baseline_after_restart(world, agent)
    assert [(each.command, fate(each)) for each in baseline.outcomes] == [("make", "uncertain")]
    assert baseline.creates_from <= session and not agent.core.fence.creates


@pytest.mark.parametrize(("error", "told"), [(None, ["done"]), (ActionFailed("no"), ["failed"])])
def test_a_restarted_agent_knows_an_outcome_that_the_store_never_heard(error, told):
    world, agent = started(Scripted([] if error else [({}, NEW)], error))
    agent.holding = (Act,)
    world.store.order(MAKE)
    world.run()
    agent.holding = (Send,)
    agent.finish(agent.held.pop())
    world.run()
    assert agent.machine.acts and not world.store.outcomes()
    agent.machine.rows -= flat(NEW)  # It leaves, and nothing records that.
    agent.machine.history.clear()
    assert [fate(each) for each in baseline_after_restart(world, agent).outcomes] == told


def test_the_stores_leave_to_create_does_not_outlast_the_lease():
    world, agent = started()
    agent.holding = (Send,)
    world.store.order(MAKE)
    world.run()
    agent.holding = (Look,)
    agent.finish(agent.held.popleft())
    world.run()
    session = agent.core.lines[0].session
    assert session.has_saved(2) and agent.held
    session.lease_until = world.time - 5  # As after a pause.
    agent.hear(Ping(session.number, world.time, 6.0, 1, Position()))
    agent.release()
    assert [report.intent for report in agent.sent(Report)].count("make") == 2 and len(agent.machine.acts) == 1


@pytest.mark.parametrize(("mark", "again"), [("true", True), ("true", False), ("", True)])
def test_a_create_starts_only_the_vm_that_it_left_unstarted(mark, again):
    defined = make_row("vms", row_fields("vms", NEW["vms"][0]) | {"power": "stopped", UNSTARTED: mark})
    world, agent = started(Scripted([], None, NEW | {"vms": [defined]}))
    world.store.order(replace(MAKE, again=again))
    world.run()
    asked = [row_fields("vms", given["vms"][0])[AGAIN] for _, given in agent.machine.acts]
    assert (asked, agent.verdict("make")) == ((["start"], "") if mark and again else ([], "vm-exists"))


@pytest.mark.parametrize("is_there", [False, True])
def test_a_machine_need_not_keep_what_a_vm_was_made_with(is_there):
    world, agent = started(Scripted([], None, NEW) if is_there else Scripted([({}, NEW)], BROKE))
    marked = make_row("vms", row_fields("vms", NEW["vms"][0]) | {MADE_WITH: "port 10.0.0.9"})
    world.store.order(replace(MAKE, rows=NEW | {"vms": [marked]}))
    world.run()
    assert agent.verdict("make") == ""


def test_of_several_creates_that_wait_a_crash_leaves_only_the_first_in_doubt():
    world, agent = started()
    agent.holding = (Look,)
    world.store.change(orders=[MAKE, Order("next", "create", "x", guest("x", "10.0.0.7"))])
    world.run()
    assert [each.command for each in baseline_after_restart(world, agent).outcomes] == ["make"]


@pytest.mark.parametrize("older_version", [False, True])
def test_an_agent_with_no_record_of_creates_says_so(older_version):
    world, agent = started()
    session = world.store.of().session
    agent.disk = replace(agent.disk, creates_from=0) if older_version else None
    assert baseline_after_restart(world, agent).creates_from > session


def test_creates_whose_outcomes_are_unsaved_never_outgrow_the_page():
    world, agent = started()
    agent.holding = (Look,)  # No baseline, so each process adds a create to the page and none is told.
    ids = [f"{n:0{memory.MAX_ID_BYTES - 2}}" for n in range(memory.MAX_CREATES + 5)]
    orders = [Order(id, "create", id, guest(id, f"10.0.0.{n + 1}")) for n, id in enumerate(ids)]
    for order in orders:
        agent.restart()
        world.run(3)
        world.store.order(order)
        world.run()
    assert [id for id, _ in agent.disk.creates] == ids[: memory.MAX_CREATES] and not agent.machine.acts
    assert memory.decode(memory.encode(2, agent.disk)).memory == agent.disk
    agent.release()
    world.run()
    assert len(agent.machine.acts) == 1  # The one that waited for room.
    world.store.change(orders=[*orders[:-1], replace(MAKE, id="x" * memory.MAX_ID_BYTES)])
    world.run()
    assert max(len(save.memory.creates) for save in agent.did(Save)) <= memory.MAX_CREATES
    assert len(agent.machine.acts) == len(ids) and agent.verdict("x" * memory.MAX_ID_BYTES) == "bad-order"


@pytest.mark.parametrize("again", [False, True])
def test_the_machine_expects_only_a_first_create_and_before_leave_is_asked(again):
    world, agent = started()
    agent.holding = (Save,)
    world.store.order(replace(MAKE, again=again))
    world.run()
    assert not any(report.intent for report in agent.sent(Report))
    agent.release()
    world.run()
    assert agent.machine.acts and [save.creating for save in agent.did(Save) if save.creating] == ["new"] * (not again)
    assert agent.did(Save)[-1].creating == ""


def test_an_older_generation_of_the_very_store_that_it_remembers_is_a_rollback():
    _, agent = started(memory=memory.Memory(101, "ours", Position(5000, b"later")))
    assert agent.sent(Declined)[0].code == "continuity"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/restored-store-went-on.md")
def test_an_agent_with_no_memory_creates_nothing_for_a_store_that_was_replaced_today():
    world, agent = started()
    world.add_gateway("new", Store(101, "successor"))
    world.add_agent(host="other", addresses=("new",))
    world.run(3)
    world.store.order(MAKE)
    world.run()
    assert not agent.machine.acts


class Queueing(Scripted):
    """It takes each order into its queue, and says so."""

    def scan(self):
        return replace(super().scan(), queued=[Queued(*each) for each in self.acts])


def test_a_create_that_broke_off_is_not_traceless_while_the_machine_has_it_queued():
    world, agent = started(Queueing([], BROKE))
    world.store.order(MAKE)
    world.run()
    (outcome,) = (each for report in agent.sent(Report) for each in report.outcomes)
    assert fate(outcome) == "uncertain" and len(agent.core.pending.uncertain) == len(of_create(NEW))


def test_an_agent_with_no_record_tells_its_first_store_what_the_machine_has_queued():
    (machine := Queueing([])).acts.append(("create", NEW))
    baseline = started(machine)[1].sent(Report)[0]
    assert baseline.queue_listed_by and baseline.pending == for_report(of_create(NEW))
