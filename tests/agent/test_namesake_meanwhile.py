"""See journal/bugs/waiting-order-outlasts-a-namesake.md."""

import time

import pytest
import uvloop

from rollcall.agent import driver, kernel_copy
from rollcall.model.protocol.agent import Order
from rollcall.model.signed import Generation, sign
from tests.agent.fakes import Machine, guest
from tests.agent.test_drivers import Recorder, running, until


@pytest.mark.parametrize("is_heavy", [False, True])
@pytest.mark.parametrize(("number", "store", "obeys"), [(100, "ours", True), (101, "ours", False), (101, "new", False)])
def test_a_waiting_order_ends_when_a_namesake_goes_on(tmp_path, monkeypatch, number, store, obeys, is_heavy):
    (run := tmp_path / "run").mkdir()
    monkeypatch.setattr(kernel_copy, "PLACES", [run])
    monkeypatch.setattr(driver, "HEAVY_ROWS", 0 if is_heavy else driver.HEAVY_ROWS)

    async def script():
        async with running(tmp_path) as site:
            site.authority.issue(tmp_path / "second", "agent", "hv")
            own, second = kernel_copy.find(site.credentials("agent", "hv")), kernel_copy.find(tmp_path / "second")
            own.join("hv", "libvirt"), second.join("hv", "libvirt")
            site.closers.append(second.leave)
            site.store.generation = sign(Generation(100, "ours", time.time() + 1), site.authority.operator_key)
            later = sign(Generation(number, store, time.time() + 2), site.authority.operator_key)
            machine, recorder = Machine(), Recorder()
            machine.blocking = True
            agent = site.start_agent(machine, kernel_copy=own, observer=recorder)
            await site.has(machine)
            start_next = agent._core._commands.start_next

            def at_the_last_moment(rows, now):
                if act := start_next(rows, now):
                    second.note(later, is_fresh=True)
                return act

            agent._core._commands.start_next = at_the_last_moment
            site.store.order(Order("make", "create", "new", guest("new", "10.0.0.9")), "hv")
            site.feed()
            await until(lambda: recorder.commands)
            assert bool(machine.acts) == obeys and recorder.commands[0][3] == obeys

    uvloop.run(script())
