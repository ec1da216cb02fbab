"""The drivers, over real TLS on loopback."""

import asyncio
import os
import socket
import subprocess
import sys
import threading
import time
from contextlib import asynccontextmanager
from itertools import pairwise, product
from pathlib import Path

import pytest
import uvloop

from rollcall.agent.core import core
from rollcall.agent.core.memory import PAGE_BYTES, Memory, decode, encode
from rollcall.agent.driver import Agent, Observer, Route, Savers
from rollcall.agent.memory import MEMORY_FILE, StateFile, write_memory
from rollcall.common.config import AgentConfig, GatewayConfig, split_address
from rollcall.common.net import tls
from rollcall.common.net.link import Link
from rollcall.common.net.pki import Authority
from rollcall.common.net.versions import AGENTS, GATEWAYS
from rollcall.gateway.driver import Gateway
from rollcall.model.protocol.agent import (
    SLOT_BYTES,
    Blinded,
    Command,
    Declined,
    FromAgent,
    Held,
    Hello,
    Order,
    Position,
    Report,
    Reset,
    ToAgent,
)
from rollcall.model.protocol.gateway import MAX_FRAME_BYTES, Attach, Closed, FromGateway, Opened, Turned
from rollcall.model.signed import Generation, sign
from tests.agent.fakes import Machine, Store, bindings, flat, guest
from tests.ports import own_ports


def free_address():
    return "{}:{}".format(*own_ports())


async def until(condition, timeout_s=30):
    async with asyncio.timeout(timeout_s):
        while not condition():
            await asyncio.sleep(0.01)


class Recorder(Observer):
    def __init__(self):
        self.commands, self.messages = [], []

    def command(self, link, sender, order, accepted, reason):
        self.commands.append((link, sender.role, order.id, accepted, reason))

    def received(self, link, message):
        self.messages.append(message)


class Cut(Route):
    def __init__(self):
        self.whole, self.held = asyncio.Event(), []
        self.whole.set()

    async def dialling(self):
        await self.whole.wait()

    def outbound(self, deliver):
        deliver() if self.whole.is_set() else self.held.append(deliver)

    inbound = outbound

    def heal(self):
        self.whole.set()
        while self.held:
            self.held.pop(0)()


class Site:
    def __init__(self, folder):
        self.folder, self.authority = folder, Authority.create()
        self.store = Store(signed_at=time.time(), key=self.authority.operator_key)
        self.attached, self.closers = {}, []

    def credentials(self, role, name, authority=None):
        path = self.folder / f"{role}-{name}"
        if not path.exists():
            (authority or self.authority).issue(path, role, name)
        return path

    async def serve(self, role, kinds, on_message):
        context = tls.context(self.credentials(role, "0"), server=True)
        version = AGENTS if kinds is FromAgent else GATEWAYS
        server = await asyncio.get_running_loop().create_server(
            lambda: Link(kinds, MAX_FRAME_BYTES, on_message, version=version), "127.0.0.1", 0, ssl=context
        )
        self.closers.append(server.close)
        return f"127.0.0.1:{server.sockets[0].getsockname()[1]}"

    def on_message(self, link, message):
        if isinstance(message, Attach):
            self.attached[message.gateway] = link
        for reply in self.store.handle(message):
            link.send(reply)
        self.feed()

    def feed(self):
        for gateway, feed in self.store.feeds().items():
            self.attached[gateway].send(feed)

    def start_gateway(self, stores):
        address = free_address()
        gateway = Gateway(
            GatewayConfig(credentials=self.credentials("gateway", "g"), stores=stores, listen_agents=address)
        )
        gateway.start()
        self.closers.append(gateway.stop)
        return gateway, address

    def start_agent(self, machine, host="hv", gateways=None, **hooks):
        config = AgentConfig(
            credentials=self.credentials("agent", host),
            host=host,
            gateways=gateways or [self.address],
            state=self.folder / f"state-{host}",
        )
        machine.told = None
        agent = Agent(config, machine, machine, **hooks)
        agent.start()
        self.closers.append(agent.kill)
        return agent

    async def dial(self, credentials):
        heard = []
        link = Link(ToAgent, MAX_FRAME_BYTES, lambda _, message: heard.append(message), version=AGENTS)
        context = tls.context(credentials, server=False)
        await asyncio.get_running_loop().create_connection(lambda: link, *split_address(self.address), ssl=context)
        self.closers.append(link.close)
        return link, heard

    async def has(self, machine, host="hv"):
        await until(lambda: self.store.rows.get(host) == machine.rows)


