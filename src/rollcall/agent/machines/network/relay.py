"""One agent reads all of OVN's port bindings, and tells each hypervisor of its own. See journal/reading-ovn.md.

A scan must show all that happened before it began. So requests are answered in rounds, each of which first catches up
with the southbound server. That costs the server one small query, however many hypervisors wait.
"""

import asyncio
import contextlib
import gc
import os
import resource
import socket
import ssl
import subprocess
import sys
import threading
import time
from collections import defaultdict
from dataclasses import dataclass
from typing import Any, Literal

import msgspec

from rollcall.agent.machines.network.cluster import CurrentSession
from rollcall.agent.machines.network.monitor import Session
from rollcall.agent.machines.network.ovsdb import QUERIES_AHEAD, ROWS_PER_QUERY, select
from rollcall.agent.machines.network.southbound import TIMEOUT_S, Binding, as_binding, blank_row, network_id
from rollcall.agent.machines.settings import Database
from rollcall.common.config import split_address
from rollcall.model.errors import BadInput
from rollcall.model.machine import Blind
from rollcall.model.northbound import Record, members, plain_row

_TABLE = "Port_Binding"
_ROUND_S = 1  # At most. While the table is being read, hypervisors are told so this often.
_MAX_REQUEST = 1 << 20
_BACKLOG = 4096
_PROGRAM = f"import sys; sys.path[:] = sys.argv[2:]; from {__name__} import serve; serve(int(sys.argv[1]))"
_STILL_READING = "the relay is still reading it"
_STARTS_WITHIN_S = 300  # Of a hypervisor's agent. They are started in no order.


class _Request(msgspec.Struct):
    id: int
    method: Literal["bindings-1"]
    params: tuple[frozenset[str] | None]  # The hypervisor's ports, unless they are as before.


class _Answer(msgspec.Struct, omit_defaults=True):
    bindings: dict[str, Binding] | None = None  # None if they are as before.
    trouble: str = ""


class Relayed:
    """A hypervisor's side. While the relay cannot answer, `trouble` says why and the last answer stands."""

    def __init__(self, relay: Database) -> None:
        self.trouble = ""
        self._relay = relay
        self._session: Session | None = None
        self._asked: set[str] | None = None
        self._bindings: dict[str, Binding] | None = None
        self._awaited_until = time.monotonic() + _STARTS_WITHIN_S

    def bindings(self, ports: set[str], hosts: int) -> dict[str, Binding]:
        deadline = time.monotonic() + TIMEOUT_S
        try:
            if self._session is None or not self._session.is_open:
                self._session, self._asked = Session(self._relay, "bindings", TIMEOUT_S, lambda _: None), None
            self._session.wait(deadline)
            self._session.ask("bindings-1", [None if ports == self._asked else sorted(ports)], self._take)
            self._asked = ports
            self._session.wait(deadline)
        except Blind as error:
            self.trouble = self.trouble or str(error)
        return self._bindings or {}

    def await_first_answer(self) -> None:
        """Without it each address is held in every subnet, and stays reserved there until an operator releases it."""
        if self._bindings is None and time.monotonic() < self._awaited_until:
            raise Blind(f"waiting for the first answer of OVN's relay at {self._relay.database}")

    def _take(self, result: Any) -> None:
        answer = msgspec.convert(result, _Answer)
        self.trouble = answer.trouble and (self.trouble or answer.trouble)
        if answer.trouble == _STILL_READING:
            self._awaited_until = time.monotonic() + _STARTS_WITHIN_S
        if answer.bindings is not None:
            self._bindings = answer.bindings


@dataclass
class _Hypervisor:
    ports: frozenset[str] = frozenset()
    told: tuple[object, int] = (None, 0)  # The mirror that last answered it, and that one's count of changes.


