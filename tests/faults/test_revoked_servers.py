"""Agents, gateways and clients stop talking to a server that the operator has revoked, also after a restart."""

import asyncio
import contextlib
import shutil
import socket
import ssl
import threading
from dataclasses import dataclass, field

import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec.structs import replace

from rollcall.agent.driver import Agent
from rollcall.agent.machines import open_machine
from rollcall.client import Client
from rollcall.client.aio import AsyncClient
from rollcall.common import config
from rollcall.common.config import AgentConfig, ClientConfig, GatewayConfig
from rollcall.common.net import pki, tls
from rollcall.common.net.link import frame
from rollcall.common.net.revocations import Revocations
from rollcall.common.net.versions import AGENTS
from rollcall.gateway.driver import Gateway
from rollcall.model import requests
from rollcall.model.errors import Forbidden
from rollcall.model.protocol import agent
from rollcall.model.signed import Revocation, sign
from tests.agent.test_drivers import free_address
from tests.faults.rig import until


@dataclass
class Stolen:
    """A replica's credentials on a server of the test's own. It notes what each caller says first."""

    address: str
    serial: str
    greeting: bytes = b""
    heard: list = field(default_factory=list)


@pytest.fixture
def stolen(shared_rig, tmp_path):
    who = shared_rig.cluster.authority.issue(tmp_path / "stolen", "replica", "0")
    context, listener = tls.context(tmp_path / "stolen", server=True), socket.create_server(("127.0.0.1", 0))
    server = Stolen(f"127.0.0.1:{listener.getsockname()[1]}", who.serial)

    def listen(plain, heard):
        said = b""
        with plain, contextlib.suppress(OSError), context.wrap_socket(plain, server_side=True) as secure:
            secure.sendall(server.greeting)
            said = secure.recv(65536)
        heard.append(said)

    def serve():
        with contextlib.suppress(OSError):
            while True:
                threading.Thread(target=listen, args=(listener.accept()[0], server.heard), daemon=True).start()

    threading.Thread(target=serve, daemon=True).start()
    yield server
    listener.shutdown(socket.SHUT_RDWR)
    listener.close()


def revoke(rig, serial):
    assert rig.command("revoke", serial)[0] == 0


def knows(credentials, serial):
    return serial in Revocations(credentials).serials


def run_until(start, condition):
    async def run():
        stop = start()
        try:
            await asyncio.to_thread(until, condition, "the condition", 60)
        finally:
            stop()

    asyncio.run(run())


def starter(rig, folder, role):
    """Gives what starts one that dials an address, and the address of an honest server."""
    rig.cluster.authority.issue(folder / "credentials", role, "visitor")

    def start_agent(address):
        # Its name is not its certificate's, so the store never counts it as a host.
        own = AgentConfig(credentials=folder / "credentials", host="x", gateways=[address], state=folder / "state")
        own.machine = {"kind": "hypervisor", "legacy": [], "sources": [{"type": "exec", "command": ["echo", "{}"]}]}
        (running := Agent(own, *open_machine(own))).start()
        return running.kill

    def start_gateway(address):
        own = GatewayConfig(credentials=folder / "credentials", stores=[address], listen_agents=free_address())
        (running := Gateway(own)).start()
        return running.stop

    replica = rig.cluster.replicas[0]
    return (start_agent, replica.agents) if role == "agent" else (start_gateway, replica.store)


@pytest.mark.parametrize("role", ["agent", "gateway"])
def test_it_learns_from_an_honest_server_and_says_nothing_to_the_revoked_one(shared_rig, stolen, tmp_path, role):
    start, honest = starter(shared_rig, tmp_path, role)
    stolen.greeting = frame(agent.Ping(0, 0, 0, 0, agent.Position()), AGENTS) if role == "agent" else b""
    run_until(lambda: start(stolen.address), lambda: any(stolen.heard))
    revoke(shared_rig, stolen.serial)
    run_until(lambda: start(honest), lambda: knows(tmp_path / "credentials", stolen.serial))
    stolen.heard = []
    run_until(lambda: start(stolen.address), lambda: len(stolen.heard) > 2)
    assert not any(stolen.heard)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/unheard-revocation.md")
