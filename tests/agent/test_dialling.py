"""An agent's dial, over real TLS on loopback, when one end gets no time on a core."""

import asyncio
import socket
import threading
import time
from types import SimpleNamespace

import pytest
import uvloop

from rollcall.agent.connection import Connection, Route
from rollcall.agent.core.effects import Dial
from rollcall.common.net import tls
from rollcall.common.net.pki import Authority

PATIENCE_S = 0.3


@pytest.mark.parametrize(("stalls", "events"), [("the agent", ["open"]), ("the gateway", [("timed out", True)])])
def test_a_handshake_is_given_up_only_if_the_gateway_has_not_answered(tmp_path, stalls, events):
    authority, seen, over = Authority.create(), [], threading.Event()
    for role in ("agent", "gateway"):
        authority.issue(tmp_path / role, role, "0")

    def serve(server, loop):
        with server.accept()[0] as plain:
            plain.recv(1, socket.MSG_PEEK)
            if stalls == "the agent":
                stalled = threading.Event()
                loop.call_soon_threadsafe(lambda: (stalled.set(), time.sleep(3 * PATIENCE_S)))
                stalled.wait()
                with tls.context(tmp_path / "gateway", server=True).wrap_socket(plain, server_side=True):
                    over.wait()
            over.wait()

    async def dial():
        listener = SimpleNamespace(
            revocations=SimpleNamespace(serials=()),
            on_open=lambda _: seen.append("open"),
            on_close=lambda _, reason, stalled: seen.append((reason, stalled)),
        )
        with socket.create_server(("127.0.0.1", 0)) as server:
            threading.Thread(target=serve, args=(server, asyncio.get_running_loop()), daemon=True).start()
            address, context = f"127.0.0.1:{server.getsockname()[1]}", tls.context(tmp_path / "agent", server=False)
            connection = Connection(Dial(0, address, PATIENCE_S), {}, context, Route(), listener)
            while not seen:
                await asyncio.sleep(0.01)
            await asyncio.sleep(PATIENCE_S)
            connection.close()
            over.set()

    uvloop.run(dial())
    assert seen == events


def test_a_hung_gateway_does_not_hide_one_that_opens_again(tmp_path):
    authority = Authority.create()
    for role in ("agent", "gateway"):
        authority.issue(tmp_path / role, role, "0")

    async def dial(hung, closed):
        seen, failures, loop = asyncio.Queue(), {}, asyncio.get_running_loop()
        listener = SimpleNamespace(
            revocations=SimpleNamespace(serials=()),
            on_open=lambda connection: seen.put_nowait(connection.address),
            on_close=lambda *_: seen.put_nowait("failed"),
        )
        hung_at, closed_at = (f"127.0.0.1:{each.getsockname()[1]}" for each in (hung, closed))
        context = tls.context(tmp_path / "agent", server=False)
        Connection(Dial(0, closed_at, 3600, (hung_at,)), failures, context, Route(), listener)
        assert await seen.get() == "failed"
        connection = Connection(Dial(0, hung_at, 3600, (closed_at,)), failures, context, Route(), listener)
        secure = tls.context(tmp_path / "gateway", server=True)
        async with await loop.create_server(asyncio.Protocol, sock=closed, ssl=secure):
            assert await asyncio.wait_for(seen.get(), 60) == closed_at
            connection.close()

    with socket.create_server(("127.0.0.1", 0)) as hung, socket.socket() as closed:
        closed.bind(("127.0.0.1", 0))
        uvloop.run(dial(hung, closed))
