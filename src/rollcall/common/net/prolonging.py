"""Renewing an agent's certificate: it gets a later end, and nothing else changes.

So one revocation of its serial ends every copy, past and future, and only one file has to be replaced. It keeps its
start too, so that no wrong clock can leave an agent with a certificate that is not valid yet.
"""

import datetime
from pathlib import Path

from cryptography import x509
from cryptography.exceptions import InvalidSignature, UnsupportedAlgorithm
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.serialization import Encoding

from rollcall.common import disk
from rollcall.common.net import pki
from rollcall.model.errors import BadInput

_LIFE = datetime.timedelta(days=pki.CERTIFICATE_DAYS)


def parse(der: bytes) -> x509.Certificate:
    try:
        return x509.load_der_x509_certificate(der)
    except (ValueError, x509.InvalidVersion) as error:
        raise BadInput("it is no certificate") from error


def prolong(old: x509.Certificate, issuer: pki.Issuer) -> x509.Certificate:
    _check_issuer(old, issuer.certificate)
    now, start, end = datetime.datetime.now(datetime.UTC), old.not_valid_before_utc, old.not_valid_after_utc
    if not start <= now <= end:
        raise BadInput("it is not valid by this replica's clock")
    if end - start < _LIFE:
        raise BadInput("it was issued for a shorter life than usual")
    builder = x509.CertificateBuilder(
        old.issuer, old.subject, old.public_key(), old.serial_number, start, now + _LIFE, list(old.extensions)
    )
    return builder.sign(issuer.key, hashes.SHA256())


def keep(credentials: Path, certificate: bytes, issuer: bytes) -> None:
    """Replace cert.pem, whole or not at all. A gateway hands these over, and must not be able to lock the agent out."""
    path, new = credentials / "cert.pem", parse(certificate)
    old = pki.load_certificate(path)
    for each in (old, new):
        _check_issuer(each, parse(issuer))
    if _lasting_parts(new) != _lasting_parts(old) or new.not_valid_after_utc < old.not_valid_after_utc:
        raise BadInput("it is not this agent's certificate with a later end")
    partial = path.with_suffix(".partial")
    partial.write_bytes(new.public_bytes(Encoding.PEM))
    disk.sync(partial)
    partial.replace(path)
    disk.sync(credentials)


def _lasting_parts(certificate: x509.Certificate) -> tuple[object, ...]:
    extensions = list(certificate.extensions)
    return certificate.serial_number, certificate.public_key(), certificate.not_valid_before_utc, extensions


def _check_issuer(certificate: x509.Certificate, issuer: x509.Certificate) -> None:
    try:
        certificate.verify_directly_issued_by(issuer)
    except (ValueError, TypeError, InvalidSignature, UnsupportedAlgorithm) as error:
        raise BadInput("the agents' authority did not sign it") from error
