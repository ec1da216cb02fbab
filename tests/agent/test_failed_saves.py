"""A fence or a revocation outlasts a full disk, an old state folder and a new signing key, but not its site."""

import errno
import hashlib
from types import SimpleNamespace
from unittest import mock

import msgspec
import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from rollcall.agent.bundle import install
from rollcall.agent.memory import GenerationFile
from rollcall.client import Client, calls, enrolment
from rollcall.common.net import pki, tls
from rollcall.common.net.directory import Directory
from rollcall.common.net.revocations import Revocations
from rollcall.model.replicas import Addresses
from rollcall.model.signed import Generation, Removal, Revocation, sign
from rollcall.replica.server import layout
from tests.api.scripted import eventually

KEY, NEW_KEY = Ed25519PrivateKey.generate(), Ed25519PrivateKey.generate()
REVOCATION, REMOVAL = Revocation(["ab"]), Removal(3, Addresses.on("host"))


@pytest.fixture
def folder(tmp_path):
    (tmp_path / "operator.pub").write_text(pki.public_hex(KEY))
    return tmp_path


def full_disk():
    def fail(_):
        raise OSError(errno.ENOSPC, "full")

    return mock.patch("os.fsync", fail)


def generation(number, key=KEY):
    return sign(Generation(number, "store", 0), key)


def test_a_generation_is_saved_once_there_is_room(folder):
    file = GenerationFile(folder)
    with full_disk():
        file.write(generation(7))
    file.write(generation(7))
    assert GenerationFile(folder).read() == generation(7)


@pytest.mark.parametrize(("signer", "stays"), [(KEY, 7), (NEW_KEY, 6)])
def test_a_saved_generation_falls_only_if_it_is_another_sites(folder, signer, stays):
    GenerationFile(folder).write(generation(7, signer))
    (file := GenerationFile(folder)).read()
    file.write(generation(6))
    assert GenerationFile(folder).read() == generation(stays)


@pytest.mark.parametrize(("kind", "said"), [(Revocations, REVOCATION), (Directory, REMOVAL)])
def test_a_document_is_saved_once_there_is_room(folder, kind, said):
    known = kind(folder)
    with full_disk():
        assert known.learn([sign(said, KEY)]) and not kind(folder).documents
    assert eventually(lambda: kind(folder).documents) == known.documents


def test_a_revocation_that_a_new_key_repeats_is_kept_beside_the_file_of_0_5_0(folder):
    old, new = sign(REVOCATION, KEY), sign(REVOCATION, NEW_KEY)
    (folder / "revocations").mkdir()
    (folder / f"revocations/{hashlib.sha256(old.payload).hexdigest()}.json").write_bytes(msgspec.json.encode(old))
    (folder / "operator.pub").write_text(pki.public_hex(NEW_KEY))
    assert Revocations(folder).learn([new]) and set(Revocations(folder).documents) == {old, new}


def test_a_client_asks_again_for_revocations_that_it_could_not_check(tmp_path):
    site = layout.init(tmp_path)
    reply = SimpleNamespace(body=msgspec.json.encode([sign(REVOCATION, site.authority.operator_key)]))
    headers = {Revocations.digest_header: "1"}
    with Client.from_file(site.client_config()) as client:
        (client.config.credentials / "operator.pub").unlink()
        assert list(client._must_fetch("server", headers))
        client._learn("server", calls.REVOCATIONS, client.revocations, reply)
        assert list(client._must_fetch("server", headers))


def enrol(folder, issuer):
    key = pki.new_key()
    certificate = issuer.certify(tls.Identity("agent", "hv"), key.public_key())
    answer = enrolment.Enrolled(certificate.public_bytes(pki._PEM).decode())
    ticket = enrolment.Ticket(issuer.pem.decode(), pki.public_hex(KEY), [], [], ["hv"], 0)
    with (
        mock.patch.multiple(enrolment, read_token=lambda *_: ticket, _apply=lambda *_: answer),
        mock.patch.object(pki, "new_key", lambda: key),
    ):
        enrolment.get_credentials("token", "hv", folder)
    return ticket


def test_a_sites_changes_of_members_outlast_a_renewal_but_not_a_move_to_another_site(folder):
    enrol(folder, issuer := pki.Issuer.create("first"))
    Directory(folder).learn([sign(REMOVAL, KEY)])
    enrol(folder, issuer)
    assert Directory(folder).removed
    enrol(folder, pki.Issuer.create("second"))
    assert not Directory(folder).removed


def test_a_bundle_enrols_again_once_the_key_for_agents_is_replaced(folder):
    ticket = enrol(folder, first := pki.Issuer.create("agents"))
    for issuer in (first, pki.Issuer.create("agents")):
        ticket = msgspec.structs.replace(ticket, issuer=pki.issuer_id(issuer.certificate))
        assert install._is_enrolled(folder, ticket, "hv") == (issuer is first)


def test_a_bundle_takes_no_other_hosts_certificate_for_its_own(folder):
    ticket = enrol(folder, pki.Issuer.create("root"))
    assert install._is_enrolled(folder, ticket, "hv") and not install._is_enrolled(folder, ticket, "clone")
