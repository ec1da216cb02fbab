"""`rollcall agent`: one agent on its own machine."""

import asyncio
import gc
import signal

import uvloop

from rollcall.agent import kernel_copy
from rollcall.agent.driver import Agent
from rollcall.agent.machines import open_machine
from rollcall.common.config import AgentConfig


def run(config: AgentConfig) -> None:
    """Returns on SIGTERM or SIGINT. There is nothing to flush: an agent may be killed at any moment."""
    gc.set_threshold(20_000, 10, 100)  # Rows make no cycles, and each full collection walks all of them.
    if found := kernel_copy.find(config.credentials):
        found.join(config.host, repr(config.machine.get("sources")))
    uvloop.run(_serve(Agent(config, *open_machine(config), kernel_copy=found)))


async def _serve(agent: Agent) -> None:
    for number in (signal.SIGTERM, signal.SIGINT):
        asyncio.get_running_loop().add_signal_handler(number, agent.kill)
    agent.start()
    await agent.wait()
