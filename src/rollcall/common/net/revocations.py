"""The revocations that an agent, gateway or client has heard of, and so the servers that it refuses.

Only what the operator signed counts, so a stolen server cannot talk anyone out of the honest ones. Each document is a
JSON file of its own in `revocations`, beside the credentials, so processes that share the folder need no lock.
"""

import contextlib
import hashlib
import logging
import secrets
import ssl
from collections.abc import Iterable
from pathlib import Path

import msgspec

from rollcall.common import disk
from rollcall.common.net import tls
from rollcall.model.errors import Forbidden
from rollcall.model.signed import Revocation, Signed, contents, verify

HEADER = "Rollcall-Revocations"  # On the API's answers: how many documents the replica has,
DIGEST_HEADER = "Rollcall-Revocations-Digest"  # and which. A restored store may have as many as a client, but others.


class Revocations:
    def __init__(self, credentials: Path) -> None:
        self._credentials, self._folder = credentials, credentials / "revocations"
        self._by_name: dict[str, Signed] = {}
        self.serials: set[str] = set()
        self._digest = 0
        self.load()

    @property
    def digest(self) -> str:
        """Of the documents, in whatever order they came."""
        return f"{self._digest:x}"

    @property
    def documents(self) -> list[Signed]:
        return list(self._by_name.values())

    def load(self) -> None:
        """Take in what other processes have saved. A damaged file is written again when a server next tells of it."""
        for path in self._folder.glob("*.json"):
            if path.name not in self._by_name:
                with contextlib.suppress(OSError, msgspec.DecodeError, UnicodeDecodeError):
                    document = msgspec.json.decode(path.read_bytes(), type=Signed)
                    self._take(document, saved=path.name == _name(document))

    def learn(self, documents: Iterable[Signed]) -> bool:
        """Returns whether any was new. If it cannot be saved, it still counts until this process ends."""
        new = [document for document in documents if self._take(document)]
        for document in new:
            try:
                self._save(document)
            except OSError as error:
                # Not structlog, which in a client would write to stdout.
                logging.getLogger(__name__).warning("cannot save a revocation: %s", error)
        return bool(new)

    def check(self, peer: tls.Identity) -> None:
        if peer.serial in self.serials:
            raise ssl.SSLCertVerificationError(1, f"its certificate {peer.serial} is revoked")

    def _take(self, document: Signed, *, saved: bool = False) -> bool:
        """One that is `saved` was checked before, perhaps with a signing key that has been replaced since."""
        if (name := _name(document)) in self._by_name:
            return False
        try:
            if not saved:
                verify(document, Revocation, tls.operator_public_key(self._credentials))
            revocation = contents(document, Revocation)
        except Forbidden:
            return False
        self._by_name[name] = document
        self._digest ^= int(name[:32], 16)
        self.serials.update(revocation.serials)
        return True

    def _save(self, document: Signed) -> None:
        self._folder.mkdir(exist_ok=True)
        partial = self._folder / f"{secrets.token_hex(8)}.partial"
        partial.write_bytes(msgspec.json.encode(document))
        disk.sync(partial)
        partial.replace(self._folder / _name(document))
        disk.sync(self._folder)
        disk.sync(self._credentials)


def _name(document: Signed) -> str:
    return f"{hashlib.sha256(document.payload).hexdigest()}.json"