def test_an_agent_that_has_met_no_honest_server_since_says_nothing_to_the_revoked_one(shared_rig, stolen, tmp_path):
    start, _ = starter(shared_rig, tmp_path, "agent")
    revoke(shared_rig, stolen.serial)
    run_until(lambda: start(stolen.address), lambda: any(stolen.heard) or len(stolen.heard) > 20)
    assert not any(stolen.heard)


@pytest.mark.parametrize("kind", [Client, AsyncClient])
def test_a_client_learns_from_any_answer_and_sends_the_revoked_server_nothing(shared_rig, stolen, tmp_path, kind):
    own = config.load(shared_rig.cluster.write_client(tmp_path / "reader", "read", "reader"), ClientConfig)

    def ask(servers):
        async def run():
            async with AsyncClient(replace(own, servers=servers)) as client:
                return await client.replica()

        if kind is AsyncClient:
            return asyncio.run(run())
        with Client(replace(own, servers=servers)) as client:
            return client.replica()

    ask([stolen.address, *own.servers])
    assert until(lambda: stolen.heard, "a request")[0].startswith(b"GET")
    revoke(shared_rig, stolen.serial)
    until(lambda: ask(own.servers) and knows(own.credentials, stolen.serial), "the client to learn")
    stolen.heard = []
    with pytest.raises(Forbidden) as refusal:
        ask([stolen.address])
    assert "is revoked" in refusal.value.evidence[0]
    assert ask([stolen.address, *own.servers]).serving
    assert not any(until(lambda: stolen.heard, "a connection"))


def test_a_client_gives_up_a_connection_that_is_open(shared_rig, tmp_path):
    rig = shared_rig
    own = config.load(rig.cluster.write_client(tmp_path / "reader", "read", "reader"), ClientConfig)
    own.servers = [rig.cluster.replicas[0].api]
    serial = pki.identity(pki.load_certificate(rig.cluster.server_config(0).parent / "credentials/cert.pem")).serial
    told = [sign(Revocation([serial]), rig.cluster.authority.operator_key)]

    async def run():
        async with AsyncClient(own) as later:
            with Client(own) as blocking:
                assert (await later.replica()).serving and blocking.replica().serving
                assert later.revocations.learn(told) and blocking.revocations.learn(told)
                with pytest.raises(Forbidden):
                    blocking.replica()
                with pytest.raises(Forbidden):
                    await later.replica()

    asyncio.run(run())


def test_only_the_operators_signature_revokes(shared_rig, tmp_path):
    shared_rig.cluster.authority.issue(tmp_path, "agent", "a")
    forged, true = (
        sign(Revocation(["ab"]), key)
        for key in (Ed25519PrivateKey.generate(), shared_rig.cluster.authority.operator_key)
    )
    with pytest.raises(Forbidden, match="did not sign"):
        shared_rig.client.decide(requests.Revoke(serials=["ab"], signed=forged))
    with pytest.raises(Forbidden, match="did not sign"):
        shared_rig.client.decide(requests.Revoke(serials=[], anew=[forged]))
    assert not Revocations(tmp_path).learn([forged]) and not knows(tmp_path, "ab")

    assert Revocations(tmp_path).learn([forged, true]) and not Revocations(tmp_path).learn([true])
    (saved,) = (tmp_path / "revocations").iterdir()
    saved.write_bytes(saved.read_bytes()[:-9])
    assert Revocations(tmp_path).learn([true]) and knows(tmp_path, "ab")

    shutil.rmtree(tmp_path / "revocations")
    (tmp_path / "revocations").touch()  # Nothing can be saved now.
    (unsaved := Revocations(tmp_path)).learn([true])
    with pytest.raises(ssl.SSLError, match="is revoked"):
        unsaved.check(tls.Identity("replica", "0", "ab"))
