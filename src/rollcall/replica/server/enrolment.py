"""The process that gives agents certificates for a join token. It is the one listener that asks for no certificate."""

import asyncio
import ssl
import time
from contextlib import suppress

import structlog
import uvloop
from aiohttp import web
from cryptography import x509
from cryptography.exceptions import UnsupportedAlgorithm
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.serialization import Encoding

from rollcall.client.enrolment import MAKE_ANOTHER, Application, Enrolled, read_token
from rollcall.common.config import ServerConfig
from rollcall.common.net import pki, tls
from rollcall.common.net.revocations import Revocations
from rollcall.model.commands import command
from rollcall.model.errors import BadInput, Forbidden, RollcallError, Unavailable
from rollcall.model.protocol.api import SOCKET
from rollcall.model.requests import Ref
from rollcall.model.signed import family_of_token, serial_in
from rollcall.replica.api import http
from rollcall.replica.api.listener import Listener
from rollcall.replica.api.proxy import StoreLink
from rollcall.replica.log.admin import socket_address

MAX_BODY_BYTES = 4 << 20  # A token may list every host.
AT_ONCE = 32  # Callers are strangers until their body is read, so this bounds what they can make us hold.
QUORUM_WAIT_S = 10  # Hosts often enrol while the replicas start. Less than a joining host waits for an answer.
log = structlog.get_logger()


def _requested_key(pem: str) -> ec.EllipticCurvePublicKey:
    try:
        csr = x509.load_pem_x509_csr(pem.encode())
        key = csr.public_key()
        if isinstance(key, ec.EllipticCurvePublicKey) and key.curve.name == "secp256r1" and csr.is_signature_valid:
            return key
    except (ValueError, UnsupportedAlgorithm, x509.InvalidVersion):
        pass
    raise BadInput("`csr` must be a certificate request signed by its own P-256 key")


async def _catch_up(link: StoreLink, host: str) -> None:
    """A read needs a quorum, and its answer brings every revocation that was saved before it."""
    with suppress(TimeoutError):
        async with asyncio.timeout(QUORUM_WAIT_S):
            while True:
                with suppress(Unavailable):
                    await link.read(Ref(kind="host", id=host))
                    return
                await asyncio.sleep(0.1)
    raise Unavailable("this replica has no quorum, so it cannot tell whether the token is revoked", code="no-quorum")


async def serve(config: ServerConfig, link: StoreLink) -> Listener:
    issuer, operator = pki.Issuer.load(config.credentials, "agents"), tls.operator_public_key(config.credentials)
    room, not_before = asyncio.Semaphore(AT_ONCE), pki.certificate_start(config.credentials)

    def check(application: Application) -> str:
        """Returns the token's serial."""
        if time.time() < not_before:  # It would take any expired token, and issue a certificate that has ended.
            raise Unavailable("this replica's clock is behind the start of its own certificate", code="wrong-clock")
        ticket = read_token(application.token, operator)
        if application.host not in ticket.hosts:
            again = command("enroll", "token", "--host", application.host)
            raise Forbidden(
                f"the join token is not for the host {application.host!r}",
                code="wrong-host",
                next_step=f"If that is its name and it is newer than the roster, make a token for it: {again}",
            )
        return ticket.serial

    async def enroll(request: web.Request) -> web.Response:
        try:
            async with room:
                application = await http.read_body(request, Application, MAX_BODY_BYTES)
                token = check(application)
                await _catch_up(link, application.host)
                if token in link.revoked:
                    raise Forbidden("the join token is revoked", code="revoked-token", next_step=MAKE_ANOTHER)
                who, key = tls.Identity("agent", application.host), _requested_key(application.csr)
                serial = serial_in(family_of_token(token), x509.random_serial_number())
                certificate = issuer.certify(who, key, serial=serial)
        except RollcallError as error:
            log.warning("refused to enrol", peer=request.remote, reason=error.message)
            raise
        log.info(
            "enrolled", host=application.host, serial=f"{certificate.serial_number:x}", token=token, peer=request.remote
        )
        known = await asyncio.to_thread(Revocations, config.credentials)
        return http.answer(Enrolled(certificate.public_bytes(Encoding.PEM).decode(), known.documents, time.time()))

    app = web.Application(middlewares=[http.problems])
    app.router.add_post("/v1/enroll", enroll)
    context = tls.context(config.credentials, server=True)
    context.verify_mode = ssl.CERT_NONE
    return await Listener(app, context).start(config.listen_enroll)


def run(config: ServerConfig) -> None:
    async def for_ever() -> None:
        link = StoreLink(config.replica, len(config.peers))
        link.open(socket_address(config.data, SOCKET))
        await serve(config, link)
        await asyncio.Event().wait()

    uvloop.run(for_ever())
