"""The store's socket for its front, which opens one connection for each gateway's feed and one of its own."""

import asyncio
import os
from collections.abc import Callable, Collection
from pathlib import Path

from rollcall.common.growth import Mark
from rollcall.common.net.link import Link
from rollcall.common.net.versions import GATEWAYS
from rollcall.model.protocol import agent, gateway
from rollcall.replica.control.node import Node
from rollcall.replica.log.admin import socket_address
from rollcall.replica.store.certifier import Certifier

BACKLOG = 4096
_UNTOLD = Mark()


class Feeds:
    """`step` runs a call of the node, and has the driver advance it soon."""

    def __init__(self, node: Node, step: Callable[..., None], credentials: Path) -> None:
        self._node, self._step, self._certifier = node, step, Certifier(credentials)
        self._links: dict[int, Link[gateway.FromFront]] = {}
        self._watchers: dict[int, Mark] = {}  # By link: the revocations that it has been told of.
        self._signed: dict[int, Mark] = {}  # The same for gateways, which get only the signed ones.

    async def open(self, data: Path) -> None:
        (data / gateway.STORE_SOCKET).unlink(missing_ok=True)
        address = socket_address(data, gateway.STORE_SOCKET)
        self._server = await asyncio.get_running_loop().create_unix_server(self._accept, address, backlog=BACKLOG)
        os.chmod(address, 0o600)

    def flush(self, revoked: Collection[str]) -> None:
        if documents := self._node.world.state.epoch.revocations:
            for number, feed in self._links.items():
                if number not in self._watchers and not self._signed.get(number, _UNTOLD).fits(documents):
                    self._signed[number] = Mark(documents)
                    feed.send(agent.Revoking(documents))
        for number, told in self._watchers.items():
            if not told.fits(revoked):
                self._watchers[number] = Mark(revoked)
                self._links[number].send(gateway.Revoked(list(revoked)))
        messages, self._node.to_gateways = self._node.to_gateways, []
        for number, message in messages:
            if link := self._links.get(number):
                link.send(message)
                if link.transport.get_write_buffer_size() > 2 * gateway.MAX_FRAME_BYTES:
                    link.close()

    def _accept(self) -> Link[gateway.FromFront]:
        """The front passes these frames on to a gateway as they are."""
        limit = gateway.MAX_FRAME_BYTES
        return Link(gateway.FromFront, limit, self._on_message, on_close=self._on_close, version=GATEWAYS)

    def _on_message(self, link: Link[gateway.FromFront], message: gateway.FromFront) -> None:
        self._links[id(link)] = link
        if isinstance(message, gateway.Watch):
            self._watchers[id(link)] = _UNTOLD
        elif isinstance(message, gateway.Certify):
            if prolonged := self._certifier.prolong(self._node.world, message.certificate):
                link.send(gateway.Certified(message.peer, prolonged))
        else:
            self._step(self._node.on_gateway, id(link), message)

    def _on_close(self, link: Link[gateway.FromFront]) -> None:
        self._links.pop(id(link), None)
        self._watchers.pop(id(link), None)
        self._signed.pop(id(link), None)
        self._node.on_gateway_closed(id(link))
