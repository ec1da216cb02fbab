"""See journal/bugs/moved-back-unheard.md."""

from rollcall.agent.core.effects import Dial
from rollcall.gateway.core.effects import DialStore
from rollcall.model.protocol.agent import LAST_RESORT_AFTER_S
from tests.agent.world import World


def test_an_agent_turns_to_a_former_address_only_when_no_other_has_answered_for_long():
    world = World()
    agent = world.add_agent(addresses=["spare-0", "spare-1"])
    agent.core.lines[0].follow(agent.addresses, ["gw"])
    world.run(LAST_RESORT_AFTER_S - 1)
    assert {dial.address for dial in agent.did(Dial)} == {"spare-0", "spare-1"}
    world.run(6)
    assert world.store.rows["hv"] == agent.machine.rows


def test_so_does_a_gateway():
    world = World()
    world.silent |= {"spare-0", "spare-1"}
    (uplink := world.gateway.core.uplink).follow(["spare-0", "spare-1"], ["b"], world.time)
    world.gateway.core.take_effects()
    world.run(LAST_RESORT_AFTER_S - 1)
    assert {dial.address for dial in world.gateway.did(DialStore)} == {"spare-0", "spare-1"}
    world.run(12)
    assert uplink.lease_until > world.time
