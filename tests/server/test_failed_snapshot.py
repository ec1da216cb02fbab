"""See journal/bugs/failed-snapshot-is-not-retried.md."""

import asyncio
from unittest import mock

from rollcall.common import config
from rollcall.replica.server import layout
from rollcall.replica.store import child
from rollcall.replica.store.driver import SNAPSHOT_BYTES, Driver


def test_a_snapshot_that_failed_is_still_due(tmp_path):
    async def bytes_left():
        driver = Driver(config.load(layout.init(tmp_path).server_config(0), config.ServerConfig))
        driver.node.applied_bytes = 2 * SNAPSHOT_BYTES
        with mock.patch.object(child, "collect", side_effect=OSError):
            await driver._take_snapshot()
        return driver.node.applied_bytes

    assert asyncio.run(bytes_left()) == 2 * SNAPSHOT_BYTES
