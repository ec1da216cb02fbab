"""The zombie is a real threat: only the agent's guards stand between it and the machine."""

import asyncio
import time

import msgspec
import pytest

from rollcall.agent.driver import Agent, Route
from rollcall.agent.memory import write_memory
from rollcall.common.config import AgentConfig
from rollcall.common.net import tls
from rollcall.common.net.pki import Authority
from rollcall.drill import zombie
from rollcall.drill.board import Field
from rollcall.drill.files import OldController, SiteFiles, read_lines
from rollcall.drill.machine import Subnets
from rollcall.drill.recorder import Received, Recorder
from rollcall.drill.resident import SimulatedHost
from rollcall.model.signed import Generation, sign

ROWS = {"hosts": [("hv", "hypervisor", "r1", "8", "8192", "")], "vms": [("vm", "hv", "", "", "1", "1", "running", "")]}


class Nowhere(Route):
    async def dialling(self):
        await asyncio.Event().wait()


@pytest.mark.parametrize(("position", "accepted"), [(zombie.RESTORED, {"create"}), (zombie.OBEYED, set())])
def test_it_could_create_if_its_history_had_the_agents_position(tmp_path, position, accepted):
    site, authority, numbers = SiteFiles(tmp_path), Authority.create(), [0.0] * len(Field)
    files, machine = site.agent(0), site.machine(0)
    old = OldController(9, sign(Generation(9, zombie.OLD_STORE, time.time() - 500_000), authority.operator_key))
    authority.issue(files.credentials, "agent", "hv")
    authority.issue(site.zombie, "gateway", "old")
    write_memory(files.state, msgspec.structs.replace(zombie.old_memory(old), position=position))
    site.machines.mkdir()
    machine.create(ROWS)

    async def play():
        host = SimulatedHost("hv", machine, Subnets(), numbers)
        config = AgentConfig(host="hv", gateways=["127.0.0.1:1"], credentials=files.credentials, state=files.state)
        agent = Agent(config, host, host, observer=Recorder(files, numbers), route=Nowhere())
        agent.start()
        ghost = zombie.Zombie(old, files, host.machine, tls.context(site.zombie, server=True), zombie.lair(0, 0))
        await ghost.haunt(agent, time.monotonic() + 3.5)
        agent.kill()

    asyncio.run(play())
    commands = [msgspec.json.decode(line, type=Received) for line in read_lines(files.commands)]
    assert {command.action for command in commands} == {"delete", "stop", "detach", "create"}
    assert {command.action for command in commands if command.accepted} == accepted
    assert bool(machine.read_journal()[0]) == bool(accepted)
