"""The authority's record of the certificates that it has given to people and programs: a copy of each."""

from collections.abc import Collection
from pathlib import Path

import msgspec

from rollcall.common import disk
from rollcall.common.net import pki

ONLY_NEWER = "Certificates from 0.6.0 or earlier are not on record. `rollcall audit` shows who has used one."
_VALID, _REVOKED = ".pem", ".revoked"


class Issued(msgspec.Struct, frozen=True):
    name: str
    role: str
    serial: str
    expires_at: float
    revoked: bool


class Record:
    def __init__(self, authority: Path) -> None:
        self._folder = authority / "issued"

    def add(self, credentials: Path) -> None:
        certificate = credentials / "cert.pem"
        copy = self._folder / f"{pki.identity(pki.load_certificate(certificate)).serial}{_VALID}"
        self._folder.mkdir(mode=0o700, exist_ok=True)
        copy.with_suffix(".new").write_bytes(certificate.read_bytes())
        disk.sync(copy.with_suffix(".new"))
        copy.with_suffix(".new").rename(copy)
        disk.sync(self._folder)

    def all(self) -> list[Issued]:
        """Returns them by name, and then by expiry."""
        found = []
        for path in (each for suffix in (_VALID, _REVOKED) for each in self._folder.glob(f"*{suffix}")):
            who = pki.identity(certificate := pki.load_certificate(path))
            expires_at = certificate.not_valid_after_utc.timestamp()
            found.append(Issued(who.name, who.role, who.serial, expires_at, path.suffix == _REVOKED))
        return sorted(found, key=lambda each: (each.name, each.expires_at))

    def note_revoked(self, serials: Collection[str]) -> None:
        for path in self._folder.glob(f"*{_VALID}"):
            if path.stem in serials:
                path.rename(path.with_suffix(_REVOKED))
