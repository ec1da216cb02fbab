"""The signing key that an agent trusts: the one in operator.pub, or whichever the root has put in its place."""

from collections.abc import Iterable
from pathlib import Path

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

from rollcall.common.net import tls
from rollcall.common.net.directory import Directory
from rollcall.common.net.revocations import Revocations
from rollcall.model.signed import Generation, Signed, Succession, contents, ended_keys, lasting_kind, past_generation


class Trusted:
    """The root's word is saved as revocations are, so a full disk only delays that."""

    def __init__(self, credentials: Path) -> None:
        self._credentials = credentials
        self.key = tls.operator_public_key(credentials)
        self.revocations, self.directory = Revocations(credentials), Directory(credentials)
        self.follow(self.revocations.documents)

    @property
    def ended(self) -> list[Ed25519PublicKey]:
        return ended_keys(self.revocations.documents, self.key)

    @property
    def succession(self) -> Signed | None:
        """The root's word that named its key, unless that is the site's first."""
        named = (each for each in self.revocations.documents if lasting_kind(each) is Succession)
        return next((each for each in named if contents(each, Succession).public_key == self.key), None)

    def later_keys(self, word: Signed | None) -> list[Ed25519PublicKey]:
        """Returns the site's keys by this word of the root's, if the agent's files lack it."""
        if word is None or word == self.succession:
            return []
        from rollcall.common.net import succession  # Large, and seldom needed.

        return succession.keys_named(succession.root_key(self._credentials), word)

    def follow(self, documents: Iterable[Signed]) -> bool:
        """Returns whether they replace the key."""
        own = self.key.public_bytes_raw().hex()
        named = [each for each in documents if lasting_kind(each) is Succession]
        if not any(own in contents(each, Succession).ends for each in named):
            return False
        from rollcall.common.net import succession  # Large, and seldom needed.

        if found := succession.successor(self._credentials, self.key, named):
            self.key = self.revocations.key = self.directory.key = contents(found, Succession).public_key
            self.revocations.learn([found])
        return bool(found)


def obeyed(credentials: Path, signed: Signed) -> Generation | None:
    trusted = Trusted(credentials)
    return past_generation(signed, trusted.key, trusted.ended)
