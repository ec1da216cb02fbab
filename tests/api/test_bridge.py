"""The link between an API process and its store, and what an API process does while the store is away."""

import asyncio
import inspect
import json
import os
import subprocess
import sys
from http.client import HTTPConnection, IncompleteRead

import msgspec
import pytest

from rollcall.model import views
from rollcall.model.protocol.api import PIECE_BYTES, PIECES_AHEAD
from rollcall.model.requests import Ref
from rollcall.model.service import Service
from rollcall.replica.api import listener
from rollcall.replica.api.board import Board
from rollcall.replica.api.methods import method
from rollcall.replica.store.service import StoreService
from tests.api.scripted import eventually, hang

READ = "/v1/read?kind=vm&id=1"


def test_the_store_has_every_method_that_crosses_to_it():
    for name in {name for name in vars(Service) if name[0] != "_"} - {
        "read",
        "backup_part",
        "members",
        "change_members",
    }:
        wanted, found = (list(inspect.signature(getattr(kind, name)).parameters) for kind in (Service, StoreService))
        assert wanted == found and method(name)


def test_an_api_process_loads_no_heavy_library():
    code = "import sys, rollcall.replica.server.api; print(sorted({'numpy', 'pyarrow'} & sys.modules.keys()))"
    assert subprocess.check_output([sys.executable, "-c", code], text=True).strip() == "[]"


def test_a_large_encoded_answer_arrives_byte_for_byte(replicas):
    encoded = b"[ " + b'"x", ' * PIECE_BYTES * PIECES_AHEAD + b"1 ]"
    replicas.script(hosts=msgspec.Raw(encoded))
    assert replicas.ask("GET", "/v1/hosts")[1] == encoded


def test_one_read_that_fails_spoils_no_other_of_its_batch(replicas):
    echo = replicas.services[0].script["read"]
    replicas.script(read=lambda ref: echo(None if ref.id == "bad" else ref))

    async def together():
        refs = [Ref(kind="vm", id=id) for id in ("a", "bad", "b")]
        return await asyncio.gather(*map(replicas.links[0].read, refs), return_exceptions=True)

    first, bad, last = replicas.run(together())
    assert (json.loads(first)["id"], bad.code, json.loads(last)["id"]) == ("a", "internal", "b")


@pytest.mark.parametrize(("name", "target"), [("read", READ), ("hosts", "/v1/hosts")])
def test_a_request_under_way_when_the_store_ends_can_be_repeated(replicas, name, target):
    answer = replicas.services[0].script[name]
    replicas.script(**{name: hang})
    (connection := replicas.connection()).request("GET", target)
    eventually(lambda: replicas.got(name))
    replicas.run(replicas.stop_store(0))
    response = connection.getresponse()
    assert (response.status, response.getheader("Retry-After")) == (503, "1") and response.read()
    replicas.script(**{name: answer})
    replicas.run(replicas.start_store(0))
    eventually(lambda: replicas.ask("GET", target, connection=connection)[0].status == 200)


def test_an_export_that_the_store_does_not_finish_never_looks_whole(replicas):
    replicas.services[0].chunks = [bytes(1 << 20)] * 200
    (connection := replicas.connection()).request("GET", "/v1/export")
    response = connection.getresponse()
    replicas.run(replicas.stop_store(0))
    with pytest.raises((IncompleteRead, OSError)):
        response.read()


@pytest.mark.parametrize("asked_before", [False, True])
def test_status_and_health_say_what_they_can_without_the_store(replicas, asked_before):
    if asked_before:
        replicas.ask("GET", "/v1/status")
    replicas.run(replicas.stop_store(0))
    response, body = replicas.ask("GET", "/v1/status")
    status = msgspec.json.decode(body, type=views.Status)
    assert (response.status, status.stale, status.replica.serving) == (200, True, False)
    assert (status.replica.waiting_for, status.index) == ("its store to start", 7 if asked_before else 0)
    plain = HTTPConnection(replicas.site.replicas[0].health)
    assert [replicas.ask("GET", path, connection=plain)[0].status for path in ("/healthz", "/readyz")] == [503, 503]
    assert b"rollcall_serving 0.0" in replicas.ask("GET", "/metrics", connection=plain)[1]
    plain.close()


def test_a_revocation_holds_while_the_store_is_away(replicas, tmp_path):
    who = replicas.site.authority.issue(tmp_path / "c", "read", "leaver")
    replicas.services[0].revoked_serials.add(who.serial)
    replicas.ask("GET", "/v1/status")
    replicas.run(replicas.stop_store(0))
    assert replicas.ask("GET", "/v1/status", connection=replicas.connection(tmp_path / "c"))[0].status == 403


def test_a_revocation_learnt_during_a_point_read_withholds_it(replicas, tmp_path):
    who = replicas.site.authority.issue(tmp_path / "c", "read", "leaver")

    async def catch_up(_):
        replicas.services[0].revoked_serials.add(who.serial)

    replicas.script(read=catch_up)
    response, body = replicas.ask("GET", READ, connection=replicas.connection(tmp_path / "c"))
    assert (response.status, json.loads(body)["code"]) == (403, "revoked")


@pytest.mark.parametrize("last_words", [b"", b"GET /v1/sta"])
def test_an_idle_connection_is_closed(replicas, monkeypatch, last_words):
    monkeypatch.setattr(listener, "IDLE_S", 1)
    replicas.stop(0)
    replicas.start(0)
    (connection := replicas.connection()).connect()
    connection.sock.sendall(last_words)
    assert connection.sock.recv(1) == b""


def test_processes_share_limits_and_totals_and_a_dead_ones_places_are_freed():
    board = Board(2)
    if not (pid := os.fork()):
        board.take(1).enter("export")
        board.add(("failed", "/v1/read"), 2)
        os._exit(0)
    os.waitpid(pid, 0)
    assert board.take(0).enter("export") == 2
    board.add(("failed", "/v1/read"))
    board.take(1).add(("failed", "/v1/read"))  # As the process that replaces it.
    assert (board.enter("export"), board.totals()) == (2, {("failed", "/v1/read"): 4})


def test_a_read_of_a_scope_holds_up_no_other_of_its_batch(replicas):
    """It waits until every key is judged."""
    echo = replicas.services[0].script["read"]

    async def together():
        judged = asyncio.Event()

        async def read(ref):
            if ref.kind == "scope":
                await judged.wait()
            return await echo(ref)

        replicas.script(read=read)
        refs = [Ref(kind="vm", id="a"), Ref(kind="scope", id="cloud"), Ref(kind="vm", id="b")]
        first, scope, last = (asyncio.ensure_future(replicas.links[0].read(ref)) for ref in refs)
        others = [await first, await last]
        judged.set()
        return [*others, await scope]

    assert [json.loads(each)["id"] for each in replicas.run(together())] == ["a", "b", "cloud"]


@pytest.mark.parametrize("count", [1, 2, 3])
def test_the_revocations_of_a_history_that_replaces_its_own_reach_it_however_many_they_are(replicas, count):
    link, service = replicas.links[0], replicas.services[0]
    service.revoked_serials.update({"a1", "a2"})
    eventually(lambda: "a2" in link.revoked)
    service.revoked_serials = later = {f"b{n}" for n in range(count)}
    eventually(lambda: later <= link.revoked)
