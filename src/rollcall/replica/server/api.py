"""One API process of a replica."""

import asyncio
import gc
from concurrent.futures import ThreadPoolExecutor
from typing import cast

import uvloop

from rollcall.common.config import ServerConfig
from rollcall.common.net import tls
from rollcall.common.net.directory import Directory
from rollcall.model.protocol.api import SOCKET
from rollcall.model.service import Service
from rollcall.replica.api.board import Board
from rollcall.replica.api.checked import Checked
from rollcall.replica.api.members import Membership
from rollcall.replica.api.parts import Parts
from rollcall.replica.api.proxy import Proxy, StoreLink
from rollcall.replica.api.server import serve
from rollcall.replica.log import revoked
from rollcall.replica.log.admin import socket_address


async def _main(config: ServerConfig, board: Board, first_certificate: bytes) -> None:
    asyncio.get_running_loop().set_default_executor(ThreadPoolExecutor(2))  # More would only each keep a heap.
    link = StoreLink(config.replica, Directory(config.credentials).count(len(config.peers)), revoked.read(config.data))
    link.open(socket_address(config.data, SOCKET))
    parts = Parts(cast(Service, Proxy(link)), socket_address(config.data))
    operator = tls.operator_public_key(config.credentials)
    service = Checked(link, parts, Membership(socket_address(config.data), operator), operator)
    await serve(cast(Service, service), link, board, config, first_certificate)
    gc.freeze()
    gc.set_threshold(5_000, 10, 100)
    await asyncio.Event().wait()


def run(config: ServerConfig, board: Board, slot: int, first_certificate: bytes) -> None:
    uvloop.run(_main(config, board.take(slot), first_certificate))
