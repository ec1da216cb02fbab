"""Point reads reach the store in batches. Whatever their headers, they meet the same checks and get one answer."""

import contextlib
import json
import signal
import time
from http.client import parse_headers
from urllib.parse import quote

import pytest

from tests.outsider.cloud import Cloud, ask, until
from tests.outsider.estate import row

IDS = ["v", "a b", "a+b", "a%20b", "ü€😀", "a&id=b", "a;b", "a\r\nHost: x", "x" * 1024]
READ = "/v1/read?kind=vm&id=v"
LONG_WAY = {"X-Note": "any other header"}


@pytest.fixture(scope="module")
def cloud(tmp_path_factory):
    with Cloud(tmp_path_factory.mktemp("reads")) as cloud:
        cloud.start(*cloud.replicas)
        vms = [row("vms", vm, "a", f"name-{number}", "p", 1, 1, "running") for number, vm in enumerate(IDS)]
        cloud.add_agents({"a": ("hypervisor", {"vms": vms})})
        cloud.rebuild({})
        yield cloud
        assert not cloud.tracebacks()


def both_ways(cloud, path, **options):
    answers = []
    for headers in ({}, LONG_WAY):
        with contextlib.closing(cloud.connect(0, **options)) as connection:
            status, answer = ask(connection, path, headers=headers)
        answers.append((status, answer | {"index": 0}))
    assert answers[0] == answers[1], path
    return answers[0]


def test_ids_stay_exact_and_bad_queries_are_refused(cloud):
    for number, vm in enumerate(IDS):
        assert both_ways(cloud, f"/v1/read?kind=vm&id={quote(vm, safe='')}")[1]["fields"]["name"] == f"name-{number}"
    assert both_ways(cloud, "/v1/read?kind=vm&id=a+b")[1]["id"] == "a b"
    bad = ["kind=vm", "kind=vm&id=", "kind=cat&id=v", "kind=vm&id=v&id=w", "kind=vm&id=v&more=1", "kind=vm&id=%00"]
    bad += ["kind=vm&id=%1f", "kind=vm&id=%ff", "kind=vm&id=%ed%a0%80", f"kind=vm&id={'x' * 65_537}", "&", "=", "%"]
    for query in bad:
        assert both_ways(cloud, f"/v1/read?{query}")[0] == 400, query
    for query in ["kind=vm&id=%", "kind=vm&id=%zz", "kind=vm&&id=v&", "kind=ip&id=nonsense&within=s", "kind=ip&id=::1"]:
        assert both_ways(cloud, f"/v1/read?{query}")[0] < 500, query


def test_an_agents_or_a_gateways_certificate_reads_nothing(cloud):
    cloud.cli("enroll", "gateway", "gw", "--listen", "127.0.0.1:1", "--out", "gw")
    for who in ("agents/a", "gw", "rollcall-site/replica-1"):
        assert both_ways(cloud, READ, who=who)[0] == 403
    until(lambda: "agent/a" in cloud.cli("audit", "--json"))


def test_a_reader_cannot_write_on_a_connection_that_began_with_a_read(cloud):
    with contextlib.closing(cloud.connect(0, "rollcall-site/clients/read")) as connection:
        assert ask(connection, READ)[0] == 200
        assert ask(connection, "/v1/decide", {"id": "1", "what": {"act": "rollcall"}})[0] == 403
        assert ask(connection, READ)[0] == 200


def test_a_revocation_ends_open_connections_reads_even_at_a_replica_that_missed_it(cloud):
    cloud.cli("enroll", "client", "leaver", "--role", "read", "--out", "leaver")
    connections = [cloud.connect(number, "leaver") for number in cloud.replicas]
    assert [ask(connection, READ)[0] for connection in connections] == [200] * 3
    late = (cloud.leader() + 1) % 3
    cloud.signal(late, signal.SIGSTOP)
    cloud.cli("revoke", "--cert", "leaver/credentials/cert.pem", "--config", cloud.only((late + 1) % 3))
    connections[late].request("GET", READ)
    cloud.signal(late, signal.SIGCONT)
    response = connections[late].getresponse()
    assert response.status in (403, 503)  # After a long pause it may not know its leader yet.
    response.read()
    cloud.ready()
    assert [ask(connection, READ)[0] for connection in connections] == [403] * 3


def test_a_replica_without_a_quorum_answers_no_read(cloud):
    leader = cloud.leader()
    with contextlib.closing(cloud.connect(leader)) as connection:
        assert ask(connection, READ)[0] == 200
        others = set(cloud.replicas) - {leader}
        for number in others:
            cloud.signal(number, signal.SIGSTOP)
        time.sleep(0.05)
        status = ask(connection, READ)[0]
        for number in others:
            cloud.signal(number, signal.SIGCONT)
    cloud.ready()
    assert status == 503


@pytest.mark.parametrize("size", [1, 30, 47, 10_000])
def test_requests_are_answered_in_order_however_they_are_split(cloud, size):
    text = "".join(f"GET /v1/read?kind=vm&id=n{n:02} HTTP/1.1\r\nHost: x\r\n\r\n" for n in range(20)).encode()
    for step in (size, len(text) // 20):
        with contextlib.closing(cloud.connect(0)) as connection:
            connection.connect()
            for at in range(0, len(text), step):
                connection.sock.sendall(text[at : at + step])
            with connection.sock.makefile("rb") as stream:
                for number in range(20):
                    assert stream.readline().split()[1] == b"200"
                    assert (
                        json.loads(stream.read(int(parse_headers(stream)["Content-Length"])))["id"] == f"n{number:02}"
                    )
