"""What a shut gate lets through to a real ovsdb-server, however it is spelt."""

import asyncio
import contextlib
import json
import os
import signal
import tempfile
from dataclasses import replace
from pathlib import Path

import pytest

from rollcall.openstack.early import ovsdb
from rollcall.openstack.early.settings import NORTH, Remote
from tests.real.machines.ovsdb_servers import OvsdbServers

INSERT = {"op": "insert", "table": "Logical_Switch", "row": {"name": 'a"}\\'}}
SELECT = {"op": "select", "table": "Logical_Switch", "where": [["name", "!=", '"}{\\']], "columns": ["name"]}
REMOTE = Remote(NORTH, ("127.0.0.1", 6641))


def request(method, *params):
    return json.dumps({"id": 1, "method": method, "params": params})


WRITE, READ = request("transact", "OVN_Northbound", INSERT), request("transact", "OVN_Northbound", SELECT)
MONITOR = request("monitor_cond", "OVN_Northbound", "all", {"Logical_Switch": [{"columns": ["name"]}]})


@pytest.fixture
def ovn():
    with tempfile.TemporaryDirectory() as folder, contextlib.closing(OvsdbServers(Path(folder), "tcp")) as servers:
        servers.stored = (servers.folder / "nb0.db").read_bytes
        yield servers


@contextlib.asynccontextmanager
async def connection(ovn, remote=REMOTE, reader=os.getpid):
    relays, path = ovsdb.Relays(lambda: asyncio.sleep(0), lambda pid: pid == reader()), str(ovn.folder / "gate")
    server = await relays.listen(path, remote)
    answers, writer = await asyncio.open_unix_connection(path)
    with contextlib.closing(server), contextlib.closing(writer):
        yield relays, answers, writer


def exchange(ovn, text, size=1 << 16, opens_at=None):
    """Returns all that comes back until a last echo is answered, or the connection ends."""

    async def talk():
        async with connection(ovn) as (relays, reader, writer):
            said, heard = text + request("echo", "the end"), b""
            if opens_at is not None:
                writer.write((request("echo", "shut") + said[:opens_at]).encode())
                await reader.readuntil(b"shut")
                relays.is_open, said = True, said[opens_at:]
            for at in range(0, len(said), size):
                writer.write(said[at : at + size].encode())
                await asyncio.sleep(0)
            with contextlib.suppress(ConnectionError):
                while b"the end" not in heard and (data := await reader.read(1 << 16)):
                    heard += data
            return heard.decode()

    return asyncio.run(talk())


@pytest.mark.parametrize("size", [1, 7, 1 << 16])
def test_reads_pass_and_writes_are_refused_until_it_opens(ovn, size):
    before, heard = ovn.stored(), exchange(ovn, WRITE + READ, size)
    assert "gate is shut" in heard and '"rows":[]' in heard and "the end" in heard and ovn.stored() == before
    assert '"rows":[{' in exchange(ovn, WRITE + READ, size, opens_at=0) and ovn.stored() != before


def test_no_spelling_gets_a_write_or_a_lock(ovn):
    before = ovn.stored()
    for text in (
        request("transact", "OVN_Northbound", SELECT, INSERT),
        request("transact", INSERT),
        WRITE.replace('"op": "insert"', '"op": "select", "op": "insert"'),
        WRITE.replace('"op": "insert"', '"op": "insert", "op": "select"'),
        WRITE.replace('"method": "transact"', '"method": "transact", "method": "echo"'),
        WRITE.replace('"method": "transact"', '"method": "transact", "method": null'),
        WRITE.replace("transact", "\\u0074ransact"),
        WRITE.replace('"id": 1', '"id": null'),
        f"[{WRITE}]",
        f"}}{WRITE}",
        request("convert", "OVN_Northbound", {"name": "OVN_Northbound", "version": "1.0.0", "tables": {}}),
        request("lock", "ovn_db_inconsistencies_periodics"),
        request("steal", "ovn_db_inconsistencies_periodics"),
    ):
        assert "locked" not in exchange(ovn, text) and ovn.stored() == before, text


def test_a_write_that_began_while_it_was_shut_is_refused(ovn):
    before = ovn.stored()
    assert "gate is shut" in exchange(ovn, WRITE, opens_at=20) and ovn.stored() == before


@pytest.mark.parametrize("portion", [1, 50, 1 << 20])
def test_a_read_ends_with_the_clients_echo_and_later_changes_wait(ovn, portion, monkeypatch):
    monkeypatch.setattr(ovsdb, "_PORTION", portion)
    ovn.control("nb", "ls-add", "older")

    async def talk():
        async with connection(ovn) as (relays, reader, writer):
            writer.write(MONITOR.encode())
            heard = await reader.readuntil(b'"params": []}')
            ovn.control("nb", "ls-add", "newer")
            assert b"older" in heard and not relays.have_read(NORTH)
            writer.write(json.dumps({"id": json.loads(heard[heard.rindex(b"{") :])["id"], "result": []}).encode())
            (link,) = relays.links
            while link._waiting.empty() or not relays.have_read(NORTH):
                await asyncio.sleep(0.01)
            assert not reader._buffer
            relays.passes_updates.set()
            await reader.readuntil(b"newer")

    asyncio.run(talk())


def test_a_server_that_hangs_is_given_up(ovn):
    async def talk():
        async with connection(ovn, replace(REMOTE, patience_s=0.1)) as (_, reader, _):
            assert await reader.read() == b""

    ovn.processes["nb0"].send_signal(signal.SIGSTOP)
    asyncio.run(talk())


def test_no_program_but_a_worker_gets_a_copy(ovn):
    async def talk():
        async with connection(ovn, reader=os.getppid) as (_, reader, writer):
            writer.write(MONITOR.encode())
            assert b"older" not in await reader.read()

    ovn.control("nb", "ls-add", "older")
    asyncio.run(talk())
