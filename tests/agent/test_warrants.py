"""What an agent makes of a warrant, with the real gateway."""

import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec.structs import replace

from rollcall.agent.core.memory import Memory
from rollcall.agent.core.warrants import HOLD_AGAIN_S
from rollcall.model.machine import ActionFailed
from rollcall.model.protocol.agent import Order, Position
from rollcall.model.signed import Approval, Generation, Permit, Warrant, sign
from tests.agent.fakes import DAY, OPERATOR, TODAY, Machine, Store
from tests.agent.world import World

WARRANT = Warrant("ours", 100, ["other", "hv"], 1)
RELEASE = Order("release", "restart", "hv", {}, sign(Permit("p", "ours", 100, "restart", TODAY + 600), OPERATOR))


class WithDaemon(Machine):
    refusal = ""

    def start_daemon(self):
        self.legacy = ["nova-compute"]
        self.change()

    def act(self, action, rows):
        self.acts.append(action)
        if self.refusal:
            raise ActionFailed(self.refusal)
        self.legacy = [] if action == "hold" else ["nova-compute"]


def returned(store=None, memory=None, blind=""):
    world, machine = World(store), WithDaemon()
    machine.start_daemon()
    machine.blind = blind
    agent = world.add_agent(machine=machine, memory=memory)
    world.run()
    return world, agent


def show(world, warrant=WARRANT, key=OPERATOR):
    world.store.change(warrant=warrant and sign(warrant, key))
    world.run(0.5)


@pytest.mark.parametrize(
    "how",
    [
        {},
        {"store": {"number": 0}},
        {"store": {"signed_at": TODAY - 9 * DAY}},
        {"store": {"number": 0}, "memory": Memory(9, "old", Position(5000, b"lost"), 4)},
        {"blind": "libvirt hangs"},
    ],
    ids=["in the release", "in standby", "with a stale signature", "from an earlier incident", "blind"],
)
def test_it_holds_at_once_whatever_else_it_may_obey(how):
    world, agent = returned(**how | {"store": Store(**how.get("store", {}))})
    assert not agent.machine.acts
    show(world)
    assert agent.machine.acts == ["hold"]


@pytest.mark.parametrize(
    ("changes", "key", "code"),
    [
        ({}, Ed25519PrivateKey.from_private_bytes(bytes(32)), "bad-signature"),
        ({"hosts": ["other"]}, OPERATOR, "wrong-host"),
        ({"generation": 99, "store": "replaced"}, OPERATOR, "other-store"),
        ({"store": "another"}, OPERATOR, "other-store"),
    ],
)
def test_every_field_counts(changes, key, code):
    world, agent = returned()
    show(world, replace(WARRANT, **changes), key)
    world.run(10)
    assert agent.verdict("warrant") == code and not agent.machine.acts


def test_a_daemon_that_starts_anew_is_held_even_with_no_store():
    world, agent = returned()
    show(world)
    agent.cut.add(0)
    world.run(60)
    assert agent.machine.acts == ["hold"]
    agent.machine.start_daemon()
    world.run(2)
    assert agent.machine.acts == ["hold", "hold"]


def test_a_hold_that_is_refused_is_tried_again_but_not_without_pause():
    world, agent = returned()
    agent.machine.refusal = "a VM is migrating"
    show(world)
    world.run(HOLD_AGAIN_S - 1)
    assert agent.machine.acts == ["hold"]
    agent.machine.refusal = ""
    world.run(60)
    assert agent.machine.acts == ["hold", "hold"] and not agent.machine.legacy


def test_it_ends_when_the_store_stops_showing_it():
    world, agent = returned()
    show(world)
    show(world, None)
    agent.machine.start_daemon()
    world.run(10)
    assert agent.machine.acts == ["hold"]


def unhold(agent):
    approval = Approval("plan", 1, "hv", agent.core.boot, "unhold", "hv", {}, 100, TODAY + 600)
    return Order("release", "unhold", "hv", {}, sign(approval, OPERATOR))


@pytest.mark.parametrize("by", ["a hand-back", "a plan"])
def test_a_release_ends_it_whatever_the_store_shows_then_or_to_the_next_agent(by):
    world, agent = returned()
    show(world)
    world.store.order(order := RELEASE if by == "a hand-back" else unhold(agent))
    world.run(10)
    agent.restart()
    world.run(2)
    show(world)
    assert agent.machine.acts == ["hold", order.action] and agent.verdict("warrant") == "approval-used"


def test_one_that_is_signed_after_a_stopped_release_holds_the_host_again():
    world, agent = returned()
    world.store.order(RELEASE)
    world.run(10)
    show(world, replace(WARRANT, index=world.store.index))
    assert agent.machine.acts == ["restart", "hold"]


@pytest.mark.parametrize("before", ["nothing", "a release", "a release that it has forgotten"])
def test_a_later_generation_of_its_store_leaves_it_in_force_unless_that_has_released_the_host(before):
    world, agent = returned()
    if before != "nothing":
        world.store.order(RELEASE)
        world.run(2)
    agent.disk = None if before == "a release that it has forgotten" else agent.disk
    agent.restart()
    agent.core.fence.recall(world.store.generation)  # Its credentials have a copy.
    world.store.generation = sign(Generation(101, "ours", TODAY), OPERATOR)
    world.run(5)
    assert agent.disk.generation == 101
    show(world, replace(WARRANT, generation=99))
    assert ("hold" in agent.machine.acts) == (before == "nothing")
