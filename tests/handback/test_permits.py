"""What an agent makes of a hand-back's signature, whatever the store says."""

import pytest
from msgspec.structs import replace
from xxhash import xxh3_64_hexdigest

from rollcall.agent.core.effects import Act
from rollcall.model.protocol.agent import Order
from rollcall.model.signed import Permit, sign
from tests.agent.fakes import DAY, OPERATOR, TODAY, Store
from tests.agent.test_guards import STRANGER, ask, started
from tests.agent.test_outcomes import baseline_after_restart


def order(world, id="release", does="restart", key=OPERATOR, **changes):
    permit = Permit("p", world.agents[0].core.fence.memory.store, 100, "restart", TODAY + 600)
    return Order(id, does, "hv", {}, sign(replace(permit, **changes), key))


@pytest.mark.parametrize(
    ("changes", "code"),
    [
        ({"key": STRANGER}, "bad-signature"),
        ({"generation": 99}, "wrong-generation"),
        ({"store": "another"}, "wrong-generation"),
        ({"kept": ["hv"]}, "wrong-host"),
        ({"does": "unhold"}, "wrong-action"),
        ({"does": "delete"}, "wrong-action"),
        ({"expires_at": TODAY - 1}, "approval-expired"),
        ({"does": "hold", "expires_at": TODAY - DAY - 1}, "approval-expired"),
    ],
)
def test_every_field_counts(changes, code):
    world, agent = started()
    assert ask(world, agent, order(world, **changes)) == code
    assert not agent.machine.acts


def test_no_daemon_is_restarted_without_one():
    world, agent = started()
    assert ask(world, agent, Order("bug", "restart", "hv", {})) == "not-approved"
    assert not agent.machine.acts


def test_it_releases_once_and_holds_as_often_as_needed():
    world, agent = started()
    assert ask(world, agent, order(world)) == ask(world, agent, order(world, "hold", "hold")) == ""
    assert ask(world, agent, order(world, "replay")) == "approval-used"
    assert ask(world, agent, order(world, "late", "hold", expires_at=TODAY - 1)) == ""
    assert [action for action, _ in agent.machine.acts] == ["restart", "hold", "hold"]


def test_once_the_key_is_replaced_only_the_very_permit_that_released_a_host_holds_it_again():
    world, agent = started()
    assert ask(world, agent, order(world)) == ""
    agent.core.key_replaced(STRANGER.public_key(), [OPERATOR.public_key()], world.now)
    old = world.store.generation
    world.store.generation = replace(old, signature=STRANGER.sign(old.payload))
    world.run(5)
    assert ask(world, agent, order(world, "forged", "hold", expires_at=TODAY + DAY)) == "bad-signature"
    assert ask(world, agent, order(world, "replay")) == "bad-signature"
    assert ask(world, agent, order(world, "hold", "hold")) == ""


def test_it_is_worth_nothing_in_a_later_incident_even_to_a_new_agent_process():
    world, agent = started()
    earlier = order(world)
    world, agent = started(agent.disk, Store(number=101))
    assert ask(world, agent, earlier) == "wrong-generation"
    assert ask(world, agent, order(world, "fresh", generation=101)) == ""


@pytest.mark.parametrize(("free", "code"), [([], "approval-used"), (["manager"], "")])
def test_a_restarted_agent_does_not_release_again_and_says_whether_the_daemons_are_free(free, code):
    world, agent = started()
    agent.holding = (Act,)
    world.store.order(order(world))
    world.run()
    assert agent.held
    agent.machine.legacy = free
    baseline_after_restart(world, agent)
    assert ask(world, agent, order(world)) == code and not agent.machine.acts


def test_a_batch_is_held_again_although_the_key_was_replaced_and_the_agent_restarted():
    world, agent = started()
    ask(world, agent, order(world))
    old = world.store.generation
    world.store.generation = replace(old, signature=STRANGER.sign(old.payload))
    agent.restart()
    agent.core.key_replaced(STRANGER.public_key(), [OPERATOR.public_key()], world.now)
    world.run(5)
    assert ask(world, agent, order(world, "forged", "hold", expires_at=TODAY + DAY)) == "bad-signature"
    assert ask(world, agent, order(world, "replay")) == "bad-signature"
    assert ask(world, agent, order(world, "hold", "hold")) == ""


def test_a_permit_that_the_last_release_spent_stays_spent():
    world, agent = started()
    agent.core.fence.note_permits([xxh3_64_hexdigest(b"p")])
    assert ask(world, agent, order(world, "saves", "hold")) == ""
    world.run(5)
    agent.restart()
    world.run(5)
    assert ask(world, agent, order(world)) == "approval-used"
