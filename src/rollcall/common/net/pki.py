"""The private certificate authority, and the operator's signing key.

There are two self-signed authorities. The root issues to replicas, gateways and API clients; its key stays with the
operator. The agents' authority issues to agents; replicas hold its key so that they can enrol them. A name constraint,
which every TLS peer checks, keeps it from vouching for any other role.
"""

import datetime
import ipaddress
import os
from collections.abc import Iterable
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path
from urllib.parse import quote, unquote

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.x509.oid import NameOID

from rollcall.common import disk
from rollcall.common.net import tls
from rollcall.common.net.tls import Identity
from rollcall.model.errors import BadInput
from rollcall.model.signed import NO_FAMILY, serial_in

ROLES = ("replica", "gateway", "agent", "read", "provision", "operate")
AUTHORITY_DAYS = 20 * 365
CERTIFICATE_DAYS = 5 * 365
_CLOCK_SKEW = datetime.timedelta(days=1)
_PEM = serialization.Encoding.PEM


def write_private(path: Path, data: bytes) -> None:
    """Write a file that only its owner can read, at no moment anyone else."""
    with open(path, "wb", opener=lambda name, flags: os.open(name, flags, 0o600)) as file:
        os.fchmod(file.fileno(), 0o600)
        file.write(data)


def new_key() -> ec.EllipticCurvePrivateKey:
    """P-256: handshakes cost the same as with Ed25519, and browsers accept it."""
    return ec.generate_private_key(ec.SECP256R1())


def key_pem(key: ec.EllipticCurvePrivateKey | Ed25519PrivateKey) -> bytes:
    return key.private_bytes(_PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption())


def _read_key(path: Path) -> object:
    try:
        return serialization.load_pem_private_key(path.read_bytes(), None)
    except (OSError, ValueError, TypeError) as error:
        raise BadInput(f"cannot use the key {path}: {error}") from error


def load_operator_key(path: Path) -> Ed25519PrivateKey:
    if not isinstance(key := _read_key(path), Ed25519PrivateKey):
        raise BadInput(f"{path} is not an operator's signing key")
    return key


def certificate_expiry(credentials: Path) -> float:
    return load_certificate(credentials / "cert.pem").not_valid_after_utc.timestamp()


def certificate_start(credentials: Path) -> float:
    """A clock that reads earlier than this is wrong."""
    return load_certificate(credentials / "cert.pem").not_valid_before_utc.timestamp()


def expiry(pem: bytes) -> float:
    """Of several certificates, the first."""
    return min(each.not_valid_after_utc for each in x509.load_pem_x509_certificates(pem)).timestamp()


def load_certificate(path: Path) -> x509.Certificate:
    try:
        return x509.load_pem_x509_certificate(path.read_bytes())
    except (OSError, ValueError) as error:
        raise BadInput(f"cannot use the certificate {path}: {error}") from error


def identity(certificate: x509.Certificate) -> Identity:
    """Who a certificate names, as a TLS peer would read it."""
    found = [item.value for item in certificate.extensions if isinstance(item.value, x509.SubjectAlternativeName)]
    uris = tuple(("URI", uri) for names in found for uri in names.get_values_for_type(x509.UniformResourceIdentifier))
    return tls.identity({"subjectAltName": uris, "serialNumber": f"{certificate.serial_number:x}"})


def _name(text: str) -> x509.Name:
    return x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, quote(text, safe=" ")[:64])])


def _builder(
    issuer: x509.Name, subject: x509.Name, key: ec.EllipticCurvePublicKey, days: float, serial: int = 0
) -> x509.CertificateBuilder:
    now = datetime.datetime.now(datetime.UTC)
    expires = now + datetime.timedelta(days=days)
    return x509.CertificateBuilder(
        issuer, subject, key, serial or x509.random_serial_number(), min(now, expires) - _CLOCK_SKEW, expires
    )


def _host_name(host: str) -> x509.GeneralName:
    try:
        return x509.IPAddress(ipaddress.ip_address(host))
    except ValueError:
        return x509.DNSName(host.encode("idna").decode())


@dataclass(frozen=True)
class Issuer:
    certificate: x509.Certificate
    key: ec.EllipticCurvePrivateKey

    @classmethod
    def create(cls, title: str, only_role: str = "") -> "Issuer":
        key = new_key()
        signs_certificates = x509.KeyUsage(False, False, False, False, False, True, True, False, False)
        builder = (
            _builder(_name(title), _name(title), key.public_key(), AUTHORITY_DAYS)
            .add_extension(x509.BasicConstraints(ca=True, path_length=0), critical=True)
            .add_extension(signs_certificates, critical=True)
            .add_extension(x509.SubjectKeyIdentifier.from_public_key(key.public_key()), critical=False)
        )
        if only_role:  # The role stands where a URI has its host, which is what a name constraint limits.
            permitted = [x509.UniformResourceIdentifier(only_role)]
            builder = builder.add_extension(x509.NameConstraints(permitted, None), critical=True)
        return cls(builder.sign(key, hashes.SHA256()), key)

    @classmethod
    def load(cls, folder: Path, name: str) -> "Issuer":
        if not isinstance(key := _read_key(folder / f"{name}.key"), ec.EllipticCurvePrivateKey):
            raise BadInput(f"{folder / name}.key is not a certificate authority's key")
        return cls(load_certificate(folder / f"{name}.pem"), key)

    def save(self, folder: Path, name: str) -> None:
        (folder / f"{name}.pem").write_bytes(self.pem)
        write_private(folder / f"{name}.key", key_pem(self.key))

    @cached_property
    def pem(self) -> bytes:
        return self.certificate.public_bytes(_PEM)

    @cached_property
    def _key_identifier(self) -> x509.AuthorityKeyIdentifier:
        return x509.AuthorityKeyIdentifier.from_issuer_public_key(self.key.public_key())

    def certify(
        self,
        who: Identity,
        key: ec.EllipticCurvePublicKey,
        days: float = CERTIFICATE_DAYS,
        hosts: Iterable[str] = (),
        serial: int = 0,
    ) -> x509.Certificate:
        """`hosts` serves only browsers and curl, which check host names."""
        names = [x509.UniformResourceIdentifier(who.uri), *map(_host_name, hosts)]
        return (
            _builder(self.certificate.subject, _name(f"{who.role} {who.name}"), key, days, serial)
            .add_extension(x509.SubjectAlternativeName(names), critical=False)
            .add_extension(self._key_identifier, critical=False)
            .sign(self.key, hashes.SHA256())
        )


