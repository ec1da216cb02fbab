"""Real log processes on loopback, with a minimal store for each."""

import asyncio
import socket
import subprocess
import sys
import zlib

from rollcall.common import config
from rollcall.common.net.link import Link
from rollcall.common.net.pki import Authority
from rollcall.model.protocol.log import (
    Applied,
    AskIndex,
    Committed,
    IndexIs,
    LogStatus,
    Propose,
    Released,
    Restore,
    Subscribe,
    ToStore,
)
from rollcall.replica.control.inbox import Inbox
from rollcall.replica.log import admin

_MAIN = """
import sys, pathlib, rollcall.common.config as c, rollcall.replica.log.process as p
p.run(c.load(pathlib.Path(sys.argv[1]), c.ServerConfig))
"""


async def until(condition, seconds=60):
    async with asyncio.timeout(seconds):
        while not condition():
            await asyncio.sleep(0.005)


def reserve_port():
    """Bound but not listening: a replica can listen here, yet the kernel gives the port to nobody else meanwhile."""
    holder = socket.socket()
    holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    holder.bind(("127.0.0.1", 0))
    return holder


class Store:
    """Keeps each entry's key, which is its first 24 bytes, and repeats a request until it is answered."""

    def __init__(self):
        self.link = Link(ToStore, 1 << 30, self._receive)
        self.status = LogStatus(-1, "rejoining", 0, None, False)
        self.index = 0
        self.keys, self.kinds, self.terms = {}, [], set()
        self.checksums = {}  # By key.
        self.restored = b""
        self._waiting = {}
        self._reads, self._inbox = 0, Inbox()

    def _receive(self, link, message):
        if isinstance(message, Committed | Restore | Released):
            self._inbox.put(message)
        else:
            self._take(link, message)
        while self._inbox.due:
            self._take(link, self._inbox.take())

    def _take(self, link, message):
        if isinstance(message, Committed):
            for entry in message.entries:
                self.index = entry.index
                self.terms.add(entry.term)
                if entry.kind == "data":
                    self.keys.setdefault(entry.data[:24], entry.index)
                    self.checksums[entry.data[:24]] = zlib.crc32(entry.data)
                    self._wake(entry.data[:24], entry.index)
                else:
                    self.kinds.append(entry.kind)
            link.send(Applied(self.index))
        elif isinstance(message, Restore):
            with open(message.path, "rb") as file:
                self.index, self.restored = message.index, file.read()
            link.send(Applied(self.index))
        elif isinstance(message, IndexIs):
            self._wake(message.id, message.index)
        else:
            self.status = message

    def _wake(self, key, index):
        if (waiter := self._waiting.get(key)) and not waiter.done():
            waiter.set_result(index)

    async def _ask(self, key, message, retry):
        waiter = self._waiting[key] = asyncio.get_running_loop().create_future()
        try:
            while not waiter.done():
                self.link.send(message)
                await asyncio.wait([waiter], timeout=retry)
        finally:
            del self._waiting[key]
        return waiter.result()

    async def write(self, data, retry=0.5):
        return await self._ask(data[:24], Propose(data), retry)

    async def read(self, retry=0.5):
        self._reads += 1
        return await self._ask(self._reads, AskIndex(self._reads), retry)


class Proxy:
    """Forwards one port. A connection that it has once swallowed stays dead, without a reset."""

    def __init__(self, port):
        self.port = port
        self.swallowing = False
        self.writers = []

    async def serve(self, reader, writer):
        self.writers.append(writer)
        try:
            far_reader, far_writer = await asyncio.open_connection("127.0.0.1", self.port)
        except OSError:
            return writer.close()
        self.writers.append(far_writer)
        await asyncio.gather(self._pump(reader, far_writer), self._pump(far_reader, writer), return_exceptions=True)

    async def _pump(self, reader, writer):
        while (data := await reader.read(1 << 16)) and not self.swallowing:
            writer.write(data)
            await writer.drain()
        if not self.swallowing:
            writer.close()


class Cluster:
    def __init__(self, folder, size, proxied=False, prelude=""):
        self.folder, self.size, self.proxied, self.prelude = folder, size, proxied, prelude
        self.authority = Authority.create()
        self._servers = [reserve_port() for _ in range(size)]
        self.ports = [holder.getsockname()[1] for holder in self._servers]
        self.processes, self.stores, self.proxies = {}, {}, {}

    async def __aenter__(self):
        try:
            for number in range(self.size):
                await self.configure(number)
            await asyncio.gather(*(self.start(number) for number in range(self.size)))
            await self.serving()
        except BaseException:
            await self.__aexit__()
            raise
        return self

    async def __aexit__(self, *_):
        for number in list(self.processes):
            self.kill(number)
        for closable in [*self._servers, *(writer for proxy in self.proxies.values() for writer in proxy.writers)]:
            closable.close()
        await asyncio.sleep(0.05)

    def data(self, number):
        return self.folder / str(number) / "data"

    async def configure(self, number):
        ports = list(self.ports)
        for other in range(self.size) if self.proxied else ():
            proxy = self.proxies[number, other] = Proxy(ports[other])
            self._servers.append(await asyncio.start_server(proxy.serve, "127.0.0.1", 0))
            ports[other] = self._servers[-1].sockets[0].getsockname()[1]
        self.authority.issue(self.folder / str(number) / "credentials", "replica", str(number))
        settings = config.ServerConfig(
            replica=number,
            peers=[config.Peer(log=f"127.0.0.1:{port}", store="") for port in ports],
            listen_log=f"127.0.0.1:{self.ports[number]}",
            listen_store="",
            listen_api="",
            listen_agents="",
        )
        config.save(settings, self.folder / str(number) / "server.toml")
        admin.create(self.data(number), number, self.size, "test")

    def command(self, number):
        return [sys.executable, "-c", self.prelude + _MAIN, str(self.folder / str(number) / "server.toml")]

    async def start(self, number):
        with open(self.folder / f"{number}.out", "ab") as out:
            self.processes[number] = subprocess.Popen(self.command(number), stdout=out, stderr=out)
        await self.attach(number)

    async def attach(self, number):
        store = self.stores[number] = Store()
        async with asyncio.timeout(60):
            while not store.link.open:
                try:
                    address = admin.socket_address(self.data(number))
                    await asyncio.get_running_loop().create_unix_connection(lambda: store.link, address)
                except OSError:
                    await asyncio.sleep(0.01)
        store.link.send(Subscribe(0))

    def kill(self, number):
        process = self.processes.pop(number)
        process.kill()
        process.wait()
        self.stores.pop(number).link.close()

    def cut(self, number, swallowing=True):
        for pair, proxy in self.proxies.items():
            if number in pair:
                proxy.swallowing = swallowing

    async def serving(self):
        await until(lambda: all(store.status.serving for store in self.stores.values()))

    def roles(self):
        """The leader's number, then the followers'."""
        return sorted(self.stores, key=lambda number: self.stores[number].status.role != "leader")
