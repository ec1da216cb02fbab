"""Epoch, continuity and approval, each against the real state machines."""

import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec.structs import replace

from rollcall.agent.core import orders
from rollcall.agent.core.effects import Act, Look, Save
from rollcall.agent.core.memory import Memory
from rollcall.gateway.core.core import TICK_S
from rollcall.model.protocol.agent import Blinded, Command, Declined, Hello, Order, Ping, Position, Report, Welcome
from rollcall.model.signed import Approval, Generation, sign
from tests.agent.fakes import DAY, OPERATOR, TODAY, Store, flat, guest, vm
from tests.agent.world import World

OLD_MEMORY = Memory(9, "old", Position(5000, b"lost"), 4)
STRANGER = Ed25519PrivateKey.from_private_bytes(bytes(32))
CREATE = Order("make", "create", "new", guest("new", "10.0.0.9"))


def started(memory=None, store=None):
    world = World(store)
    agent = world.add_agent(guest("web"), memory=memory)
    world.run()
    return world, agent


def command(world, order=CREATE, **changes):
    store = world.store
    proper = Command(store.of().session, 100, store.term, Position(store.index, store.nonce(store.index)), order)
    return replace(proper, **changes)


def approved(agent, key=OPERATOR, order_id="del", **changes):
    approval = Approval("plan", 1, "hv", agent.core.boot, "delete", "web", guest("web"), 100, TODAY + 600)
    return Order(order_id, "delete", "web", guest("web"), sign(replace(approval, **changes), key))


def ask(world, agent, order):
    world.store.order(order)
    world.run()
    return agent.verdict(order.id)


def test_epoch_the_generation_is_on_disk_before_the_baseline_scan():
    world = World()
    agent = world.add_agent(memory=OLD_MEMORY)
    agent.holding = (Save,)
    world.run(2)
    assert len(agent.did(Look)) == 1 and not agent.sent(Report)
    agent.release()
    assert agent.disk.generation == 100 and len(agent.did(Look)) == 2
    assert [report.obeys for report in world.store.logged(Report)] == [True]


def test_epoch_a_generation_that_cannot_be_saved_gives_no_report():
    world = World()
    agent = world.add_agent(memory=OLD_MEMORY)
    agent.disk_error = "disk full"
    world.run(5)
    assert not agent.sent(Report) and len(agent.sent(Hello)) == 1
    assert "disk full" in world.store.logged(Blinded)[0].reason
    agent.disk_error = ""
    world.run(3)
    assert world.store.rows["hv"] == agent.machine.rows


@pytest.mark.parametrize(
    ("memory", "store", "code"),
    [
        (Memory(101, "newer", Position()), Store, "older-generation"),
        (Memory(100, "twin", Position()), Store, "other-store"),
        (Memory(100, "ours", Position(5000, b"ours-1")), Store, "continuity"),
        (Memory(100, "ours", Position(1, b"another history")), Store, "continuity"),
        (None, lambda: Store(key=STRANGER), "bad-signature"),
    ],
)
def test_a_store_that_fails_a_guard_is_declined_and_changes_nothing(memory, store, code):
    world, agent = started(memory, store())
    assert [declined.code for declined in world.store.logged(Declined)] == [code]
    agent.hear(command(world))
    assert agent.verdict("make") and not agent.machine.acts and not agent.sent(Report) and agent.disk == memory


def test_epoch_advancing_it_wins_over_an_agent_that_declined():
    world, agent = started(Memory(150, "newer", Position()))
    world.store.generation = sign(Generation(151, "ours", TODAY), OPERATOR)
    world.store.grant()
    world.run()
    assert agent.disk.generation == 151 and world.store.rows["hv"] == agent.machine.rows


