"""The gateway's own TLS transport, against the event loop's."""

import asyncio
from contextlib import asynccontextmanager
from random import Random

import uvloop

from rollcall.common.config import split_address
from rollcall.common.net import tls
from rollcall.common.net.hub import Hub
from rollcall.common.net.link import Link
from rollcall.common.net.listener import Policy
from rollcall.common.net.pki import Authority
from rollcall.model.protocol.agent import Held
from tests.agent.test_drivers import free_address, until


@asynccontextmanager
async def echoing(folder, policy=None):
    """Gives the hub's address, its open links, and a function that dials it."""
    Authority.create().issue(folder, "replica", "0")
    address, links = free_address(), []

    def accept():
        return Link(Held, 64 << 20, lambda link, message: link.send(message), links.append, links.remove)

    async def dial():
        heard = []
        link = Link(Held, 64 << 20, lambda _, message: heard.append(message))
        context = tls.context(folder, server=False)
        await asyncio.get_running_loop().create_connection(lambda: link, *split_address(address), ssl=context)
        return link, heard

    hub = Hub(address, tls.context(folder, server=True), accept, policy)
    hub.open()
    try:
        yield address, links, dial
    finally:
        hub.end()


def test_messages_of_any_size_come_back_in_order_to_a_reader_that_stalls(tmp_path):
    async def script():
        random = Random(1)
        sizes = [0, 1, *range(16_355, 16_375), 24 << 20, *(random.randrange(40_000) for _ in range(200))]
        messages = [Held(number, random.randbytes(size), []) for number, size in enumerate(sizes)]
        async with echoing(tmp_path) as (_, links, dial):
            (link, heard), (other, answers) = await dial(), await dial()
            link.transport.pause_reading()
            for message in messages:
                link.send(message)
            await until(lambda: links and links[0].transport.get_write_buffer_size() > 1 << 20)
            other.send(messages[1])
            await until(lambda: answers == [messages[1]])
            link.transport.resume_reading()
            await until(lambda: len(heard) == len(messages))
            assert heard == messages and not links[0].transport.get_write_buffer_size()
            link.close()
            await until(lambda: len(links) == 1)
        await until(lambda: not other.open)

    uvloop.run(script())


def test_callers_that_never_shake_hands_are_dropped_and_make_room(tmp_path):
    async def script():
        async with echoing(tmp_path, Policy(max_handshakes=2, handshake_timeout_s=0.2)) as (address, links, dial):
            mute = [await asyncio.open_connection(*split_address(address)) for _ in range(3)]
            link, _ = await dial()
            for reader, writer in mute:
                assert await reader.read() == b""
                writer.close()
            await until(lambda: len(links) == 1)
            assert tls.peer(links[0].transport).role == "replica"
            link.close()

    uvloop.run(script())
