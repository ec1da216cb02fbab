"""Sends an estate's requests, each at its time and without waiting for earlier ones, from processes of their own."""

import asyncio
import gc
import math
import subprocess
import sys
from collections import Counter
from collections.abc import Sequence
from pathlib import Path
from typing import Any

import msgspec
import uvloop

from rollcall.client.aio import AsyncClient
from rollcall.common import logs
from rollcall.drill.events import Request
from rollcall.drill.janitor import Child, Janitor, pipe
from rollcall.drill.progress import Progress
from rollcall.drill.waiting import Clock, DrillFailed, in_thread
from rollcall.drill.workers import cores
from rollcall.model.errors import BadInput, RollcallError
from rollcall.model.requests import Provision, Ref
from rollcall.model.views import Provisioned

Line = dict[str, Any]
_PER_PROCESS = 700  # Requests in the busiest second.
_PATIENCE_S = 30


class Load:
    def __init__(self, janitor: Janitor, client_config: Path, requests: Sequence[Request], progress: Progress) -> None:
        busiest = max(Counter(int(request.at) for request in requests).values(), default=0)
        count = min(math.ceil(busiest / _PER_PROCESS), max(1, cores() // 2))
        self._senders: list[Child] = []
        shares = _share_out(requests, count)
        for number in range(count):
            share = janitor.folder / f"requests-{number}"
            share.write_bytes(msgspec.json.encode(shares[number]))
            pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
            self._senders.append(janitor.start("rollcall.drill.load", client_config, share, progress.path, **pipes))

    async def ready(self) -> None:
        """Each sender has loaded its code, and has connections open."""
        for sender in self._senders:
            await _answer(sender)

    def play(self, clock: Clock) -> "asyncio.Task[list[Line]]":
        async def gather() -> list[Line]:
            shares = [await _answer(sender) for sender in self._senders]
            return sorted((line for share in shares for line in msgspec.json.decode(share)), key=lambda x: x["sent"])

        for sender in self._senders:
            pipe(sender.stdin).write(f"{clock.origin!r} {clock.waited_s!r}\n".encode())
            pipe(sender.stdin).close()
        return asyncio.create_task(gather())


def _terms(request: Request) -> bytes:
    return msgspec.json.encode(
        {name: str(value) for name, value in (request.provision or {}).items() if value}, order="sorted"
    )


def _share_out(requests: Sequence[Request], count: int) -> list[list[Request]]:
    """In turn, but provisions with the same terms go to one sender, which gives them one request id."""
    shares, senders = [list[Request]() for _ in range(count)], dict[bytes, int]()
    for turn, request in enumerate(requests):
        shares[(senders.setdefault(_terms(request), turn) if request.provision else turn) % count].append(request)
    return shares


async def _answer(sender: Child) -> bytes:
    if not (line := await in_thread(pipe(sender.stdout).readline)):
        raise DrillFailed("a process that sends the requests ended early")
    return line


class _Sender:
    """Has a client for each replica, which starts there and stays with whichever answered last."""

    def __init__(self, client_config: Path) -> None:
        first = AsyncClient.from_file(client_config, _PATIENCE_S)
        self._servers = list(first.config.servers)
        self._clients = [first, *(AsyncClient(first.config, _PATIENCE_S) for _ in self._servers[1:])]
        self.clock = Clock()
        self._times = Counter[bytes]()  # How often the estate asks for these terms.
        self._ids: dict[bytes, str] = {}  # Of those that it repeats, until that request has ended without a VM.

    async def warm_up(self, connections: int) -> None:
        for client, server in zip(self._clients, self._servers, strict=True):
            client.preferred = server
            await client.connect(connections)

    async def play(self, requests: Sequence[Request], progress: Progress) -> list[Line]:
        tasks = []
        self._times.update(_terms(request) for request in requests if request.provision)
        for turn, request in enumerate(requests):
            await self.clock.until(request.at)
            await progress.earlier_played(request.at)
            tasks.append(asyncio.create_task(self._send(request, turn)))
        lines = await asyncio.gather(*tasks)
        await asyncio.gather(*(client.close() for client in self._clients))
        return lines

    async def _send(self, request: Request, turn: int) -> Line:
        place = (turn if request.via is None else request.via) % len(self._clients)
        client = self._clients[place]
        if request.via is not None:
            client.preferred = self._servers[place]
        sent = self.clock.stamp()
        answer = await (_read(client, request.read) if request.read else self._provision(client, request))
        line = {"id": request.id, "sent": sent, "done": self.clock.stamp(), **answer}
        return line | {"via": self._servers.index(client.preferred) if client.preferred in self._servers else None}

    async def _provision(self, client: AsyncClient, request: Request) -> Line:
        try:
            wanted, terms = _provision_request(request.provision or {}), _terms(request)
            while (result := await self._ask(client, wanted, terms)).outcome == "lapsed":
                pass
        except RollcallError as error:  # The client raises only if no replica can have taken the request.
            return {
                "outcome": "refused",
                "reason": error.code,
                "host": "",
                "port": "",
                "ip": "",
                "detail": error.message,
            }
        reason, detail = (result.problem.code, result.problem.message) if result.problem else ("", result.proof)
        where = {"host": result.host, "port": result.port, "ip": result.ip}
        return {"outcome": result.outcome, "reason": reason, **where, "detail": detail}

    async def _ask(self, client: AsyncClient, wanted: Provision, terms: bytes) -> Provisioned:
        if self._times[terms] == 1:
            return await client.provision(wanted)
        id = self._ids.get(terms) or self._ids.setdefault(terms, await client.new_request_id())
        result = await client.provision(msgspec.structs.replace(wanted, request=id))
        if result.outcome in ("refused", "lapsed") and self._ids.get(terms) == id:
            del self._ids[terms]
        return result


async def _read(client: AsyncClient, wanted: dict[str, str]) -> Line:
    kind: Any = "ip" if "ip" in wanted else next(iter(wanted))
    try:
        reading = await client.read(Ref(kind=kind, id=wanted[kind], within=wanted.get("subnet", "")))
    except RollcallError as error:
        return {"state": None, "reason": error.code, "host": "", "detail": error.message}
    return {"state": reading.state, "reason": reading.reason, "host": reading.host, "index": reading.index}


def _provision_request(wanted: dict[str, Any]) -> Provision:
    known = {name: value for name, value in wanted.items() if value is not None and name in Provision.__struct_fields__}
    if not known.get("vm"):
        raise BadInput("a provision needs `vm`")
    try:
        return msgspec.convert(
            {name: value for name, value in known.items() if name != "request"}, Provision, strict=False
        )
    except msgspec.ValidationError as error:
        raise BadInput(str(error)) from error


async def _main(client_config: Path, share: Path, progress: Path) -> None:
    requests = msgspec.json.decode(share.read_bytes(), type=list[Request])
    sender = _Sender(client_config)
    await sender.warm_up(min(8, 1 + len(requests) // 50))
    gc.freeze()  # A full collection would hold up every request in flight.
    print("ready", flush=True)
    sender.clock.origin, sender.clock.waited_s = map(float, (await in_thread(sys.stdin.readline)).split())
    sys.stdout.buffer.write(msgspec.json.encode(await sender.play(requests, Progress(progress))) + b"\n")
    sys.stdout.buffer.flush()


if __name__ == "__main__":
    logs.setup("requests")
    uvloop.run(_main(*map(Path, sys.argv[1:])))
