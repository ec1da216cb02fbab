"""An agent that cannot carry out commands says so, and says when it can again."""

import pytest

from rollcall.agent.core.effects import Save
from rollcall.model.protocol.agent import Order, Report
from rollcall.model.tables import make_row
from tests.agent.test_guards import CREATE, ask, started
from tests.agent.world import World


def unfit(world):
    return getattr(world.store.logged(Report)[-1], "unfit", "")


@pytest.mark.parametrize(("fault", "word"), [("fails", "read-only"), ("hangs", "taken over"), ("slow", "lease")])
def test_an_order_ends_and_the_store_learns_why(fault, word):
    world, agent = started()
    agent.disk_error, agent.holding = "read-only" * (fault == "fails"), (Save,) * (fault == "hangs")
    for _ in range(8 * (fault == "slow")):  # Little by little, or the gateway would take it for silent.
        agent.late_s += 1
        world.run(20)
    world.store.order(CREATE)
    world.run(30)
    assert CREATE.id in world.store.outcomes() and not agent.machine.acts
    assert word in unfit(world)
    agent.disk_error, agent.late_s = "", 0
    agent.release()
    world.run(12)
    assert not unfit(world)
    assert ask(world, agent, Order("again", CREATE.action, CREATE.resource, CREATE.rows)) == ""


@pytest.mark.parametrize(("unseen", "verdict"), [("multiattach", ""), ("", "volume-in-use")])
def test_a_node_that_cannot_see_whether_a_volume_is_shared_takes_the_orders_word(unseen, verdict):
    def rows(client, **fields):
        volume = {"volume": "d", "host": "hv"}
        return {"volumes": [make_row("volumes", volume | fields)], "exports": [make_row("exports", volume | client)]}

    world = World()
    agent = world.add_agent(rows({"client": "a"}, unseen=unseen))
    world.run()
    assert ask(world, agent, Order("share", "export", "d", rows({"client": "b"}, multiattach="true"))) == verdict
