"""Agents' certificates as they are after some years."""

import datetime

from cryptography import x509
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.serialization import Encoding

from rollcall.common.net import pki


def age(credentials, issuer, days_left):
    old, by = pki.load_certificate(credentials / "cert.pem"), datetime.timedelta(pki.CERTIFICATE_DAYS - days_left)
    life = old.not_valid_before_utc - by, old.not_valid_after_utc - by
    builder = x509.CertificateBuilder(
        old.issuer, old.subject, old.public_key(), old.serial_number, *life, list(old.extensions)
    )
    aged = builder.sign(issuer.key, hashes.SHA256())
    (credentials / "cert.pem").write_bytes(aged.public_bytes(Encoding.PEM))
    return aged
