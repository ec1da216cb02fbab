import json
import subprocess
import sys
from contextlib import closing
from http.client import HTTPConnection
from urllib.parse import urlsplit

import pytest

from rollcall.model.errors import Refused
from rollcall.model.requests import Ref
from rollcall.replica.api.routes import ROUTES
from tests.api.scripted import status


def ask(console, target, method="GET", token=None, host=None):
    address = urlsplit(console)
    prefix = address.path.removesuffix("/console/") if token is None else token
    with closing(HTTPConnection(address.netloc, timeout=60)) as connection:
        headers = {"Host": host or address.netloc, "Content-Type": "application/json"}
        connection.request(method, prefix + target, None if method == "GET" else b"{}", headers)
        response = connection.getresponse()
        return response, response.read()


def test_reads_go_through_with_their_parameters(replicas, console):
    response, body = ask(console, "/v1/read?kind=ip&id=%C3%A9%0D%0A+x&within=a%26b")
    assert response.status == 200 and json.loads(body)["state"] == "live"
    assert replicas.got("read")[0] == (Ref(kind="ip", id="é\r\n x", within="a&b"),)
    assert ask(console, "/v1/read?kind=planet&id=x")[0].status == 400
    replicas.script(progress=Refused("No such plan.", code="no-such-plan"))
    response, body = ask(console, "/v1/progress?plan=p")
    assert (response.status, json.loads(body)["code"]) == (409, "no-such-plan")


@pytest.mark.parametrize("token", ["", "/wrong", "/%C3%A9", "/"])
def test_nothing_is_served_without_the_token(replicas, console, token):
    for target in ("/v1/status", "/console/", "/"):
        response, body = ask(console, target, token=token)
        assert response.status == 403 and console.split("/")[3].encode() not in body
    assert not replicas.got("status")


def test_only_loopback_names_are_answered(console):
    assert urlsplit(console).hostname == "127.0.0.1"
    for host, expected in {"localhost:9": 200, "[::1]:9": 200, "site.example": 403, "127.0.0.1.example": 403}.items():
        assert ask(console, "/v1/status", host=host)[0].status == expected


def test_the_operators_certificate_is_lent_for_no_write(replicas, console):
    for route in ROUTES:
        for method in ("GET", "POST", "PUT", "DELETE"):
            if (method, route.method) != ("GET", "GET"):
                assert ask(console, route.path, method)[0].status in (404, 405)
    assert ask(console, "/v1/export")[0].status == 404
    assert not any(service.calls for service in replicas.services)


def test_it_fails_over_and_says_when_nobody_is_left(replicas, console):
    replicas.services[0].script["status"] = status(stale=True)
    replicas.stop(1)
    assert json.loads(ask(console, "/v1/status")[1])["stale"] is False
    replicas.stop(2)
    assert json.loads(ask(console, "/v1/status")[1])["stale"] is True
    replicas.stop(0)
    assert ask(console, "/v1/status")[0].status == 503
    assert ask(console, "/console/")[0].status == 200


def test_the_store_serves_the_pages_to_the_read_role_only(replicas, tmp_path):
    reader = replicas.connection(replicas.site.client_config("read").parent / "credentials")
    response, body = replicas.ask("GET", "/console/", connection=reader)
    assert response.status == 200 and b"<title>Rollcall" in body
    assert response.getheader("Content-Security-Policy").startswith("default-src 'none'")
    assert replicas.ask("GET", "/", connection=reader)[0].getheader("Location") == "/console/"
    assert replicas.ask("GET", "/console/..%2Fproxy.py", connection=reader)[0].status == 404
    agent = replicas.connection(replicas.site.write_agent(tmp_path / "agent", "h1").parent / "credentials")
    assert replicas.ask("GET", "/console/", connection=agent)[0].status == 403


def test_the_command_prints_an_address_that_works(replicas):
    command = [sys.executable, "-m", "rollcall", "console", "--config", replicas.site.client_config("read")]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        try:
            assert ask(process.stdout.readline().strip(), "/v1/status")[0].status == 200
        finally:
            process.kill()