class _Mirror:
    """The whole table, by port. Good for one connection."""

    def __init__(self, server: Database) -> None:
        self._rows: dict[str, tuple[Record, str]] = {}  # By UUID, each with the port of a guest's that it belongs to.
        self._of_port: dict[str, list[str]] = defaultdict(list)
        self._networks: dict[str, str] = {}  # By datapath.
        self._physical: dict[str, set[str]] = defaultdict(set)  # By datapath, its localnet ports.
        self._wanted: set[str] = set()
        self._unnamed: set[str] = set()
        self._columns: list[str] = []
        self._identity = object()
        self._changes = self._all_changed_at = 0
        self._changed_at: dict[str, int] = {}
        self.session = CurrentSession(server, "OVN_Southbound", TIMEOUT_S, self._update)
        self.session.ask("get_schema", [self.session.schema], self._monitor)

    def _monitor(self, schema: Any) -> None:
        """The rows that exist already are fetched in portions. Each later change brings its whole row."""
        self._columns = list(blank_row(schema, _TABLE))
        request = {"columns": self._columns, "select": {"initial": False}}
        self.session.ask("monitor", [self.session.schema, None, {_TABLE: request}])
        self.session.select([select(_TABLE)], lambda rows: self._wanted.update(row["_uuid"] for row in rows))

    def catch_up(self, deadline: float) -> None:
        self.session.catch_up(deadline)
        while self._wanted or self._unnamed:
            if time.monotonic() > deadline:
                raise Blind(_STILL_READING)
            uuids, table = (self._wanted, _TABLE) if self._wanted else (self._unnamed, "Datapath_Binding")
            columns, then = (self._columns, self._keep) if self._wanted else (["external_ids"], self._name)
            portion = [uuids.pop() for _ in range(min(ROWS_PER_QUERY, len(uuids)))]
            self.session.select([select(table, *columns, _uuid=["uuid", uuid]) for uuid in portion], then)
            self.session.wait(deadline + _ROUND_S / 2, but=QUERIES_AHEAD if uuids else 0)

    def _update(self, tables: Any) -> None:
        for uuid, change in tables.get(_TABLE, {}).items():
            if "new" in change:
                self._keep([plain_row(change["new"]) | {"_uuid": uuid}])
            else:
                self._drop(uuid)

    def _keep(self, rows: list[Record]) -> None:
        for row in rows:
            self._drop(uuid := row["_uuid"])
            port = "".join(members(row["parent_port"])) or row["logical_port"]
            row["external_ids"] = {key: value for key, value in row["external_ids"].items() if "security_group" in key}
            self._rows[uuid] = row, port
            self._of_port[port].append(uuid)
            if row["datapath"] not in self._networks:
                self._unnamed.add(row["datapath"])
            self._note(uuid)

    def _drop(self, uuid: str) -> None:
        if uuid in self._rows:
            self._note(uuid)
            self._of_port[self._rows.pop(uuid)[1]].remove(uuid)

    def _note(self, uuid: str) -> None:
        """That the row has come, or is about to go."""
        row, port = self._rows[uuid]
        self._changes = self._changed_at[port] = self._changes + 1
        if row["type"] == "localnet":
            self._physical[row["datapath"]] ^= {uuid}
            self._all_changed_at = self._changes

    def _name(self, datapaths: list[Record]) -> None:
        self._networks |= {each["_uuid"]: network_id(each["external_ids"].get("name", "")) for each in datapaths}

    def answer(self, asker: _Hypervisor) -> _Answer:
        (mirror, told), asker.told = asker.told, (self._identity, self._changes)
        is_as_before = told == self._changes or all(self._changed_at.get(port, 0) <= told for port in asker.ports)
        if mirror is self._identity and told >= self._all_changed_at and is_as_before:
            return _Answer()
        rows = (self._rows[uuid][0] for port in asker.ports for uuid in self._of_port.get(port, ()))
        return _Answer(
            {
                row["logical_port"]: as_binding(row, network, bool(self._physical.get(row["datapath"])))
                for row in rows
                if (network := self._networks.get(row["datapath"]))
            }
        )


