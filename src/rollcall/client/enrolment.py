"""Join tokens, and an agent's side of enrolment.

A token is a document signed with the operator's key, so replicas list only those that are revoked. It carries the root
certificate: the agent trusts no server but ours, even on first contact.
"""

import base64
import hashlib
import random
import shutil
import ssl
import time
from contextlib import closing, suppress
from http.client import HTTPException, HTTPSConnection
from pathlib import Path
from urllib.parse import quote

import msgspec
from cryptography import x509
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey

from rollcall.client.base import check_replica
from rollcall.client.replies import Reply
from rollcall.common import config, disk
from rollcall.common.config import AgentConfig, split_address
from rollcall.common.net import pki, tls
from rollcall.common.net.directory import Directory
from rollcall.common.net.revocations import Revocations
from rollcall.common.net.tls import Identity
from rollcall.model.errors import BadInput, Forbidden, Unavailable
from rollcall.model.requests import Id, Request
from rollcall.model.signed import Revocation, Signed, canonical_serial, contents, lasting_kind

TIMEOUT_S = 15
MAKE_ANOTHER = "Make a new one with `rollcall enroll bundle` or `rollcall enroll token`."


class Ticket(msgspec.Struct, frozen=True, omit_defaults=True, tag="join/1"):
    """What a token says. Its tag keeps it from passing for a generation or an approval, and they for it."""

    root: str  # PEM.
    operator: str  # The operator's public key, in hexadecimal.
    servers: list[str]  # Where to enrol.
    gateways: list[str]
    hosts: list[str]
    expires_at: float
    made_at: float = 0.0
    issuer: str = ""  # The id of the key that enrols agents.
    revocations: list[Signed] = []

    @property
    def is_traced(self) -> bool:
        """Returns whether its certificates' serials name it. Before 0.6.0 they did not, and a token had no date."""
        return bool(self.made_at)

    @property
    def serial(self) -> str:
        """It is revoked under this, like a certificate."""
        return canonical_serial(hashlib.sha256(msgspec.json.encode(self)).hexdigest()[:32])


class Application(Request, frozen=True, kw_only=True):
    token: str
    host: Id
    csr: str  # PEM. Only its key is used.


class Enrolled(msgspec.Struct, frozen=True):
    certificate: str  # PEM.
    revocations: list[Signed] = []  # So that a revoked server is refused even if the agent dials it first.
    at: float = 0.0  # By the replica's clock.


def make_token(ticket: Ticket, key: Ed25519PrivateKey) -> str:
    payload = msgspec.json.encode(ticket)
    return ".".join(base64.urlsafe_b64encode(part).decode() for part in (payload, key.sign(payload)))


def read_token(token: str, key: Ed25519PublicKey | None) -> Ticket:
    """With `key`, the signature and the expiry are checked."""
    try:
        payload, signature = map(base64.urlsafe_b64decode, token.strip().split("."))
        if key:
            key.verify(signature, payload)
        ticket = msgspec.json.decode(payload, type=Ticket)
    except InvalidSignature:
        raise Forbidden("this cluster's operator did not sign the token", code="bad-token") from None
    except (ValueError, msgspec.DecodeError) as error:
        raise BadInput("this is not a whole join token", code="bad-token") from error
    if key and time.time() > ticket.expires_at:
        raise Forbidden("the join token has expired", code="expired-token", next_step=MAKE_ANOTHER)
    return ticket


def folder_name(host: str) -> str:
    """A host's name is opaque text: it must not be able to lead out of the parent folder."""
    return quote(host, safe="").replace(".", "%2E", host.startswith("."))


def join(token: str, host: str, folder: Path) -> Identity:
    """Write credentials/ in `folder`, and agent.toml if it is not there."""
    who = get_credentials(token, host, folder / "credentials")
    if not (folder / "agent.toml").exists():
        config.save(AgentConfig(host=host, gateways=read_token(token, None).gateways), folder / "agent.toml")
    return who


def get_credentials(token: str, host: str, folder: Path) -> Identity:
    """The key is made here and never sent."""
    ticket, key = read_token(token, None), pki.new_key()
    csr = x509.CertificateSigningRequestBuilder(x509.Name([])).sign(key, hashes.SHA256())
    application = Application(token=token, host=host, csr=csr.public_bytes(serialization.Encoding.PEM).decode())
    enrolled = _apply(ticket, application, folder)
    certificate = x509.load_pem_x509_certificate(enrolled.certificate.encode())
    if not ((folder / "ca.pem").exists() and ticket.root.encode() in (folder / "ca.pem").read_bytes()):
        with suppress(FileNotFoundError):
            shutil.rmtree(folder / Directory.folder_name)  # Another site's replicas, whose numbers this one uses too.
        folder.mkdir(mode=0o700, parents=True, exist_ok=True)
        pki.note_enrolment(folder, max(ticket.made_at, min(time.time(), enrolled.at)))  # Either clock may be ahead.
    pki.write_credentials(folder, ticket.root.encode(), certificate, key, ticket.operator)
    for path in (*(folder / name for name in ("ca.pem", "cert.pem", "key.pem", "operator.pub")), folder, folder.parent):
        disk.sync(path)  # Or a power cut could bring back a signing key that was replaced.
    Revocations(folder).learn(ticket.revocations, checked=True)
    Revocations(folder).learn(enrolled.revocations)
    return pki.identity(certificate)


def known_revocations(ticket: Ticket, credentials: Path) -> Revocations:
    """A host that was enrolled before has some of its own."""
    revocations = Revocations(credentials)
    listed = (each for each in ticket.revocations if lasting_kind(each) is Revocation)
    revocations.serials.update(*(contents(each, Revocation).serials for each in listed))
    return revocations


def _apply(ticket: Ticket, application: Application, credentials: Path) -> Enrolled:
    revocations = known_revocations(ticket, credentials)
    context = ssl.create_default_context(cadata=ticket.root)
    context.check_hostname = False
    troubles, expired = [], 0
    for server in random.sample(ticket.servers, len(ticket.servers)):
        try:
            with closing(HTTPSConnection(*split_address(server), timeout=TIMEOUT_S, context=context)) as connection:
                connection.connect()
                check_replica(connection.sock)
                revocations.check(tls.identity(dict(connection.sock.getpeercert() or {})))
                headers = {"Content-Type": "application/json"}
                connection.request("POST", "/v1/enroll", msgspec.json.encode(application), headers)
                response = connection.getresponse()
                reply = Reply(response.status, response.read())
        except (OSError, HTTPException) as error:
            troubles.append(f"{server}: {error}")
            continue
        if reply.status == 200:
            return msgspec.json.decode(reply.body, type=Enrolled)
        refusal = reply.error()
        if refusal.code == "expired-token" and time.time() <= ticket.expires_at:  # Its clock may be wrong.
            expired += 1
            if expired == len(ticket.servers):
                raise refusal
        elif not isinstance(refusal, Unavailable):
            raise refusal
        troubles.append(f"{server}: {refusal.message}")
    raise Unavailable("no replica could enrol this host", evidence=troubles)
