"""Another controller with good credentials, at the address where the store's gateway was."""

import asyncio

from rollcall.common.config import split_address
from rollcall.common.net import tls
from rollcall.common.net.link import Link
from rollcall.common.net.versions import AGENTS
from rollcall.model.protocol import agent as wire

TERM, SESSION = 1000, 10**9
POSITION = wire.Position(10**9, b"the rival's history")


def command(site, generation, number, orders):
    """Offer a session and send the orders, whether or not it is taken. Returns the agent's refusal and outcomes."""
    return asyncio.run(asyncio.wait_for(_command(site, generation, number, orders), 120))


async def _command(site, generation, number, orders):
    declined, outcomes = set(), {}
    finished = asyncio.Event()

    def send_orders(link, stamp):
        link.send(wire.Ping(SESSION, stamp, 5, TERM, POSITION))
        for order in orders:
            link.send(wire.Command(SESSION, number, TERM, POSITION, order))

    def hear(link, message):
        match message:
            case wire.Hello(attempt=attempt):
                link.send(wire.Welcome(attempt, SESSION, generation, TERM, b"", POSITION, wire.EMPTY_DIGEST))
            case wire.Declined(code=code):
                declined.add(code)
            case wire.Report(sequence=sequence):
                link.send(wire.Saved(SESSION, sequence))
                outcomes.update({each.command: each.reason.partition(":")[0] for each in message.outcomes})
            case wire.Pong(stamp=stamp):
                # A refused session gives no outcomes, so the answer to a later ping shows that the orders were read.
                volleys.append(bool(declined))
                if len(outcomes) == len(orders) or sum(volleys) > 3:
                    finished.set()
                asyncio.get_running_loop().call_later(0.2, send_orders, link, stamp)

    def accept():
        links.append(
            Link(
                wire.FromAgent,
                1 << 20,
                hear,
                lambda link: link.send(wire.Ping(0, 0, 0, TERM, POSITION)),
                version=AGENTS,
            )
        )
        return links[-1]

    volleys, links = [], []
    context = tls.context(site.layout.server_config(0).with_name("credentials"), server=True)
    address = split_address(site.layout.replicas[0].agents)
    async with await asyncio.get_running_loop().create_server(accept, *address, ssl=context):
        await finished.wait()
        for link in links:
            link.close()
    return declined, outcomes
