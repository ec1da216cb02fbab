"""`rollcall console`."""

from typing import Annotated

import typer

from rollcall.cli.common import ConfigOption, find_config, say
from rollcall.common.config import ClientConfig, load


def console(
    port: Annotated[int, typer.Option(min=0, max=65535, help="On 127.0.0.1. Default: any free one.")] = 0,
    config: ConfigOption = None,
) -> None:
    """Open the read-only web console to a browser on this machine, and print its address."""
    import asyncio

    from rollcall.cli import proxy

    async def serve() -> None:
        async with proxy.serving(load(find_config(config), ClientConfig), port) as address:
            say(address)
            say("Whoever has this address can read the store from this machine. Ctrl-C stops it.", stderr=True)
            await asyncio.Event().wait()

    asyncio.run(serve())
