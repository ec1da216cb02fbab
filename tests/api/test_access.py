import asyncio
import socket
import ssl
import threading
import time
from http.client import HTTPException, HTTPSConnection, IncompleteRead
from types import SimpleNamespace

import pytest

from rollcall.common.net import pki, tls
from rollcall.common.net.tls import Identity
from rollcall.replica.api.routes import ROUTES
from tests.api.scripted import eventually

WRITES = (
    {"/v1/provision", "/v1/reserve", "/v1/cancel"},
    {"/v1/draft", "/v1/decide", "/v1/rebuild", "/v1/backup", "/v1/change-members", "/v1/snapshot"},
)
ALL = {route.path for route in ROUTES}
BARRED = {
    "operate": set(),
    "provision": WRITES[1],
    "read": WRITES[0] | WRITES[1],
    **dict.fromkeys(("agent", "gateway", "replica"), ALL),
}


@pytest.mark.parametrize("role", BARRED)
def test_each_role_reaches_exactly_its_routes(replicas, tmp_path, role):
    replicas.site.authority.issue(tmp_path / "c", role, "someone")
    connection = replicas.connection(tmp_path / "c")
    statuses = {route.path: replicas.ask(route.method, route.path, connection=connection)[0].status for route in ROUTES}
    assert {path for path, status in statuses.items() if status == 403} == BARRED[role]
    refusals = replicas.services[0].refusals
    eventually(lambda: len(refusals) >= len(BARRED[role]))  # The store hears of one just after the caller.
    assert [peer for peer, _ in refusals] == [f"{role}/someone"] * len(BARRED[role])


def test_revocation_stops_an_open_connection(replicas, tmp_path):
    who = replicas.site.authority.issue(tmp_path / "c", "operate", "leaver")
    connection = replicas.connection(tmp_path / "c")
    assert replicas.ask("GET", "/v1/status", connection=connection)[0].status == 200
    replicas.services[0].revoked_serials.add(who.serial)
    for path in ("/v1/status", "/metrics", "/elsewhere"):
        response, body = replicas.ask("GET", path, connection=connection)
        assert response.status == 403 and b'"revoked"' in body


def test_expiry_stops_an_open_connection(replicas, tmp_path, monkeypatch):
    replicas.site.authority.issue(tmp_path / "c", "operate", "leaver", days=1)
    connection = replicas.connection(tmp_path / "c")
    assert replicas.ask("GET", "/v1/status", connection=connection)[0].status == 200
    monkeypatch.setattr(tls, "time", SimpleNamespace(time=lambda: time.time() + 2 * 86400))
    response, body = replicas.ask("GET", "/v1/status", connection=connection)
    assert response.status == 403 and b'"expired"' in body


@pytest.mark.parametrize("end", ["revoked", "expired"])
def test_an_export_ends_with_its_callers_certificate(replicas, tmp_path, monkeypatch, end):
    who, service = replicas.site.authority.issue(tmp_path / "c", "operate", "leaver", days=1), replicas.services[0]
    connection, lapse = replicas.connection(tmp_path / "c"), threading.Event()

    async def export():
        yield b"allowed"
        while not lapse.is_set():
            await asyncio.sleep(0.01)
        yield b"withheld"

    service.export = export
    assert replicas.ask("GET", "/v1/status", connection=connection)[0].status == 200
    connection.request("GET", "/v1/export")
    response = connection.getresponse()
    assert response.read(7) == b"allowed"
    if end == "revoked":
        service.revoked_serials.add(who.serial)
        eventually(
            lambda: replicas.ask("GET", "/v1/status", connection=replicas.connection(tmp_path / "c"))[0].status == 403
        )
    else:
        monkeypatch.setattr(tls, "time", SimpleNamespace(time=lambda: time.time() + 2 * 86400))
    lapse.set()
    with pytest.raises((IncompleteRead, OSError)):
        response.read(8)


def test_a_lagging_replica_withholds_a_read_once_it_learns_of_the_revocation(replicas, tmp_path):
    who = replicas.site.authority.issue(tmp_path / "c", "read", "leaver")

    async def catch_up():
        replicas.services[0].revoked_serials.add(who.serial)
        return []

    replicas.script(hosts=catch_up)
    assert replicas.ask("GET", "/v1/hosts", connection=replicas.connection(tmp_path / "c"))[0].status == 403


def expired(site, folder):
    site.authority.issue(folder, "operate", "late", days=-1)


def of_another_cluster(site, folder):
    pki.Authority.create("other").issue(folder, "operate", "stranger")
    (folder / "ca.pem").write_bytes(site.authority.root.pem)


def made_with_a_replicas_enrolment_key(site, folder):
    issuer, key = pki.Issuer.load(site.server_config(0).parent / "credentials", "agents"), pki.new_key()
    certificate = issuer.certify(Identity("operate", "upstart"), key.public_key())
    pki.write_credentials(folder, site.authority.root.pem, certificate, key, "")


@pytest.mark.parametrize(
    ("make", "reason"),
    [(expired, "expired"), (of_another_cluster, "issuer"), (made_with_a_replicas_enrolment_key, "subtree")],
)
def test_a_bad_certificate_is_refused_and_recorded(replicas, tmp_path, make, reason):
    make(replicas.site, tmp_path / "c")
    with pytest.raises((OSError, HTTPException)):
        replicas.ask("GET", "/v1/status", connection=replicas.connection(tmp_path / "c"))
    [(peer, why)] = eventually(lambda: replicas.services[0].refusals)
    assert peer == "127.0.0.1" and reason in why
    assert not replicas.got("status")


def test_no_certificate_is_refused(replicas):
    context = ssl.create_default_context(cadata=replicas.site.authority.root.pem.decode())
    with pytest.raises((OSError, HTTPException)):
        replicas.ask("GET", "/v1/status", connection=HTTPSConnection(replicas.site.replicas[0].api, context=context))
    assert "CERTIFICATE" in eventually(lambda: replicas.services[0].refusals)[0][1]


def test_an_ordinary_client_accepts_the_servers_host_name(replicas):
    folder = replicas.site.client_config("read").parent / "credentials"
    context = ssl.create_default_context(cafile=folder / "ca.pem")
    context.verify_flags |= ssl.VERIFY_X509_STRICT
    context.load_cert_chain(folder / "cert.pem", folder / "key.pem")
    connection = HTTPSConnection(replicas.site.replicas[0].api, context=context)
    assert replicas.ask("GET", "/v1/status", connection=connection)[0].status == 200
    connection.close()


def test_a_caller_that_never_speaks_holds_nobody_up(replicas):
    host, port = replicas.site.replicas[0].api.split(":")
    with socket.create_connection((host, int(port))):
        assert replicas.ask("GET", "/v1/status")[0].status == 200
