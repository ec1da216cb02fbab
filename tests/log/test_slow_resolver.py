"""A name server that is down delays each lookup by 5 s. The event loop's time is simulated."""

import asyncio
import select
import selectors
import socket
import ssl
from contextlib import suppress
from unittest.mock import MagicMock

import pytest

from rollcall.agent import connection
from rollcall.common import config
from rollcall.gateway.core.effects import Knock
from rollcall.gateway.stores import Stores
from rollcall.replica.log import peers
from rollcall.replica.log.core.configuration import Configuration
from rollcall.replica.log.core.messages import Lane


class Hurried(selectors.DefaultSelector):
    """Moves its clock on instead of waiting."""

    now = 0.0

    def select(self, timeout=None):
        if not (ready := super().select(0)):
            self.now += timeout or 0
        return ready


async def agent(address, *_):
    while True:
        with suppress(OSError):
            (await connection._connect(address)).close()
        await asyncio.sleep(5)


async def gateway(address, *_):
    stores = Stores(ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT), MagicMock(), MagicMock())
    while True:
        stores.perform(Knock(address))
        await asyncio.sleep(2)


async def replica(address, folder, monkeypatch):
    monkeypatch.setattr(peers, "pki", MagicMock())  # No handshake is answered.
    monkeypatch.setattr(peers.tls, "undated_context", lambda *_, **__: ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT))
    settings = MagicMock(replica=0, peers=[config.Peer(log=address, store="")] * 2, data=folder)
    links = peers.Peers(settings, lambda _: None, lambda _: None)
    links.follow(Configuration.first(2))
    await links._keep_dialled(1, Lane.CONTROL)


@pytest.mark.parametrize("dial", [agent, gateway, replica])
@pytest.mark.parametrize("lookup_s", [0.1, 5.1, 20.1])
def test_it_connects_within_a_minute(tmp_path, monkeypatch, dial, lookup_s):
    async def look_up(*_, **__):
        await asyncio.sleep(lookup_s)
        return [(socket.AF_INET, socket.SOCK_STREAM, socket.IPPROTO_TCP, "", server.getsockname())]

    loop = asyncio.SelectorEventLoop(clock := Hurried())
    loop.time, loop.getaddrinfo = lambda: clock.now, look_up
    with socket.create_server(("127.0.0.1", 0)) as server, asyncio.Runner(loop_factory=lambda: loop) as runner:
        with suppress(TimeoutError):
            runner.run(asyncio.wait_for(dial(f"localhost:{server.getsockname()[1]}", tmp_path, monkeypatch), 60))
        (waiting := select.poll()).register(server, select.POLLIN)
        assert waiting.poll(1000), "it never connected"
