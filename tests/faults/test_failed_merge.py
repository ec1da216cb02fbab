"""A merge that fails has lost its rows, whoever asked for it. The store must stop rather than answer without them."""

import asyncio
from unittest.mock import Mock

import pytest

from rollcall import config
from rollcall.core.ledger.columns import Columns
from rollcall.model.errors import Unavailable
from rollcall.model.requests import Ref
from rollcall.protocol import log
from rollcall.server import layout
from rollcall.store.driver import Driver
from rollcall.store.service import StoreService
from tests.ledger.desk import Desk, vm


@pytest.mark.parametrize("asker", ["a read", "the clock"])
def test_a_store_whose_merge_failed_stops_and_answers_nothing(tmp_path, monkeypatch, asker):
    settings = config.load(layout.init(tmp_path / "site").server_config(0), config.ServerConfig)
    desk = Desk({"hosts": []})
    desk.join("hv")
    desk.settle()
    desk.world.catch_up()
    desk.report("hv", vm("running", "hv"))

    def fail_once(*_):
        monkeypatch.undo()
        raise MemoryError

    async def scene():
        driver = Driver(settings)
        driver.node.world = desk.world
        driver.node.status = log.LogStatus(0, "follower", 1, 1, True)
        driver.node.read = lambda done, now: done(True)
        driver._log.transport = Mock(get_write_buffer_size=lambda: 0)
        service = StoreService(driver, settings)
        monkeypatch.setattr(Columns, "append", fail_once)
        if asker == "a read":
            with pytest.raises(MemoryError):
                await service.read(Ref(kind="vm", id="running"))
        else:
            await asyncio.sleep(0.03)
            driver._guarded(driver._tick)
        with pytest.raises(Unavailable):
            await service.read(Ref(kind="vm", id="running"))
        await asyncio.wait_for(driver.stopped, 60)

    asyncio.run(scene())
