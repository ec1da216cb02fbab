"""Who gets a renewed certificate, and which one an agent keeps."""

import errno
import threading
import time
from pathlib import Path

import pytest
from cryptography.hazmat.primitives.serialization import Encoding

from rollcall.common import disk
from rollcall.common.net import pki, prolonging, tls
from rollcall.model import requests
from rollcall.model.errors import BadInput
from rollcall.replica.facts.fleet.sessions import connection_of
from rollcall.replica.store.certifier import Certifier
from tests.agent.certificates import age
from tests.ledger.desk import Desk

AUTHORITY, STRANGER = pki.Authority.create(), pki.Authority.create()


def der(certificate):
    return certificate.public_bytes(Encoding.DER)


def issued(folder, days_left=20, authority=AUTHORITY):
    authority.issue(folder, "agent", "hv")
    return age(folder, authority.agents, days_left)


def years_left(folder):
    tls.context(folder, server=False)  # The key still fits.
    return round((pki.certificate_expiry(folder) - time.time()) / (365 * 86_400))


@pytest.mark.parametrize(
    "case", ["sound", "revoked", "retired", "back", "expired", "foreign", "replaced", "short", "damaged"]
)
def test_only_a_sound_certificate_of_a_connected_host_is_renewed(tmp_path, case):
    AUTHORITY.agents.save(tmp_path, "agents")
    old = issued(tmp_path, -1 if case == "expired" else 20, STRANGER if case == "foreign" else AUTHORITY)
    if case == "short":
        old = AUTHORITY.agents.certify(tls.Identity("agent", "hv"), old.public_key(), days=20)
    desk, serial = Desk(), pki.identity(old).serial
    desk.join("hv")
    connection_of(desk.world.state, desk.world.topology.agent("hv")).serial = "1f" if case == "replaced" else serial
    if case == "revoked":
        desk.decide(requests.Revoke(serials=[serial]))
    if case in ("retired", "back"):
        desk.cut("hv")
        desk.decide(requests.Retire(hosts=["hv"]))
    if case == "back":
        desk.join("hv")
        connection_of(desk.world.state, desk.world.topology.agent("hv")).serial = serial
    answer = Certifier(tmp_path).prolong(desk.world, der(old)[case == "damaged" :])
    assert (answer is not None) == (case == "sound")
    if answer:
        prolonging.keep(tmp_path, answer.certificate, answer.issuer)
        assert years_left(tmp_path) == 5 and pki.identity(pki.load_certificate(tmp_path / "cert.pem")).serial == serial


@pytest.mark.parametrize("case", ["another's", "forged", "forged with its issuer", "earlier", "damaged"])
def test_a_gateway_cannot_give_an_agent_a_worse_one(tmp_path, case):
    old = issued(tmp_path)
    prolonging.keep(tmp_path, der(prolonging.prolong(old, AUTHORITY.agents)), der(AUTHORITY.agents.certificate))
    before = tls.own_certificate(tmp_path)
    (copy := tmp_path / "copy").mkdir()
    (copy / "cert.pem").write_bytes(before)
    forged = der(age(copy, STRANGER.agents, pki.CERTIFICATE_DAYS))
    anothers = der(prolonging.prolong(issued(copy), AUTHORITY.agents))
    given = {"another's": anothers, "earlier": der(old), "damaged": b"x"}.get(case, forged)
    with pytest.raises(BadInput):
        prolonging.keep(tmp_path, given, der((STRANGER if "issuer" in case else AUTHORITY).agents.certificate))
    assert tls.own_certificate(tmp_path) == before


@pytest.mark.parametrize("step", [(Path, "write_bytes"), (disk, "sync"), (Path, "replace")])
def test_a_crash_at_any_step_leaves_one_that_works_and_can_be_renewed(tmp_path, monkeypatch, step):
    new = der(prolonging.prolong(issued(tmp_path), AUTHORITY.agents)), der(AUTHORITY.agents.certificate)

    def crash(path, *_):
        path.write_text("torn")
        raise OSError(errno.EIO, "the power has failed")

    with monkeypatch.context() as patched, pytest.raises(OSError, match="power"):
        patched.setattr(*step, crash)
        prolonging.keep(tmp_path, *new)
    assert years_left(tmp_path) == 0
    prolonging.keep(tmp_path, *new)
    assert years_left(tmp_path) == 5


def test_a_credentials_folder_that_hangs_does_not_stall_the_store(monkeypatch, tmp_path):
    back, loads = threading.Event(), []

    def load(*_):
        loads.append(back.wait(60))
        raise BadInput("it has no key")

    monkeypatch.setattr(pki.Issuer, "load", load)
    assert Certifier(tmp_path).prolong(Desk().world, b"") is None and not loads
    back.set()
