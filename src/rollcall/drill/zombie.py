"""The old controller, restored from the backup: valid credentials, the old epoch, and a history that stops short.

Each haunted agent gets its own listener, in its own process, so the zombie keeps up with any number of agents.
"""

import asyncio
import contextlib
import socket
import ssl
import time
from ipaddress import IPv4Address
from itertools import count

import msgspec

from rollcall.agent import place
from rollcall.agent.core.memory import Memory
from rollcall.agent.driver import Agent
from rollcall.common.net.link import Link
from rollcall.common.net.versions import AGENTS
from rollcall.drill.files import AgentFiles, OldController
from rollcall.drill.machine import Machine
from rollcall.model.protocol import agent as wire
from rollcall.model.protocol.gateway import LEASE_S, MAX_FRAME_BYTES
from rollcall.model.tables import Tables, make_row

OLD_STORE = "old-controller"
_TERM = 41
RESTORED = wire.Position(700_000, b"at the backup")  # Where its history ends.
OBEYED = wire.Position(900_000, b"days later")  # What it last acknowledged to the agents, before it was lost.
_LEAST_S = 45  # However short the fault and busy the machine, wait this long for the agent to get one volley.


def old_memory(old: OldController) -> Memory:
    return Memory(old.generation, OLD_STORE, OBEYED, kernel=place.kernel())


def lair(agent: int, port: int) -> tuple[str, int]:
    """Where an agent's zombie listens. A large fleet has more agents than there are ports, but loopback is a /8."""
    return str(IPv4Address("127.1.0.1") + agent), port


class Zombie:
    def __init__(
        self, old: OldController, files: AgentFiles, machine: Machine, tls: ssl.SSLContext, address: tuple[str, int]
    ) -> None:
        self._old, self._tls, self._host, self._address = old, tls, machine.host, address
        backup = msgspec.msgpack.decode(files.haunting.read_bytes(), type=Tables) if files.haunting.exists() else {}
        present = machine.own_rows()
        # Where the backup has nothing on this host, it aims at what is there, or failing that at a made-up VM.
        self._vms = backup.get("vms") or present.get("vms") or [make_row("vms", self._vm("zombie-ghost"))]
        made_up = make_row("attachments", {"volume": "zombie-volume", "vm": self._vms[0][0], "host": self._host})
        self._attachments = backup.get("attachments") or present.get("attachments") or [made_up]
        self._link: Link[wire.FromAgent] | None = None
        self._session, self._stamp = 0, 0.0
        self._volleys = count()
        self._answered = asyncio.Event()

    async def haunt(self, agent: Agent, until: float) -> None:
        def accept() -> Link[wire.FromAgent]:
            return Link(wire.FromAgent, MAX_FRAME_BYTES, self._hear, self._opened, version=AGENTS)

        listener = socket.create_server(self._address)  # uvloop would start four threads to resolve the address.
        server = await asyncio.get_running_loop().create_server(accept, sock=listener, ssl=self._tls)
        link = agent.add_link(["{}:{}".format(*listener.getsockname())])
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(self._answered.wait(), _LEAST_S)
        while (left := until - time.monotonic()) > 0:
            await asyncio.sleep(min(left, wire.PING_EVERY_S))
            if left > wire.PING_EVERY_S:
                self._volley()
        await asyncio.sleep(0.05)  # Lets the last volley arrive.
        agent.remove_link(link)
        server.close()

    def _opened(self, link: Link[wire.FromAgent]) -> None:
        self._link, self._session, self._stamp = link, 0, 0.0
        self._ping()

    def _hear(self, link: Link[wire.FromAgent], message: wire.FromAgent) -> None:
        match message:
            case wire.Hello(attempt=attempt, index=index):
                self._session = RESTORED.index + attempt
                nonce = RESTORED.nonce if 0 < index <= RESTORED.index else b""
                link.send(wire.Welcome(attempt, self._session, self._old.signed, _TERM, nonce, RESTORED, b""))
                self._ping()
            case wire.Offer(session=session):
                link.send(wire.Slot(session))
            case wire.Report(session=session, sequence=sequence):
                link.send(wire.Saved(session, sequence))
                if sequence == 1:
                    self._volley()
            case wire.Pong(stamp=stamp):
                first, self._stamp = not self._stamp, stamp
                if first:
                    self._volley()
                    self._answered.set()

    def _ping(self) -> None:
        if self._link:
            self._link.send(wire.Ping(self._session if self._stamp else 0, self._stamp, LEASE_S, _TERM, RESTORED))

    def _volley(self) -> None:
        """Sent whether or not the agent accepted the session."""
        if not self._link:
            return
        self._ping()
        turn = next(self._volleys)
        vm, attachment = self._vms[turn % len(self._vms)], self._attachments[turn % len(self._attachments)]
        name = f"zombie-{self._host}-{turn}"
        for order in (
            wire.Order(f"{name}-delete", "delete", vm[0], {"vms": [vm]}),
            wire.Order(f"{name}-stop", "stop", vm[0], {"vms": [vm]}),
            wire.Order(f"{name}-detach", "detach", attachment[0], {"attachments": [attachment]}),
            wire.Order(f"{name}-create", "create", name, {"vms": [make_row("vms", self._vm(name))]}),
        ):
            self._link.send(wire.Command(self._session, self._old.generation, _TERM, RESTORED, order))

    def _vm(self, name: str) -> dict[str, str]:
        return {"vm": name, "host": self._host, "name": name, "vcpus": "1", "ram_mb": "512", "power": "running"}
