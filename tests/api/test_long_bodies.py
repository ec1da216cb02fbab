"""One caller's long answers and large decisions take only so much of a replica."""

import http.client
import json

import pytest

from rollcall.model import views
from rollcall.replica.api import outflow, server

SIZE = 24 << 20  # More than the kernel buffers for a reader that stalls.


@pytest.fixture
def fetch(replicas, monkeypatch):
    """Asks for a long answer, and returns it unread."""
    monkeypatch.setattr(outflow, "BUDGET_BYTES", 3 * SIZE)
    replicas.script(search=[views.Reading(kind="vm", id="x" * SIZE, state="live")])

    def ask(role="read"):
        connection = replicas.connection(replicas.site.client_config(role).parent / "credentials")
        connection.request("GET", "/v1/search?text=x")
        return connection.getresponse()

    return ask


def is_whole(response):
    return len(json.loads(response.read())[0]["id"]) == SIZE


def test_long_answers_have_a_budget_of_which_one_caller_gets_half(fetch, monkeypatch):
    monkeypatch.setattr(outflow, "YIELDS_AFTER_S", 3600)
    answers = [fetch(role) for role in ("read", "read", "provision", "operate")]
    assert [each.status for each in answers] == [200, 429, 200, 429]
    assert is_whole(answers[0]) and is_whole(answers[2])


def test_a_stalled_reader_gives_way_and_can_tell_that_it_has_only_a_part(fetch, monkeypatch):
    monkeypatch.setattr(outflow, "YIELDS_AFTER_S", -3600)
    stalled, next_one = fetch(), fetch()
    assert is_whole(next_one)
    with pytest.raises((http.client.IncompleteRead, OSError)):
        stalled.read()


def decision(act, **fields):
    return json.dumps({"id": "d", "what": {"act": act} | fields})


def test_only_a_decision_that_cannot_be_split_may_be_large(replicas):
    names = [f"{number:0300}" for number in range(30_000)]
    response, said = replicas.ask("POST", "/v1/decide", decision("attest", hosts=names))
    assert (response.status, json.loads(said)["code"], replicas.got("decide")) == (413, "too-large", [])
    assert replicas.ask("POST", "/v1/decide", decision("roster", hosts=[{"host": n} for n in names]))[0].status == 200


def test_decisions_under_way_have_a_budget_of_bytes(replicas, monkeypatch):
    monkeypatch.setattr(server, "DECISIONS_BYTES", 1000)
    sizes = 10, 2000, 10
    statuses = [replicas.ask("POST", "/v1/decide", decision("attest", hosts=["h" * n]))[0].status for n in sizes]
    assert statuses == [200, 429, 200]
