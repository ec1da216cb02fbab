"""The store process of one replica."""

import asyncio
import gc
import sys
from concurrent.futures import ThreadPoolExecutor

import structlog
import uvloop

from rollcall.common.config import ServerConfig
from rollcall.common.net import tls
from rollcall.model.protocol.api import SOCKET
from rollcall.model.signed import key_mark
from rollcall.replica.api.bridge import Bridge
from rollcall.replica.log.admin import socket_address
from rollcall.replica.store.driver import Driver
from rollcall.replica.store.service import StoreService


async def _main(config: ServerConfig) -> str:
    driver = Driver(config)
    await driver.start()
    service = StoreService(driver, key_mark(tls.operator_public_key(config.credentials)))
    await Bridge(service).start(socket_address(config.data, SOCKET))
    sampling = asyncio.create_task(service.keep_sampling())
    sampling.add_done_callback(lambda _: driver.fail("its sampling of readiness has failed"))
    asyncio.get_running_loop().set_default_executor(ThreadPoolExecutor(2))  # More would only each keep a heap.
    gc.freeze()
    gc.set_threshold(2_000, 5, 10_000)  # The ledger makes few cycles, and a full collection would pause it.
    return await driver.stopped


def run(config: ServerConfig) -> None:
    structlog.get_logger().error("the store stops, to start again from the log", why=uvloop.run(_main(config)))
    sys.exit(1)