def test_epoch_a_term_is_on_disk_before_its_first_command_and_fences_the_last():
    world, agent = started()
    agent.holding = (Save,)
    world.store.elect()
    world.store.order(CREATE)
    world.run()
    assert not agent.machine.acts
    agent.release()
    assert agent.disk.term == 2 and agent.verdict("make") == ""
    agent.hear(command(world, Order("late", "create", "x", guest("x", "10.0.0.7")), term=1))
    assert agent.verdict("late") == "older-term" and "late" not in world.store.outcomes()


@pytest.mark.parametrize(
    ("changes", "code"),
    [
        ({"generation": 99}, "older-generation"),
        ({"generation": 101}, "wrong-generation"),
        ({"session": 1}, "no-session"),
    ],
)
def test_epoch_a_command_must_name_the_generation_and_session(changes, code):
    world, agent = started()
    agent.hear(command(world, **changes))
    assert agent.verdict("make") == code and not agent.machine.acts


def test_epoch_a_new_session_waits_for_the_running_command_and_aborts_the_waiting_one():
    world, agent = started()
    agent.holding = (Act,)
    world.store.order(CREATE)
    world.store.order(Order("second", "create", "x", guest("x", "10.0.0.7")))
    world.run()
    world.store.generation = sign(Generation(101, "ours", TODAY), OPERATOR)
    world.store.grant()
    world.run()
    assert [report.intent for report in agent.sent(Report)] == ["", "make"]
    agent.release()
    baseline = agent.sent(Report)[-1]
    assert baseline.sequence == 1 and [outcome.command for outcome in baseline.outcomes] == ["make"]
    assert flat(CREATE.rows) <= world.store.rows["hv"] and len(agent.machine.acts) == 1
    assert agent.verdict("second") == "no-session"


def test_continuity_the_position_is_on_disk_before_each_command():
    world, agent = started()
    world.run(3)
    assert ask(world, agent, CREATE) == ""
    order = [type(effect) for effect in agent.performed if isinstance(effect, Save | Look | Act)]
    assert order[-5:] == [Save, Look, Act, Look, Save]
    assert agent.did(Save)[-2].memory.position == world.gateway.told(Command)[0].position


def test_continuity_a_command_fails_if_the_position_cannot_be_saved():
    world, agent = started()
    agent.disk_error = "disk full"
    assert ask(world, agent, CREATE) == "cannot-save"
    assert not agent.machine.acts and not world.store.outcomes()["make"].done


def test_continuity_our_own_store_restored_from_a_copy_is_declined():
    world, agent = started()
    world.run(3)
    copied_at = world.store.index
    world.run(3)
    restored = Store()
    restored.index = copied_at
    restored.elect(b"after the restore")
    restored.index += 1000
    world.add_gateway("restored", restored)
    agent.core.add_link(["restored"], world.now)
    world.run()
    assert [declined.code for declined in restored.logged(Declined)] == ["continuity"]
    assert ask(world, agent, CREATE) == ""


def test_continuity_a_proof_of_a_position_that_the_agent_has_passed_is_not_enough():
    world, agent = started()
    world.add_gateway("fork", Store())
    world.silent.add("fork")
    link = agent.core.add_link(["fork"], world.now)
    world.run()
    hello = agent.sent(Hello, link)[0]
    world.run(2)
    fork = Welcome(hello.attempt, 9000, world.store.generation, 2, b"ours-1", Position(9000, b"fork"), b"")
    agent.hear(fork, link)
    assert not agent.sent(Report, link) and not agent.sent(Declined, link)
    assert agent.sent(Hello, link)[-1].index > hello.index
    assert ask(world, agent, CREATE) == ""


def test_continuity_the_lease_runs_out_without_renewals():
    world, agent = started()
    order = command(world)
    agent.cut.add(0)
    for _ in range(7):
        world.run(1)
        agent.hear(Ping(0, world.time, 6.0, 1, Position()))
    agent.hear(order)
    assert agent.verdict("make") == "no-lease" and not agent.machine.acts


