"""Mutual TLS. A certificate names its holder in one URI, rollcall://ROLE/NAME; host names play no part."""

import math
import socket
import ssl
import time
from functools import lru_cache
from pathlib import Path
from typing import TYPE_CHECKING, NamedTuple
from urllib.parse import quote, unquote

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

from rollcall.common.net.versions import AGENTS_PROTOCOL
from rollcall.model.errors import BadInput

if TYPE_CHECKING:
    import asyncio  # Importing it would add 35 ms to every CLI call.

SCHEME = "rollcall://"
ENROLLED_FILE = "enrolled-1"
EXPIRY_WARNING_S = 30 * 86_400
_NO_CHECK_TIME = 0x200000  # OpenSSL's X509_V_FLAG_NO_CHECK_TIME, for which Python has no name.


class Identity(NamedTuple):
    role: str  # replica (named by its number), gateway, agent, read, provision or operate. Empty: none of ours.
    name: str
    serial: str = ""  # Lower-case hexadecimal, no leading zeros.

    @property
    def uri(self) -> str:
        return f"{SCHEME}{self.role}/{quote(self.name, safe='')}"


def context(credentials: Path, *, server: bool) -> ssl.SSLContext:
    """Trusts only the private CA. The caller must still check the peer's role."""
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER if server else ssl.PROTOCOL_TLS_CLIENT)
    tls.minimum_version = ssl.TLSVersion.TLSv1_3
    tls.check_hostname = False
    tls.verify_mode = ssl.CERT_REQUIRED
    if server:
        tls.num_tickets = 0
        tls.set_alpn_protocols([AGENTS_PROTOCOL])  # Only agents ask for it.
    else:
        tls.set_ecdh_curve("prime256v1")  # Some systems put P-384 first, which triples the cost of a handshake.
    try:
        tls.load_verify_locations(credentials / "ca.pem")
        tls.load_cert_chain(credentials / "cert.pem", credentials / "key.pem")
    except OSError as error:
        raise BadInput(f"cannot use the credentials in {credentials}: {error}") from error
    return tls


def undated_context(credentials: Path, *, server: bool) -> ssl.SSLContext:
    """Its handshakes need no clock. The caller must check the peer's expiry as well as its role."""
    tls = context(credentials, server=server)
    tls.verify_flags |= _NO_CHECK_TIME
    return tls


def own_certificate(credentials: Path) -> bytes:
    """In PEM."""
    try:
        return (credentials / "cert.pem").read_bytes()
    except OSError as error:
        raise BadInput(f"cannot use the credentials in {credentials}: {error}") from error


def peer(transport: "asyncio.BaseTransport") -> Identity:
    return identity(transport.get_extra_info("peercert") or {})


def has_expired(transport: "asyncio.BaseTransport") -> bool:
    """The peer's certificate, which may have been good at the handshake."""
    return expires_at(transport) < time.time()


def expires_at(transport: "asyncio.BaseTransport") -> float:
    """The end of the peer's certificate, in Unix time. A link without TLS has none."""
    end = (transport.get_extra_info("peercert") or {}).get("notAfter")
    return _seconds(end) if isinstance(end, str) else math.inf


def expiry_reason(transport: "asyncio.BaseTransport") -> str:
    """It names the machine that judged, since that one's clock may be the fault."""
    who, end = peer(transport), time.strftime("%Y-%m-%d %H:%M:%S UTC", time.gmtime(expires_at(transport)))
    return f"certificate {who.serial} of {who.uri} expired at {end}, by the clock of {socket.gethostname()}"


_seconds = lru_cache(maxsize=1024)(ssl.cert_time_to_seconds)


def identity(certificate: dict[str, object]) -> Identity:
    """Read the form that `ssl.SSLSocket.getpeercert` gives."""
    names = certificate.get("subjectAltName")
    for kind, value in names if isinstance(names, tuple) else ():
        if kind == "URI" and value.startswith(SCHEME):
            role, _, name = value.removeprefix(SCHEME).partition("/")
            return Identity(role, unquote(name), str(certificate["serialNumber"]).lower().lstrip("0"))
    return Identity("", "")


def enrolled_at(credentials: Path) -> float:
    """When this agent joined, or the operator wrote its folder. Versions before 0.6.0 did not note it."""
    try:
        return float((credentials / ENROLLED_FILE).read_text("ascii"))
    except (OSError, ValueError):
        return 0.0


def operator_public_key(credentials: Path) -> Ed25519PublicKey:
    """operator.pub holds the raw key in hexadecimal."""
    try:
        return Ed25519PublicKey.from_public_bytes(bytes.fromhex((credentials / "operator.pub").read_text("ascii")))
    except (OSError, ValueError) as error:
        raise BadInput(f"cannot use {credentials / 'operator.pub'}: {error}") from error