def write_credentials(
    folder: Path, trusted: bytes, certificate: x509.Certificate, key: ec.EllipticCurvePrivateKey, operator: str
) -> None:
    """Write the folder that `tls` reads. `operator` is the operator's public key, in hexadecimal."""
    folder.mkdir(mode=0o700, parents=True, exist_ok=True)
    (folder / "ca.pem").write_bytes(trusted)
    (folder / "cert.pem").write_bytes(certificate.public_bytes(_PEM))
    (folder / "operator.pub").write_text(operator, "ascii")
    write_private(folder / "key.pem", key_pem(key))


def note_enrolment(folder: Path, at: float) -> None:
    (folder / tls.ENROLLED_FILE).write_text(repr(at), "ascii")
    disk.sync(folder / tls.ENROLLED_FILE)


def public_hex(key: Ed25519PrivateKey) -> str:
    return key.public_key().public_bytes_raw().hex()


def replace_agents_key(authority: Path) -> None:
    """What servers are to trust from now on is written beside it, to be handed out. After a crash, do it again."""
    old = Authority.load(authority)
    title = unquote(str(old.agents.certificate.subject.get_attributes_for_oid(NameOID.COMMON_NAME)[0].value))
    (new := Issuer.create(title, only_role="agent")).save(authority, "agents-new")
    (authority / "ca.pem").write_bytes(old.root.pem + new.pem)
    sync_keys(authority)
    for suffix in ("key", "pem"):
        (authority / f"agents-new.{suffix}").replace(authority / f"agents.{suffix}")
    disk.sync(authority)


def issuer_id(certificate: x509.Certificate) -> str:
    """Of the key that signed it. An authority signs its own."""
    for extension in certificate.extensions:
        if isinstance(extension.value, x509.AuthorityKeyIdentifier | x509.SubjectKeyIdentifier):
            return (extension.value.key_identifier or b"").hex()
    return ""


def sync_keys(folder: Path) -> None:
    for path in folder.iterdir():
        if path.suffix in (".pem", ".key", ".pub"):
            disk.sync(path)
    disk.sync(folder)


@dataclass(frozen=True)
class Authority:
    """Every secret that the operator keeps."""

    root: Issuer
    agents: Issuer
    operator_key: Ed25519PrivateKey

    @classmethod
    def create(cls, title: str = "rollcall") -> "Authority":
        root, agents = Issuer.create(f"{title} root"), Issuer.create(f"{title} agents", only_role="agent")
        return cls(root, agents, Ed25519PrivateKey.generate())

    @classmethod
    def load(cls, folder: Path) -> "Authority":
        operator_key = load_operator_key(folder / "operator.key")
        return cls(Issuer.load(folder, "root"), Issuer.load(folder, "agents"), operator_key)

    def save(self, folder: Path) -> None:
        folder.mkdir(mode=0o700, parents=True, exist_ok=True)
        self.root.save(folder, "root")
        self.agents.save(folder, "agents")
        write_private(folder / "operator.key", key_pem(self.operator_key))
        sync_keys(folder)

    @cached_property
    def operator_public(self) -> str:
        return public_hex(self.operator_key)

    def issue(
        self, folder: Path, role: str, name: str, *, days: float = CERTIFICATE_DAYS, hosts: Iterable[str] = ()
    ) -> Identity:
        """Write a credentials folder with a new key. Negative `days` gives a certificate that has expired."""
        if role not in ROLES or not name:
            raise BadInput(f"a certificate needs a name, and one of the roles {', '.join(ROLES)}")
        key = new_key()
        issuer = self.agents if role == "agent" else self.root
        serial = serial_in(NO_FAMILY, x509.random_serial_number()) if role == "agent" else 0
        certificate = issuer.certify(Identity(role, name), key.public_key(), days, hosts, serial)
        # An agent does not get its own issuer's certificate, so OpenSSL cannot add it to each handshake.
        trusted = self.root.pem + (self.agents.pem if role in ("replica", "gateway") else b"")
        write_credentials(folder, trusted, certificate, key, self.operator_public)
        return Identity(role, name, f"{certificate.serial_number:x}")
