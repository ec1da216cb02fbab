"""An agent that is loading a very large scan still answers its gateway."""

import threading

import uvloop

from rollcall.agent import driver
from rollcall.agent.core.inventory import Inventory
from rollcall.model.protocol.agent import Pong
from tests.agent.fakes import Machine, bindings
from tests.agent.test_drivers import running, until


def test_pings_are_answered_while_a_heavy_scan_is_loaded(tmp_path, monkeypatch):
    loading, may_finish, pongs, load = threading.Event(), threading.Event(), [], Inventory.apply

    def slowly(*given):
        loading.set()
        may_finish.wait(60)
        load(*given)

    class Counter(driver.Observer):
        def sent(self, link, message):
            if isinstance(message, Pong) and loading.is_set():
                pongs.append(message)

    async def script():
        async with running(tmp_path) as site:
            machine = Machine("hv", bindings(200))
            machine.blocking, connected, scan = True, threading.Event(), machine.scan
            machine.scan = lambda: connected.wait(60) and scan()
            agent = site.start_agent(machine, observer=Counter())
            await until(lambda: agent.connected)
            connected.set()
            await until(lambda: len(pongs) >= 2)
            assert not site.store.rows
            may_finish.set()
            await site.has(machine)

    monkeypatch.setattr(driver, "HEAVY_ROWS", 100)
    monkeypatch.setattr(Inventory, "apply", slowly)
    uvloop.run(script())