@asynccontextmanager
async def running(folder):
    site = Site(folder)
    errors = []
    asyncio.get_running_loop().set_exception_handler(lambda _, context: errors.append(context))
    site.store_address = await site.serve("replica", FromGateway, site.on_message)
    site.gateway, site.address = site.start_gateway([free_address(), site.store_address])
    try:
        yield site
    finally:
        for close in reversed(site.closers):
            close()
        await site.gateway.wait()
    assert not errors


@pytest.fixture
def play(tmp_path):
    async def in_site(script):
        async with running(tmp_path) as site:
            await script(site)

    return lambda script: uvloop.run(in_site(script))


def test_agents_in_one_process_report_obey_and_die_one_by_one(play):
    async def script(site):
        machines = {f"hv{n}": Machine(f"hv{n}", guest(f"vm{n}", host=f"hv{n}")) for n in range(10)}
        machines["switch"] = Machine("switch", bindings(40_000, "switch"))
        agents = {host: site.start_agent(machine, host) for host, machine in machines.items()}
        for host, machine in machines.items():
            await site.has(machine, host)
        assert all(agent.connected for agent in agents.values())
        new = guest("new", "10.0.0.9", "hv1")
        site.store.order(Order("make", "create", "new", new), "hv1")
        site.feed()
        await until(lambda: site.store.outcomes())
        assert site.store.outcomes()["make"].done and flat(new) <= site.store.rows["hv1"]
        assert StateFile(site.folder / "state-hv1").read().generation == 100
        agents["hv2"].kill()
        await until(lambda: len(site.store.connections) == 10)
        assert [host for host, agent in agents.items() if not agent.connected] == ["hv2"]

    play(script)


def test_an_action_that_times_out_is_reported_as_uncertain(play):
    def ask_in_vain(action, rows):
        raise TimeoutError("not yet")

    async def script(site):
        machine = Machine()
        machine.act = ask_in_vain
        site.start_agent(machine)
        await site.has(machine)
        site.store.order(Order("make", "create", "new", guest("new", "10.0.0.9")), "hv")
        site.feed()
        await until(lambda: site.store.outcomes())
        assert site.store.outcomes()["make"].reason == "uncertain: not yet"

    play(script)


def test_a_store_that_refuses_or_takes_a_knock_counts_as_reachable(play):
    async def script(site):
        with socket.create_server(("127.0.0.1", 0)) as hung:
            stores = [site.store_address, free_address(), f"127.0.0.1:{hung.getsockname()[1]}"]
            gateway, _ = site.start_gateway(stores)
            await until(lambda: gateway.core.uplink.registered)
            answered = set()
            gateway.core.knock_answered = answered.add
            site.store.handle = lambda message: []
            await until(lambda: answered == set(stores))

    play(script)


def test_a_restarted_agent_recalls_what_the_store_holds(play):
    async def script(site):
        machine, recorder = Machine("hv", bindings(30_000)), Recorder()
        agent = site.start_agent(machine)
        await site.has(machine)
        agent.kill()
        machine.rows |= flat(guest("new", "192.168.0.1"))
        site.start_agent(machine, observer=recorder)
        await site.has(machine)
        assert any(isinstance(message, Held) for message in recorder.messages)

    play(script)


def test_a_cut_resets_no_connection_and_a_healed_agent_returns(play):
    async def script(site):
        machine, route = Machine(), Cut()
        agent = site.start_agent(machine, route=route)
        await site.has(machine)
        route.whole.clear()
        machine.change(added=guest("dark"))
        await until(lambda: not agent.connected)
        assert not site.store.logged(Closed) and site.store.rows["hv"] != machine.rows
        route.heal()
        await site.has(machine)
        await until(lambda: len(site.store.connections) == 1)

    play(script)


def test_an_agent_passes_over_gateways_that_refuse_or_never_answer(play):
    async def script(site):
        with socket.create_server(("127.0.0.1", 0)) as stopped:
            others = [free_address(), f"127.0.0.1:{stopped.getsockname()[1]}"]
            machines = {f"hv{n}": Machine(f"hv{n}") for n in range(8)}
            for host, machine in machines.items():
                site.start_agent(machine, host, gateways=[*others, site.address])
            for host, machine in machines.items():
                await site.has(machine, host)

    play(script)


