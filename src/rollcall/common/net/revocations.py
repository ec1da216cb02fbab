"""The revocations that an agent, gateway or client has heard of, and so the servers that it refuses."""

import ssl
from pathlib import Path

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

from rollcall.common.net import tls
from rollcall.common.net.documents import Documents
from rollcall.model.signed import Revocation, Succession

HEADER = "Rollcall-Revocations"  # On the API's answers: how many documents the replica has,
DIGEST_HEADER = "Rollcall-Revocations-Digest"  # and which. A restored store may have as many as a client, but others.


class Revocations(Documents):
    folder_name, kinds, digest_header = "revocations", (Revocation, Succession), DIGEST_HEADER

    def __init__(self, credentials: Path, key: Ed25519PublicKey | None = None) -> None:
        self.serials: set[str] = set()
        super().__init__(credentials, key)

    def _note(self, document: Revocation | Succession) -> None:
        if isinstance(document, Revocation):
            self.serials.update(document.serials)

    def check(self, peer: tls.Identity) -> None:
        if peer.serial in self.serials:
            raise ssl.SSLCertVerificationError(1, f"its certificate {peer.serial} is revoked")
