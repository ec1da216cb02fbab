"""The real API, its TLS and its link to the store, in front of scripted services, on a loop in a background thread."""

import asyncio
import threading
import time
from contextlib import ExitStack, contextmanager
from http.client import HTTPSConnection

import msgspec
import pytest
import uvloop

from rollcall.client import Client
from rollcall.common import config
from rollcall.common.net import tls
from rollcall.model import views
from rollcall.model.protocol.api import SOCKET
from rollcall.model.recovery import Recovery
from rollcall.model.replicas import Members
from rollcall.replica.api.board import Board
from rollcall.replica.api.bridge import Bridge
from rollcall.replica.api.proxy import Proxy, StoreLink
from rollcall.replica.api.server import serve
from rollcall.replica.log.admin import socket_address
from rollcall.replica.server import layout
from tests.ports import own_ports

ERA = "era0123456789abcdef"


def make_site(directory, size=3, **options):
    host, port = own_ports()
    return layout.init(directory, layout.place([host] * size, port), **options)


def status(**changes):
    fields = {
        "replica": views.ReplicaView(replica=0, role="leader", term=1, leader=0, serving=True),
        "stale": False,
        "index": 7,
        "store": "s",
        "phase": "settled",
        "settled": True,
        "cloud": "open",
        "backup": "",
        "backup_missing": [],
        "scopes_behind": False,
        "conflicts_behind": False,
        "hosts_whole": True,
        "returning": False,
        "backup_foreign": [],
        "next_backup": "",
        "sample": None,
        "trial": None,
        "next_backup_missing": [],
        "next_backup_lacks": [],
        "waits": [],
        "handback": "",
        "hosts": {"expected": 2},
        "rows": {"vms": 3},
        "scopes": {},
        "era": ERA,
    }
    required = (field.name for field in msgspec.structs.fields(views.Status) if field.required)
    return views.Status(**dict.fromkeys(required, 0) | fields | changes)


async def hang(*_):
    await asyncio.Event().wait()


class Scripted:
    """`script[method]` is a value to return, an exception to raise or an async function to run."""

    def __init__(self):
        self.calls, self.refusals, self.revoked_serials, self.serving = [], [], set(), True
        self.chunks = [b"first", b"second"]
        self.script = {
            "status": status(),
            "era": ERA,
            "read": self._echo,
            "provision": views.Provisioned(vm="vm", outcome="created", host="h1", port="p", ip="10.0.0.2"),
            "queue_page": self._queue_page,
            "backup_part": None,
            **dict.fromkeys(
                ("members", "change_members"), Members(configuration=0, members=[], removed=[], waiting_for="")
            ),
            "recovery": Recovery(stage="under-way", steps=[], left_s=0),
            "port_states": views.PortStates(up=[], down=[]),
            **dict.fromkeys(("losses", "write_off"), views.Losses(hosts=[], racks=[], unheard=0, counts={}, vms=[])),
            **dict.fromkeys(("decide", "rebuild"), views.Decided(index=8, summary="Done.", count=1)),
            **{name: [] for name in ("hosts", "scopes", "queue", "audit", "search", "reservations")},
        }

    async def _echo(self, ref):
        return views.Reading(kind=ref.kind, id=ref.id, within=ref.within, state="live")

    async def _queue_page(self, wanted):
        items = [item for item in self.script["queue"] if wanted.item in ("", item.id)]
        troubles = sum(item.count for item in items if item.cause in ("conflict", "moving"))
        return views.QueuePage(
            index=7, total=len(items), troubles=troubles, items=items[wanted.offset :][: wanted.limit]
        )

    def replica(self):
        return msgspec.structs.replace(status().replica, serving=self.serving)

    async def catch_up(self):
        pass

    def revocations(self):
        return self.revoked_serials

    async def read_together(self, refs):
        return await asyncio.gather(*map(self.read, refs), return_exceptions=True)

    def turned_away(self, peer, reason):
        self.refusals.append((peer, reason))

    async def export(self):
        for chunk in self.chunks:
            if isinstance(chunk, Exception):
                raise chunk
            yield chunk

    snapshot = export

    def got(self, method):
        return [arguments for name, arguments in self.calls if name == method]

    def __getattr__(self, method):
        async def run(*arguments, serial="", since=0):
            self.calls.append((method, arguments))
            step = self.script[method]
            if isinstance(step, Exception):
                raise step
            return await step(*arguments) if callable(step) else step

        return run


class Replicas:
    def __init__(self, site, loop, stack):
        self.site, self._loop, self._stack = site, loop, stack
        self.services = [Scripted() for _ in site.replicas]
        self.configs = [config.load(site.server_config(n), config.ServerConfig) for n in range(3)]
        self._running, self.bridges, self.links = {}, {}, {}
        for number in range(3):
            self.start(number)

    def run(self, work):
        return asyncio.run_coroutine_threadsafe(work, self._loop).result(30)

    def start(self, number):
        async def start():
            await self.start_store(number)
            self.links[number] = link = StoreLink(number, 3)
            link.open(socket_address(self.configs[number].data, SOCKET))
            while not link.pid:
                await asyncio.sleep(0.002)
            certificate = tls.own_certificate(self.configs[number].credentials)
            return await serve(Proxy(link), link, Board(1).take(0), self.configs[number], certificate)

        self._running[number] = self.run(start())

    async def start_store(self, number):
        address = socket_address(self.configs[number].data, SOCKET)
        self.bridges[number] = await Bridge(self.services[number]).start(address)

    async def stop_store(self, number):
        self.bridges[number].close()

    def stop(self, *numbers):
        async def stop(number):
            await self._running.pop(number).close()
            self.links[number].close()
            await self.stop_store(number)

        for number in numbers or list(self._running):
            self.run(stop(number))

    def script(self, **steps):
        for service in self.services:
            service.script.update(steps)

    def got(self, method):
        return [arguments for service in self.services for arguments in service.got(method)]

    def client(self, role="operate", timeout_s=20):
        return self._stack.enter_context(Client.from_file(self.site.client_config(role), timeout_s))

    def connection(self, credentials=None):
        credentials = credentials or self.site.client_config().parent / "credentials"
        context = tls.context(credentials, server=False)
        connection = HTTPSConnection(self.site.replicas[0].api, context=context, timeout=20)
        self._stack.callback(connection.close)
        return connection

    def ask(self, method, target, body=None, headers=None, connection=None):
        connection = connection or self.connection()
        connection.request(method, target, body, headers or {"Content-Type": "application/json"})
        response = connection.getresponse()
        return response, response.read()


async def _cancel_the_rest():
    tasks = asyncio.all_tasks() - {asyncio.current_task()}
    for task in tasks:
        task.cancel()
    await asyncio.gather(*tasks, return_exceptions=True)


@contextmanager
def scripted_replicas(directory):
    loop = uvloop.new_event_loop()
    thread = threading.Thread(target=loop.run_forever, daemon=True)
    thread.start()
    with ExitStack() as stack:
        replicas = Replicas(make_site(directory), loop, stack)
        yield replicas
    replicas.stop()
    replicas.run(_cancel_the_rest())
    loop.call_soon_threadsafe(loop.stop)
    thread.join()
    loop.close()


def eventually(condition, seconds=30):
    deadline = time.monotonic() + seconds
    while not (found := condition()):
        assert time.monotonic() < deadline, "timed out"
        time.sleep(0.02)
    return found


@pytest.fixture
def replicas(tmp_path):
    with scripted_replicas(tmp_path / "site") as running:
        yield running
