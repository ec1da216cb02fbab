"""Judging that fails has lost its keys, whoever asked for it. The store must stop rather than answer without them."""

import asyncio
from unittest.mock import Mock

import pytest

from rollcall.common import config
from rollcall.model.errors import Unavailable
from rollcall.model.protocol import log
from rollcall.model.requests import Ref
from rollcall.replica.rules.conflicts.judging import Judging
from rollcall.replica.rules.conflicts.troubles import Troubles
from rollcall.replica.server import layout
from rollcall.replica.store.driver import Driver
from rollcall.replica.store.service import StoreService
from tests.ledger.desk import Desk, vm


@pytest.mark.parametrize("asker", ["a read", "the clock"])
@pytest.mark.parametrize(
    ("power", "step"),
    [("running", (Judging, "collect")), ("migrating-out", (Troubles, "judge"))],
    ids=["keys", "rules"],
)
def test_a_store_whose_judging_failed_stops_and_answers_nothing(tmp_path, monkeypatch, asker, power, step):
    settings = config.load(layout.init(tmp_path / "site").server_config(0), config.ServerConfig)
    desk = Desk({"hosts": []})
    desk.join("hv")
    desk.settle()
    desk.world.judge()
    desk.report("hv", vm("running", "hv", power))

    def fail_once(*_):
        monkeypatch.undo()
        raise MemoryError

    async def scene():
        driver = Driver(settings)
        driver.node.world = desk.world
        driver.node.status = log.LogStatus(0, "follower", 1, 1, True)
        driver.node.read = lambda done, now: done(True)
        driver._log.transport = Mock(get_write_buffer_size=lambda: 0)
        service = StoreService(driver)
        monkeypatch.setattr(*step, fail_once)
        if asker == "a read":
            with pytest.raises(MemoryError):
                await service.read_together([Ref(kind="vm", id="running")])
        else:
            await asyncio.sleep(0.03)
            driver._guarded(driver._advance)
        with pytest.raises(Unavailable):
            await service.read_together([Ref(kind="vm", id="running")])
        await asyncio.wait_for(driver.stopped, 60)

    asyncio.run(scene())
