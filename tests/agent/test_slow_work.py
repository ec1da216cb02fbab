"""How much of a host's own work is left out of its date's age."""

import pytest

from rollcall.agent.core.effects import Act, Look
from rollcall.model.protocol.agent import Command, Order, Position
from tests.agent.fakes import guest
from tests.agent.test_heartbeats import idle

DEADLINE_S = 30


def date(world, agent):
    return agent.core.as_of(agent.core.lines[0], world.now)


def scans_for(world, agent, seconds):
    agent.holding = (Look,)
    agent.core.machine_changed(world.now)
    world.run(seconds)


@pytest.mark.parametrize("scan_s", [12, 27])
def test_two_slow_scans_share_one_deadline(scan_s):
    world, agent = idle()
    agent.core.scan_deadline_s, read_at = DEADLINE_S, world.time
    scans_for(world, agent, scan_s)
    agent.release()
    scans_for(world, agent, scan_s)
    assert date(world, agent) == pytest.approx(min(world.time, read_at + DEADLINE_S))


class TooOld(Exception):
    pass


@pytest.mark.xfail(strict=True, raises=TooOld, reason="journal/bugs/own-work-ages-answers.md")
def test_an_action_counts_against_the_date():
    world, agent = idle()
    session, agent.holding = agent.core.lines[0].session, (Act,)
    agent.hear(Command(session.number, session.generation, 1, Position(), Order("o", "create", "new", guest("new"))))
    world.run(1)
    assert agent.held
    began = world.time
    world.run(20)
    if date(world, agent) > began:
        raise TooOld