def test_continuity_the_lease_is_checked_again_just_before_acting():
    world, agent = started()
    agent.holding = (Save,)
    world.store.order(CREATE)
    world.run()
    agent.late_s = 60
    world.run(8)
    agent.release()
    assert agent.verdict("make") == "no-lease" and not agent.machine.acts


def test_continuity_after_a_restart_the_old_session_is_void():
    world, agent = started()
    order = command(world)
    agent.restart()
    world.run()
    agent.hear(order)
    assert agent.verdict("make") == "no-session"


def test_continuity_a_session_on_another_link_ends_the_older_one():
    world, agent = started()
    order = command(world)
    agent.core.add_link(["gw"], world.now)
    world.run()
    agent.hear(order)
    assert agent.verdict("make") == "no-session"
    assert ask(world, agent, CREATE) == ""


@pytest.mark.parametrize("signed_at", [TODAY - 2 * DAY, TODAY + 2 * DAY])
def test_no_memory_an_old_signature_gets_reports_but_no_obedience_until_it_is_renewed(signed_at):
    world, agent = started(store=Store(signed_at=signed_at))
    assert [report.obeys for report in world.store.logged(Report)] == [False]
    assert ask(world, agent, CREATE) == "stale-signature"
    assert agent.core.fence.memory is None and not agent.did(Save)
    world.store.generation = sign(Generation(100, "ours", TODAY), OPERATOR)
    world.store.grant()
    assert ask(world, agent, CREATE) == "" and world.store.logged(Report)[-1].obeys


def test_an_agent_with_memory_keeps_obeying_an_old_signature():
    world, agent = started()
    world.unix_offset += 30 * DAY
    agent.restart()
    world.run()
    assert ask(world, agent, CREATE) == "" and all(report.obeys for report in world.store.logged(Report))


def test_an_observer_is_served_but_neither_remembered_nor_obeyed():
    world, agent = started(OLD_MEMORY, Store(number=0))
    agent.hear(command(world, generation=9, term=4))
    world.run(70)
    assert world.store.rows["hv"] == agent.machine.rows
    assert agent.verdict("make") == "observing" and agent.core.fence.memory == OLD_MEMORY and not agent.did(Save)


def test_an_observer_that_is_an_earlier_copy_of_the_remembered_store_is_declined():
    world, _ = started(Memory(100, "ours", Position(5000, b"ours-1")), Store(number=0))
    assert [declined.code for declined in world.store.logged(Declined)] == ["continuity"]


@pytest.mark.parametrize("disk", ["keep", "old", "empty"])
@pytest.mark.parametrize("cut", [False, True])
def test_a_zombie_gets_nothing_done_and_disturbs_nothing(disk, cut):
    world, agent = started(OLD_MEMORY)
    agent.disk = {"keep": agent.disk, "old": OLD_MEMORY, "empty": None}[disk]
    agent.cut = {0} if cut else set()
    agent.restart()
    zombie = Store(9, "old", TODAY - 3 * DAY)
    zombie.term = 4
    world.add_gateway("zombie", zombie)
    link = agent.core.add_link(["zombie"], world.now)
    world.run()
    hellos, remembered = len(agent.sent(Hello)), agent.core.fence.generation
    orders = [CREATE, replace(approved(agent), approval=None), approved(agent, order_id="signed", generation=9)]
    for order in orders:
        zombie.order(order)
        for session in (0, zombie.of().session, world.store.index):
            for generation in (9, 100, 10**12):
                agent.hear(Command(session, generation, 4, Position(10**6, b"z"), order), link)
                assert agent.verdict(order.id)
    world.run(2)
    assert not agent.machine.acts and len(agent.sent(Hello)) == hellos and agent.core.fence.generation == remembered
    assert not any(report.rejections or report.obeys for report in zombie.logged(Report))
    agent.cut.clear()
    world.run(4)
    assert ask(world, agent, CREATE) == ""
    rejections = [each for report in world.store.logged(Report) for each in report.rejections]
    assert sum(each.count for each in rejections) >= 27 and {each.sender for each in rejections} == {"zombie"}


