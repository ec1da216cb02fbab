"""One gateway process. Several can share a port."""

import asyncio
import gc
import resource
import signal

import uvloop

from rollcall.common.config import GatewayConfig
from rollcall.gateway.driver import Gateway


def run(config: GatewayConfig) -> None:
    """Returns on SIGTERM or SIGINT. A gateway keeps nothing, so it may also be killed at any moment."""
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    gc.freeze()
    uvloop.run(_serve(Gateway(config)))


async def _serve(gateway: Gateway) -> None:
    gateway.start()
    for number in (signal.SIGTERM, signal.SIGINT):
        asyncio.get_running_loop().add_signal_handler(number, gateway.stop)
    await gateway.wait()
