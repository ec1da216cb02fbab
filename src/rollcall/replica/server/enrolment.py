"""The process that gives agents certificates for a join token. It is the one listener that asks for no certificate."""

import asyncio
import ssl

import structlog
import uvloop
from aiohttp import web
from cryptography import x509
from cryptography.exceptions import UnsupportedAlgorithm
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.serialization import Encoding

from rollcall.client.enrolment import Application, Enrolled, read_token
from rollcall.common.config import ServerConfig
from rollcall.common.net import pki, tls
from rollcall.model.commands import command
from rollcall.model.errors import BadInput, Forbidden, RollcallError
from rollcall.replica.api import http
from rollcall.replica.api.listener import Listener

MAX_BODY_BYTES = 4 << 20  # A token may list every host.
AT_ONCE = 32  # Callers are strangers until their body is read, so this bounds what they can make us hold.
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


async def serve(config: ServerConfig) -> Listener:
    issuer, operator = pki.Issuer.load(config.credentials, "agents"), tls.operator_public_key(config.credentials)
    room = asyncio.Semaphore(AT_ONCE)

    def certify(application: Application) -> x509.Certificate:
        ticket = read_token(application.token, operator)
        if ticket.hosts and application.host not in ticket.hosts:
            again = command("enroll", "token", "--host", application.host)
            raise Forbidden(
                f"the join token is not for the host {application.host!r}",
                code="wrong-host",
                next_step=f"If that is its name and it is newer than the roster, make a token for it: {again}",
            )
        return issuer.certify(tls.Identity("agent", application.host), _requested_key(application.csr))

    async def enroll(request: web.Request) -> web.Response:
        try:
            async with room:
                application = await http.read_body(request, Application, MAX_BODY_BYTES)
                certificate = certify(application)
        except RollcallError as error:
            log.warning("refused to enrol", peer=request.remote, reason=error.message)
            raise
        log.info("enrolled", host=application.host, serial=f"{certificate.serial_number:x}", peer=request.remote)
        return http.answer(Enrolled(certificate.public_bytes(Encoding.PEM).decode()))

    app = web.Application(middlewares=[http.problems])
    app.router.add_post("/v1/enroll", enroll)
    context = tls.context(config.credentials, server=True)
    context.verify_mode = ssl.CERT_NONE
    return await Listener(app, context).start(config.listen_enroll)


def run(config: ServerConfig) -> None:
    async def for_ever() -> None:
        await serve(config)
        await asyncio.Event().wait()

    uvloop.run(for_ever())