def test_commands_on_a_second_link_are_refused_and_observed(play):
    async def script(site):
        machine, recorder = Machine("hv", guest("old")), Recorder()

        def zombie(link, message):
            if isinstance(message, Hello):
                link.send(Command(1, 9, 1, Position(), Order("evil", "delete", "old", guest("old"))))

        agent = site.start_agent(machine, observer=recorder)
        await site.has(machine)
        link = agent.add_link([await site.serve("gateway", FromAgent, zombie)])
        await until(lambda: recorder.commands)
        agent.remove_link(link)
        assert recorder.commands[0] == (link, "gateway", "evil", False, "older-generation")
        assert not machine.acts and agent.connected

    play(script)


def test_an_agent_talks_to_no_server_that_is_not_a_gateway(play):
    async def script(site):
        heard, machine = [], Machine()
        impostor = await site.serve("read", FromAgent, lambda _, message: heard.append(message))
        agent = site.start_agent(machine)
        agent.add_link([impostor])
        await site.has(machine)
        await asyncio.sleep(0.3)
        assert not heard

    play(script)


def test_wrong_roles_names_and_sizes_are_turned_away_and_logged(play):
    async def script(site):
        reader, _ = await site.dial(site.credentials("read", "alice"))
        liar, heard = await site.dial(site.credentials("agent", "liar"))
        liar.send(Hello("hv", "boot", 1, 0, 0))
        greedy, _ = await site.dial(site.credentials("agent", "greedy"))
        greedy.send(Report(1, 1, b"", b"", added=[bytes(SLOT_BYTES)]))
        await until(lambda: len(site.store.logged(Turned)) == 3 and not reader.open and not greedy.open)
        await until(lambda: any(isinstance(message, Reset) and message.error for message in heard))
        assert {item.peer for item in site.store.logged(Turned)} == {"alice", "liar", "greedy"}
        assert not site.store.logged(Opened)

    play(script)


def test_a_certificate_from_another_authority_gets_no_further_than_the_handshake(play):
    async def script(site):
        foreign = site.credentials("agent", "foreign", Authority.create("other"))
        (foreign / "ca.pem").write_bytes((site.credentials("agent", "hv") / "ca.pem").read_bytes())
        link, heard = await site.dial(foreign)
        link.send(Hello("foreign", "boot", 1, 0, 0))
        await until(lambda: not link.open)
        assert not heard and not site.store.items

    play(script)


def test_a_hung_probe_blinds_the_agent_without_stopping_its_loop(play, monkeypatch):
    monkeypatch.setattr(core, "SCAN_DEADLINE_S", 0.5)

    class Hanging(Machine):
        blocking, answers = True, threading.Event()

        def scan(self):
            self.answers.wait()
            return super().scan()

    async def script(site):
        machine = Hanging()
        site.start_agent(machine)
        await until(lambda: site.store.logged(Blinded))
        assert not site.store.rows
        machine.answers.set()
        await site.has(machine)

    play(script)


def test_agents_that_share_savers_start_no_thread_and_are_not_held_up_by_hung_probes(play):
    class Hanging(Machine):
        blocking, began, answers = True, threading.Event(), threading.Event()

        def scan(self):
            self.began.set()
            self.answers.wait()
            return super().scan()

    async def script(site):
        savers = Savers(1)
        site.start_agent(hung := Hanging(), savers=savers)
        await until(hung.began.is_set)
        threads = set(threading.enumerate())
        machines = {f"hv{n}": Machine(f"hv{n}", guest(f"vm{n}", host=f"hv{n}")) for n in range(10)}
        for host, machine in machines.items():
            site.start_agent(machine, host, savers=savers)
        for host, machine in machines.items():
            await site.has(machine, host)
            assert StateFile(site.folder / f"state-{host}").read().generation == 100
        assert set(threading.enumerate()) <= threads
        hung.answers.set()
        await site.has(hung)

    play(script)


def test_a_save_that_finds_no_thread_is_tried_again(play, monkeypatch):
    def exhausted(_):
        raise RuntimeError("can't start new thread")

    async def script(site):
        machine = Machine()
        await until(lambda: site.store.gateways)
        with monkeypatch.context() as patch:
            patch.setattr(threading.Thread, "start", exhausted)
            site.start_agent(machine)
            await until(lambda: site.store.logged(Blinded))
        await site.has(machine)

    play(script)


def test_a_link_removed_at_any_point_of_its_handshake_leaves_no_trace(play):
    async def script(site):
        machine, address = Machine(), await site.serve("gateway", FromAgent, lambda link, message: None)
        agent = site.start_agent(machine)
        await site.has(machine)
        for turns in range(30):
            link = agent.add_link([address])
            for _ in range(turns):
                await asyncio.sleep(0)
            agent.remove_link(link)
        await asyncio.sleep(0.1)
        assert agent.connected

    play(script)


