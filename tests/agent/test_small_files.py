"""What an agent keeps beside its credentials must outlast a power cut."""

import os
from pathlib import Path

import pytest

from rollcall.agent.memory import GenerationFile
from rollcall.client import enrolment
from rollcall.common.net import pki, tls
from rollcall.common.net.revocations import Revocations
from rollcall.model.signed import Generation, Revocation, sign
from tests.ledger.desk import KEY


@pytest.fixture
def assert_durable(monkeypatch):
    """The file was synced with its present content, and each folder on the way to it with the present name."""
    synced, fsync = {}, os.fsync

    def record(descriptor):
        path = Path(f"/proc/self/fd/{descriptor}")
        synced[path.stat().st_ino] = os.listdir(path) if path.is_dir() else path.read_bytes()
        fsync(descriptor)

    def check(path, root):
        assert synced.get(path.stat().st_ino) == path.read_bytes(), path
        while path != root:
            assert path.name in synced.get(path.parent.stat().st_ino, ()), path
            path = path.parent

    monkeypatch.setattr(os, "fsync", record)
    return check


def test_the_second_copy_of_the_generation(tmp_path, assert_durable):
    GenerationFile(tmp_path).write(sign(Generation(7, "store", 0), KEY))
    assert_durable(tmp_path / "generation.json", tmp_path)


def test_a_revocation(tmp_path, assert_durable):
    (tmp_path / "operator.pub").write_text(pki.public_hex(KEY))
    assert Revocations(tmp_path).learn([sign(Revocation(["ab"]), KEY)])
    (file,) = (tmp_path / "revocations").iterdir()
    assert_durable(file, tmp_path)


def test_the_credentials_and_signing_key_that_an_enrolment_brings(tmp_path, assert_durable, monkeypatch):
    issuer, folder = pki.Issuer.create("root"), tmp_path / "credentials"
    certificate = issuer.certify(tls.Identity("agent", "hv"), pki.new_key().public_key())
    answer = enrolment.Enrolled(certificate.public_bytes(pki._PEM).decode())
    ticket = enrolment.Ticket(issuer.pem.decode(), pki.public_hex(KEY), [], [], ["hv"], 0)
    monkeypatch.setattr(enrolment, "read_token", lambda *_: ticket)
    monkeypatch.setattr(enrolment, "_apply", lambda *_: answer)
    enrolment.get_credentials("token", "hv", folder)
    for name in ("ca.pem", "cert.pem", "key.pem", "operator.pub"):
        assert_durable(folder / name, tmp_path)