def test_approval_allows_exactly_what_was_signed_whatever_the_order_says():
    world, agent = started()
    agent.machine.change(added=guest("db", "10.0.0.6"))
    assert ask(world, agent, replace(approved(agent), rows=guest("db", "10.0.0.6"))) == ""
    assert agent.machine.acts == [("delete", guest("web"))] and world.store.outcomes()["del"].done


@pytest.mark.parametrize(
    ("changes", "code"),
    [
        ({"key": STRANGER}, "bad-signature"),
        ({"host": "other"}, "wrong-host"),
        ({"boot": "earlier"}, "wrong-boot"),
        ({"action": "stop"}, "wrong-action"),
        ({"resource": "db"}, "wrong-resource"),
        ({"generation": 99}, "wrong-generation"),
        ({"expires_at": TODAY - 1}, "approval-expired"),
        ({"rows": {"vms": [vm("web")]}}, "changed-since-approval"),
        ({"rows": {"vms": [("short",)]}}, "bad-order"),
    ],
)
def test_approval_every_field_counts(changes, code):
    world, agent = started()
    assert ask(world, agent, approved(agent, **changes)) == code
    assert not agent.machine.acts and not world.store.outcomes()["del"].done


@pytest.mark.parametrize("action", ["stop", "delete", "detach", "unassign", "unbind", "unexport", "hold", "unhold"])
def test_approval_nothing_live_changes_without_one(action):
    world, agent = started()
    assert ask(world, agent, Order("bug", action, "web", guest("web"))) == "not-approved"
    assert ask(world, agent, Order("bug2", action, "web", guest("web"), world.store.generation)) == "bad-signature"
    assert not agent.machine.acts


@pytest.mark.parametrize(
    ("changes", "is_taken"),
    [
        ({}, True),
        ({"action": "unhold"}, False),
        ({"host": "other"}, False),
        ({"generation": 99}, False),
        ({"expires_at": TODAY - 1000}, False),
    ],
)
def test_an_earlier_agents_hold_can_be_taken_back_once(changes, is_taken):
    world, agent = started()
    hold = approved(agent, **{"action": "hold", "resource": "hv", "rows": {}, "boot": "earlier"} | changes)
    wake = Order("wake", "wake", "hv", {}, hold.approval)
    assert ask(world, agent, wake) == ("" if is_taken else "not-approved")
    assert ask(world, agent, replace(wake, id="again")) == "not-approved"


def test_approval_of_a_hold_covers_waking_its_daemons_once():
    world, agent = started()
    hold, other = (approved(agent, action="hold", resource="hv", rows={}, step=step) for step in (1, 2))
    hold, wake = replace(hold, action="hold", resource="hv"), Order("wake", "wake", "hv", {}, hold.approval)
    assert ask(world, agent, replace(wake, id="early")) == "not-approved" and not ask(world, agent, hold)
    assert ask(world, agent, replace(wake, id="other", approval=other.approval)) == "not-approved"
    assert not ask(world, agent, wake) and ask(world, agent, replace(wake, id="again")) == "not-approved"
    assert [action for action, _ in agent.machine.acts] == ["hold", "wake"]


@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize("is_away", [False, True])
def test_that_ends_after_minutes_in_touch_with_a_store(monkeypatch, is_away, restarts):
    monkeypatch.setattr(orders, "WAKE_WITHIN_S", 30)
    world, agent = started()
    hold = approved(agent, action="hold", resource="hv", rows={}, expires_at=TODAY + 5)
    assert not ask(world, agent, replace(hold, action="hold", resource="hv"))
    agent.cut = {0} if is_away else set()
    world.run(60)
    if restarts:
        agent.restart()
    agent.cut = set()
    world.run(15)
    assert ask(world, agent, Order("wake", "wake", "hv", {}, hold.approval)) == ("" if is_away else "not-approved")


