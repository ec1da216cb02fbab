"""One agent stops a store that has lost history, but only by showing what the store or the operator gave it."""

import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec.structs import replace

from rollcall.model.protocol import agent as wire
from rollcall.model.signed import Generation, sign
from tests.sim.agents import KEY
from tests.sim.restores import copy_of_store, roll_back
from tests.sim.stage import is_stopped, rebuilt, refusal, restart

STRANGER = Ed25519PrivateKey.from_private_bytes(bytes(range(32)))


def claim(sim, code, generation, position, signed=None):
    """hv1 names this position in its next Hello, and answers its next session with this claim."""
    claims = []

    def lie(message):
        if isinstance(message, wire.Hello):
            return replace(message, index=position.index)
        if isinstance(message, wire.Report):
            claims.append(wire.Declined(message.session, code, generation, position, signed))
            return claims[-1]
        return message

    agent = sim.agents["hv1"]
    agent.swap_disk(None)  # So that it takes the session which it is going to decline.
    agent.intercept = lie
    restart(sim, "hv1")
    sim.clock.run(8)
    assert claims


def later(memory, key):
    return sign(Generation(memory.generation + 1, "another", 0), key)


LIES = {
    "nothing": lambda m: ("continuity", m.generation, wire.Position()),
    "a position that the store has": lambda m: ("continuity", m.generation, m.position),
    "a later index": lambda m: ("continuity", m.generation, replace(m.position, index=10**9)),
    "another nonce": lambda m: ("continuity", m.generation, replace(m.position, nonce=b"other")),
    "a later generation": lambda m: ("continuity", m.generation + 1, m.position),
    "the present generation's signature": lambda m: ("older-generation", m.generation + 1, m.position, m.signed),
    "a stranger's signature": lambda m: ("older-generation", m.generation + 1, m.position, later(m, STRANGER)),
}


@pytest.mark.parametrize("lie", LIES)
def test_an_agent_that_only_claims_a_later_history_blocks_no_other_host(lie):
    sim = rebuilt()
    claim(sim, *LIES[lie](sim.agents["hv1"].core.fence.memory))
    assert refusal(sim, host="hv2", subnet="wide") == "created"


def test_a_receipt_from_a_lost_history_is_of_no_use_after_the_epoch_has_advanced():
    sim = rebuilt()
    copy = copy_of_store(sim)
    sim.provision(host="hv1", subnet="wide")
    lost = sim.agents["hv1"].core.fence.memory
    roll_back(sim, *copy)
    assert is_stopped(sim, host="hv2", subnet="wide")
    sim.operator.epoch(advance=True)
    sim.clock.run(12)
    claim(sim, "continuity", sim.agents["hv1"].core.fence.generation, lost.position, lost.signed)
    assert refusal(sim, host="hv2", subnet="wide") == "created"


def test_a_copy_from_before_an_advance_is_stopped():
    sim = rebuilt()
    copy = copy_of_store(sim)
    sim.operator.epoch(advance=True)
    sim.clock.run(12)
    roll_back(sim, *copy)
    assert is_stopped(sim, host="hv2", subnet="wide")


def test_an_agent_that_has_gone_on_to_another_store_stops_the_old_one():
    sim = rebuilt()
    agent = sim.agents["hv1"]
    memory = agent.core.fence.memory
    agent.kill()
    elsewhere = {"store": "another", "position": wire.Position(5, b"its own"), "signed": later(memory, KEY)}
    agent.swap_disk(replace(memory, generation=memory.generation + 1, **elsewhere))
    agent.start()
    sim.clock.run(8)
    assert is_stopped(sim, host="hv2", subnet="wide")
