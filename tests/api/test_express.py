"""Plain point reads bypass aiohttp. A caller must not be able to tell."""

import asyncio
import json
import re
import time
from random import Random

import pytest

from rollcall.api import express
from rollcall.api.routes import LANE_LIMITS
from rollcall.model.errors import Unavailable
from tests.api.scripted import eventually, hang

PLAIN = {"Accept": "*/*"}
UNUSUAL = {"X-Trace": "1"}
READ = "/v1/read?kind=vm&id=a%20b"


def request(id, more=""):
    return f"GET /v1/read?kind=vm&id={id} HTTP/1.1\r\nHost: h\r\n{more}\r\n".encode()


def raw(replicas):
    (connection := replicas.connection()).connect()
    return connection.sock


def ids_answered(sock, count):
    data = b""
    while len(ids := re.findall(rb'"id":"(\w+)"', data)) < count:
        data += (more := sock.recv(1 << 16))
        assert more
    return [id.decode() for id in ids]


@pytest.mark.parametrize(
    ("target", "step"),
    [(READ, None), ("/v1/read?kind=cat&id=1", None), (READ, Unavailable("no quorum")), (READ, KeyError("private"))],
)
def test_both_ways_give_the_same_answer(replicas, target, step):
    if step:
        replicas.script(read=step)
    answers = [replicas.ask("GET", target, headers=headers) for headers in (PLAIN, UNUSUAL)]
    assert [bool(response.getheader("Server")) for response, _ in answers] == [False, True]
    quick, usual = ((r.status, r.getheader("Content-Type"), r.getheader("Retry-After"), body) for r, body in answers)
    assert quick == usual


@pytest.mark.parametrize("role", ["agent", "gateway", "replica"])
def test_a_machines_certificate_cannot_read(replicas, tmp_path, role):
    replicas.site.authority.issue(tmp_path / "c", role, "someone")
    assert replicas.ask("GET", READ, headers=PLAIN, connection=replicas.connection(tmp_path / "c"))[0].status == 403
    assert replicas.services[0].refusals[0][0] == f"{role}/someone" and not replicas.got("read")


def test_a_revocation_learnt_during_the_read_withholds_it(replicas, tmp_path):
    who = replicas.site.authority.issue(tmp_path / "c", "read", "leaver")
    connection = replicas.connection(tmp_path / "c")
    assert replicas.ask("GET", READ, headers=PLAIN, connection=connection)[0].status == 200

    async def catch_up(_):
        replicas.services[0].revoked_serials.add(who.serial)

    replicas.script(read=catch_up)
    response, body = replicas.ask("GET", READ, headers=PLAIN, connection=connection)
    assert (response.status, json.loads(body)["code"]) == (403, "revoked")


def test_both_ways_share_one_lane(replicas, monkeypatch):
    monkeypatch.setitem(LANE_LIMITS, "read", 2)
    replicas.script(read=hang)
    for headers in (PLAIN, UNUSUAL):
        replicas.connection().request("GET", READ, headers=headers)
    eventually(lambda: len(replicas.got("read")) == 2)
    assert [replicas.ask("GET", READ, headers=headers)[0].status for headers in (PLAIN, UNUSUAL)] == [429, 429]


def test_a_request_sent_before_the_last_was_answered_keeps_its_turn(replicas):
    echo, release = replicas.services[0].script["read"], asyncio.Event()

    async def slow_first(ref):
        if ref.id == "1":
            await release.wait()
        return await echo(ref)

    async def finish():
        release.set()

    replicas.script(read=slow_first)
    (sock := raw(replicas)).sendall(request(1))
    eventually(lambda: replicas.got("read"))
    sock.sendall(request(2) + request(3)[:20])
    sock.sendall(request(3)[20:])
    replicas.run(finish())
    assert ids_answered(sock, 3) == ["1", "2", "3"]


@pytest.mark.parametrize(("lane", "at_once"), [(512, express.MOST_PIPELINED), (10, 10)])
def test_pipelined_reads_are_served_side_by_side_and_wait_for_room(replicas, monkeypatch, lane, at_once):
    monkeypatch.setitem(LANE_LIMITS, "read", lane)
    echo, release = replicas.services[0].script["read"], asyncio.Event()

    async def held(ref):
        await release.wait()
        await asyncio.sleep(int(ref.id) % 3 / 1000)
        return await echo(ref)

    async def finish():
        release.set()

    replicas.script(read=held)
    count = 2 * express.MOST_PIPELINED + 5
    (sock := raw(replicas)).sendall(b"".join(map(request, range(count))) + request(count, "X-Trace: 1\r\n"))
    eventually(lambda: len(replicas.got("read")) >= at_once)
    time.sleep(0.1)
    assert len(replicas.got("read")) == at_once
    replicas.run(finish())
    assert ids_answered(sock, count + 1) == list(map(str, range(count + 1)))


def test_a_body_that_looks_like_a_read_is_no_request(replicas):
    (sock := raw(replicas)).sendall(request(1, f"Content-Length: {len(request(2))}\r\n"))
    assert ids_answered(sock, 1) == ["1"]
    sock.sendall(request(2))
    sock.sendall(request(3))
    assert ids_answered(sock, 1) == ["3"]


@pytest.mark.parametrize("last_words", [b"", b"GET /v1/sta"])
def test_an_idle_connection_is_closed(replicas, monkeypatch, last_words):
    monkeypatch.setattr(express, "IDLE_S", 1)
    (sock := raw(replicas)).sendall(request(1))
    ids_answered(sock, 1)
    began = time.monotonic()
    sock.sendall(last_words)
    assert sock.recv(1) == b"" and time.monotonic() < began + 15


@pytest.mark.parametrize("seed", range(4))
def test_a_long_pipeline_keeps_its_order_however_it_is_cut_and_however_late_it_is_read(replicas, seed):
    dice, echo, count = Random(seed), replicas.services[0].script["read"], 10_000
    ids = [f"{number}_{'x' * 1000}" for number in range(count)]  # The answers overflow every buffer on the way.
    unusual = dice.randrange(2 * count)
    parts = [request(id, "X-Trace: 1\r\n" * (number == unusual)) for number, id in enumerate(ids)]
    if seed % 2:
        at = dice.randrange(count)
        parts[at : at + 1] = parts[at][:20], parts[at][20:]

    async def uneven(ref):
        await asyncio.sleep(dice.choice([0, 0, 0, 0.001]))
        return await echo(ref)

    async def ask():
        connection = replicas.connection()
        reader, writer = await asyncio.open_connection(connection.host, connection.port, ssl=connection._context)
        for part in parts:
            writer.write(part)
        await asyncio.sleep(seed // 2 / 2)
        for id in ids:
            length = re.search(rb"Content-Length: (\d+)", await reader.readuntil(b"\r\n\r\n"))[1]
            assert json.loads(await reader.readexactly(int(length)))["id"] == id
        writer.transport.abort()

    replicas.script(read=uneven)
    asyncio.run(asyncio.wait_for(ask(), 60))