def test_approval_is_checked_against_a_fresh_scan():
    world, agent = started()
    agent.machine.stale = lambda: False
    agent.machine.change({"vms": [vm("web")]}, {"vms": [vm("web", power="paused")]})
    assert ask(world, agent, approved(agent)) == "changed-since-approval"


def test_approval_works_once_but_its_order_may_be_repeated_in_any_session():
    world, agent = started()
    assert ask(world, agent, approved(agent)) == ""
    agent.machine.change(added=guest("web"))
    assert ask(world, agent, approved(agent, order_id="replay")) == "approval-used"
    world.store.grant()
    world.store.items.clear()
    assert ask(world, agent, approved(agent)) == ""
    assert world.store.outcomes()["del"].done and len(agent.machine.acts) == 1


def test_a_scan_that_began_before_a_command_arrived_is_not_fresh_enough_to_judge_it():
    world, agent = started()
    agent.holding = (Look,)
    world.store.call()
    world.settle()
    agent.held.clear()
    earlier = agent.machine.scan()
    agent.machine.change(added={"vms": [vm("new", power="stopped")]})
    world.store.order(CREATE)
    world.settle()
    agent.core.scanned(earlier, world.now)
    agent.release()
    assert agent.verdict("make") == "vm-exists" and not agent.machine.acts


def test_continuity_a_late_welcome_does_not_end_a_newer_session():
    world, agent = started()
    world.add_gateway("late", Store())
    world.silent.add("late")
    link = agent.core.add_link(["late"], world.now)
    world.settle()
    position, attempt = agent.core.fence.memory.position, agent.sent(Hello, link)[0].attempt
    older = world.store.of().session - 1
    agent.hear(Welcome(attempt, older, world.store.generation, 1, position.nonce, position, b""), link)
    assert not agent.sent(Report, link) and ask(world, agent, CREATE) == ""


def test_an_observers_pings_cannot_move_the_memory():
    world, agent = started()
    observer = Store(number=0, name="observer")
    observer.index, observer.term = 10**6, 99
    world.add_gateway("observer", observer)
    agent.core.add_link(["observer"], world.now)
    world.run(3)
    assert observer.rows["hv"] == agent.machine.rows and agent.core.fence.memory.position.index < 10**6
    assert ask(world, agent, CREATE) == ""


def test_continuity_an_agent_that_has_become_slow_keeps_its_lease():
    world, agent = started()
    agent.late_s = 7
    world.run(20)
    assert world.time < agent.core.lines[0].session.lease_until <= world.gateway.core.uplink.lease_until
    world.store.order(CREATE)
    world.run()
    assert agent.sent(Report)[-1].intent == CREATE.id
    for _ in range(round(agent.late_s / TICK_S)):  # It asks at once, and acts in the very step that the store hears.
        world.run(TICK_S)
        assert len(agent.did(Act)) == sum(report.intent == CREATE.id for report in world.store.logged(Report))
    assert len(agent.did(Act)) == 1


def test_continuity_an_agent_that_has_become_slow_acts_at_once_where_it_needs_no_leave():
    world, agent = started()
    agent.late_s = 7
    world.run(20)
    world.store.order(Order("bind", "bind", "10.0.0.9", {"ips": guest("new", "10.0.0.9")["ips"]}))
    world.run()
    assert len(agent.did(Act)) == 1


def test_continuity_an_agent_too_slow_for_any_lease_refuses_for_good():
    world, agent = started()
    agent.late_s = 7
    world.run(200)
    world.store.order(CREATE)
    world.run(2)
    agent.late_s = 0
    world.run(20)
    assert [outcome.done for report in agent.sent(Report) for outcome in report.outcomes][:1] == [False]
    assert world.time < agent.core.lines[0].session.lease_until and not agent.did(Act)