def test_damage_to_the_state_file_never_reads_as_a_different_memory(tmp_path):
    memory = Memory(9, "old", Position(5000, b"nonce"), 3)
    assert StateFile(tmp_path / "state").read() is None
    for written in (Memory(8, "older", Position()), memory):
        write_memory(tmp_path / "state", written)
        assert StateFile(tmp_path / "state").read() == written
    path = tmp_path / "state" / MEMORY_FILE
    before, slot = encode(2, Memory(8, "older", Position())), encode(3, memory)
    for place in range(0, len(slot), 3):
        flipped = slot[:place] + bytes([slot[place] ^ 1]) + slot[place + 1 :]
        assert decode(before + flipped) == (3, memory)
        page = flipped[place // PAGE_BYTES * PAGE_BYTES :][:PAGE_BYTES]
        assert decode(4 * page) is decode(slot[: place % PAGE_BYTES]) is None
    path.write_bytes(4 * page)
    assert StateFile(tmp_path / "state").read() is None


def test_a_save_syncs_once_and_leaves_the_last_one_alone(tmp_path, monkeypatch):
    memories = [Memory(number, "ours", Position()) for number in range(6)]
    path, synced = tmp_path / MEMORY_FILE, []
    write_memory(tmp_path, memories[0])
    monkeypatch.setattr(os, "fdatasync", lambda _: synced.append(path.read_bytes()))
    for old, new in pairwise(memories):
        if old.generation % 3 == 0:  # As after a restart.
            state = StateFile(tmp_path)
            assert state.read() == old
        before = path.read_bytes()
        state.write(new)
        after = synced.pop()
        assert not synced and StateFile(tmp_path).read() == new
        pages = [(before[at : at + PAGE_BYTES], after[at : at + PAGE_BYTES]) for at in range(0, len(after), PAGE_BYTES)]
        choices = [[was] if was == now else [was, now, now[:512] + bytes(PAGE_BYTES - 512)] for was, now in pages]
        assert {decode(b"".join(torn)).memory for torn in product(*choices)} == {old, new}


@pytest.mark.parametrize("doubt", ["one bad copy", "format 1", "a failed sync", "no file"])
def test_the_state_file_is_overwritten_only_while_the_other_slot_is_sound(tmp_path, monkeypatch, doubt):
    def fail(_):
        raise OSError("the disk is failing")

    old, new = Memory(8, "old", Position()), Memory(9, "new", Position())
    path, state = tmp_path / MEMORY_FILE, StateFile(tmp_path)
    write_memory(tmp_path, old)
    if doubt == "one bad copy":
        path.write_bytes(path.read_bytes()[:-4] + b"torn")
    elif doubt == "format 1":
        path.write_bytes((Path(__file__).parents[1] / "formats/0.3.0/agent/memory").read_bytes())
    assert state.read()
    monkeypatch.setattr(os, "fdatasync", fail)  # Replacing the file does not use it.
    if doubt == "a failed sync":
        with pytest.raises(OSError, match="failing"):
            state.write(old)
    elif doubt == "no file":
        path.unlink()
    state.write(new)
    assert path.read_bytes() == encode(0, new) + encode(1, new)


def test_the_agent_imports_no_numpy():
    code = "import sys, rollcall.agent.driver; sys.exit('numpy' in sys.modules)"
    assert subprocess.run([sys.executable, "-c", code], check=False).returncode == 0


@pytest.mark.parametrize("memory", ["lost", "old"])
def test_an_agent_obeys_no_replaced_store_whatever_becomes_of_its_memory(play, memory):
    async def script(site):
        machine, state, first = Machine("hv"), site.folder / "state-hv", site.store.generation

        async def run_until(condition):
            site.store.items.clear()
            agent = site.start_agent(machine)
            await until(condition)
            agent.kill()
            await until(lambda: not site.store.connections)

        await run_until(lambda: site.store.logged(Report))
        old = (state / MEMORY_FILE).read_bytes()
        site.store.generation = sign(Generation(101, "successor", time.time()), site.authority.operator_key)
        await run_until(lambda: site.store.logged(Report))
        (state / MEMORY_FILE).write_bytes(old if memory == "old" else b"")
        site.store.generation = first
        await run_until(lambda: site.store.logged(Report) or site.store.logged(Declined))
        assert not site.store.logged(Report)
        assert {(each.code, each.generation) for each in site.store.logged(Declined)} == {("older-generation", 101)}

    play(script)