class Relay:
    """It serves for as long as the agent runs, and can change nothing.

    It has a process of its own. On a thread, it and the reading of the northbound database each waited for the other.
    """

    def __init__(self, listen: Database, southbound: Database) -> None:
        self._settings = msgspec.json.encode([listen, southbound]) + b"\n"
        self._process: subprocess.Popen[bytes] | None = None
        try:
            _tls(listen)
            address = split_address(listen.database.partition(":")[2])
            family = socket.AF_INET6 if ":" in address[0] else socket.AF_INET
            self._listener = socket.create_server(address, family=family, backlog=_BACKLOG)
        except (OSError, BadInput) as error:
            raise Blind(f"cannot relay OVN's bindings at {listen.database}: {error}") from error

    def keep_running(self) -> None:
        """Starts the process, unless it runs."""
        if self._process and self._process.poll() is None:
            return
        command = [sys.executable, "-Ic", _PROGRAM, str(number := self._listener.fileno()), *sys.path]
        self._process = subprocess.Popen(command, 0, stdin=subprocess.PIPE, pass_fds=[number], process_group=0)
        assert self._process.stdin
        self._process.stdin.write(self._settings)


def serve(listener: int) -> None:
    """Runs the relay's process, which ends with its input."""
    gc.set_threshold(100_000, 10, 100)  # Rows make no cycles.
    listen, southbound = msgspec.json.decode(sys.stdin.buffer.readline(), type=tuple[Database, Database])
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    threading.Thread(target=lambda: os._exit(len(os.read(0, 1))), daemon=True).start()
    asyncio.run(_Server(southbound).serve(socket.socket(fileno=listener), _tls(listen)))


class _Server:
    def __init__(self, southbound: Database) -> None:
        self._southbound = southbound
        self._mirror: _Mirror | None = None
        self._waiting: list[tuple[_Hypervisor, asyncio.Future[_Answer]]] = []
        self._is_asked = asyncio.Event()

    async def serve(self, listener: socket.socket, context: ssl.SSLContext | None) -> None:
        await asyncio.start_server(self._talk, sock=listener, ssl=context, limit=_MAX_REQUEST, backlog=_BACKLOG)
        while True:
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(self._is_asked.wait(), _ROUND_S)
            self._is_asked.clear()
            waiting, self._waiting = self._waiting, []
            answers = await asyncio.to_thread(self._round, [asker for asker, _ in waiting])
            for (_, future), answer in zip(waiting, answers, strict=True):
                future.set_result(answer)

    def _round(self, askers: list[_Hypervisor]) -> list[_Answer]:
        try:
            if self._mirror is None or not self._mirror.session.is_open:
                self._mirror = _Mirror(self._southbound)
            self._mirror.catch_up(time.monotonic() + _ROUND_S)
            return list(map(self._mirror.answer, askers))
        except Exception as error:
            if self._mirror and not isinstance(error, Blind):  # It may have taken half of an update.
                self._mirror.session.close()
            return [_Answer(trouble=str(error) or repr(error))] * len(askers)

    async def _talk(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        asker = _Hypervisor()
        with contextlib.closing(writer), contextlib.suppress(OSError, ValueError, msgspec.DecodeError):
            writer.get_extra_info("socket").setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
            while line := await reader.readline():
                request = msgspec.json.decode(line, type=_Request)
                if request.params[0] is not None:
                    asker = _Hypervisor(request.params[0])
                future = asyncio.get_running_loop().create_future()
                self._waiting.append((asker, future))
                self._is_asked.set()
                writer.write(msgspec.json.encode({"id": request.id, "result": await future}))
                await writer.drain()


def _tls(listen: Database) -> ssl.SSLContext | None:
    """It admits whom OVN's own servers would."""
    if not listen.database.startswith("ssl:"):
        return None
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.verify_mode = ssl.CERT_REQUIRED
    context.load_verify_locations(listen.ca_cert)
    context.load_cert_chain(listen.certificate, listen.private_key)
    return context
