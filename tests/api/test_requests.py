import asyncio
import json
import re
from http.client import HTTPConnection

import pytest

from rollcall.model.errors import BadInput, Forbidden, Refused, Unavailable
from rollcall.model.requests import Ref
from rollcall.replica.api.routes import LANE_LIMITS, ROUTES
from tests.api.scripted import eventually, hang

GOOD = {"request": "r", "vm": "vm", "vcpus": 1, "ram_mb": 1, "subnet": "s"}


@pytest.mark.parametrize("id", ["a/b?c=d&e#f", "..", "a+b c%20", " é😀\n", "😀" * 1024], ids=range(5))
def test_ids_arrive_exactly(replicas, id):
    reading = replicas.client().read(Ref(kind="attachment", id=id, within=id))
    assert (reading.id, reading.within) == (id, id)


@pytest.mark.parametrize(
    ("method", "target", "body", "status"),
    [
        ("GET", "/v1/read?kind=vm", None, 400),
        ("GET", "/v1/read?kind=cat&id=1", None, 400),
        ("GET", "/v1/read?kind=vm&id=1&id=2", None, 400),
        ("GET", "/v1/read?kind=vm&id=1&extra=2", None, 400),
        ("GET", "/v1/read?kind=vm&id=%00", None, 400),
        ("GET", "/v1/read?kind=vm&id=%ff", None, 400),
        ("GET", "/v1/read?kind=vm&id=" + "x" * 65_537, None, 400),
        ("GET", "/v1/list?kind=vm&limit=100001", None, 400),
        ("GET", "/v1/hosts?status=silent", None, 400),
        ("POST", "/v1/provision?dry_run=1", json.dumps(GOOD), 400),
        ("GET", "/v1/nothing", None, 404),
        ("GET", "/v1/provision", None, 405),
        ("POST", "/v1/provision", b"", 400),
        ("POST", "/v1/provision", b'{"vm": "\xff"}', 400),
        ("POST", "/v1/provision", b"[" * 60_000, 400),
        ("POST", "/v1/provision", json.dumps(GOOD | {"vcpus": 0}), 400),
        ("POST", "/v1/provision", json.dumps(GOOD | {"vcpus": 10**30}), 400),
        ("POST", "/v1/provision", json.dumps(GOOD | {"vm": "\ud800"}), 400),
        ("POST", "/v1/provision", json.dumps(GOOD | {"hots": "h"}), 400),
        ("POST", "/v1/provision", b" " * (1 << 20), 413),
        ("POST", "/v1/provision", [b" " * 4096] * 64, 413),
        ("PUT", "/v1/backup?backup=b&part=0", b"x", 415),
    ],
    ids=lambda value: str(value)[:40],
)
def test_a_bad_request_gets_a_problem_and_never_reaches_the_store(replicas, method, target, body, status):
    response, answer = replicas.ask(method, target, body)
    assert response.status == status
    assert json.loads(answer).keys() == {"code", "message", "evidence", "next_step"}
    assert replicas.services[0].calls == []
    assert replicas.ask("POST", "/v1/provision", json.dumps(GOOD))[0].status == 200


def test_another_sites_form_cannot_use_a_browsers_certificate(replicas):
    response, _ = replicas.ask("POST", "/v1/provision", json.dumps(GOOD), {"Content-Type": "text/plain"})
    assert response.status == 415 and not replicas.got("provision")


@pytest.mark.parametrize(("kind", "status"), [(BadInput, 400), (Forbidden, 403), (Refused, 409), (Unavailable, 503)])
def test_the_stores_errors_keep_their_code_and_evidence(replicas, kind, status):
    replicas.script(hosts=kind("no", code="why", evidence=["e"], next_step="n"))
    response, body = replicas.ask("GET", "/v1/hosts")
    assert response.status == status
    assert json.loads(body) == {"code": "why", "message": "no", "evidence": ["e"], "next_step": "n"}
    assert response.getheader("Retry-After") == ("1" if kind is Unavailable else None)


def test_a_bug_in_the_store_is_a_problem_too(replicas):
    replicas.script(hosts=KeyError("private"))
    response, body = replicas.ask("GET", "/v1/hosts")
    assert (response.status, json.loads(body)["code"]) == (500, "internal")


def test_a_full_lane_sheds_and_leaves_the_others_open(replicas):
    release = asyncio.Event()

    async def slow():
        await release.wait()
        return []

    async def finish():
        release.set()

    replicas.script(hosts=slow)
    waiting = [replicas.connection() for _ in range(LANE_LIMITS["survey"])]
    for connection in waiting:
        connection.request("GET", "/v1/hosts")
    eventually(lambda: len(replicas.got("hosts")) == len(waiting))
    response, body = replicas.ask("GET", "/v1/hosts")
    assert (response.status, response.getheader("Retry-After"), json.loads(body)["code"]) == (429, "1", "overloaded")
    assert replicas.ask("GET", "/v1/read?kind=vm&id=1")[0].status == 200
    replicas.run(finish())
    assert {connection.getresponse().status for connection in waiting} == {200}
    assert replicas.ask("GET", "/v1/hosts")[0].status == 200


def test_an_export_streams_and_a_broken_one_never_looks_whole(replicas):
    client, service = replicas.client(), replicas.services[0]
    assert b"".join(client.export()) == b"firstsecond"
    service.chunks = [b"first", Unavailable("lost the quorum")]
    with pytest.raises(Unavailable, match="broke off"):
        list(client.export())
    service.chunks = [Refused("not yet")]
    with pytest.raises(Refused, match="not yet"):
        list(client.export())


def test_the_openapi_document_has_every_route_and_no_dangling_reference(replicas):
    text = replicas.ask("GET", "/openapi.json")[1].decode()
    document = json.loads(text)
    assert document["paths"].keys() == {route.path for route in ROUTES}
    assert set(re.findall(r'"#/components/schemas/(\w+)"', text)) <= document["components"]["schemas"].keys()
    parameters = document["paths"]["/v1/read"]["get"]["parameters"]
    assert {each["name"]: each["required"] for each in parameters} == {"kind": True, "id": True, "within": False}


def test_the_health_port_has_checks_and_metrics_and_nothing_else(replicas):
    plain = HTTPConnection(replicas.site.replicas[0].health)

    def statuses():
        return [replicas.ask("GET", path, connection=plain)[0].status for path in ("/healthz", "/readyz", "/v1/status")]

    assert statuses() == [200, 200, 404]
    metrics = replicas.ask("GET", "/metrics", connection=plain)[1].decode()
    assert 'rollcall_rows{table="vms"} 3.0' in metrics and "rollcall_serving 1.0" in metrics
    replicas.services[0].serving = False
    replicas.script(status=hang)
    assert statuses() == [200, 503, 404]
    assert b"rollcall_serving 0.0" in replicas.ask("GET", "/metrics", connection=plain)[1]
    plain.close()
