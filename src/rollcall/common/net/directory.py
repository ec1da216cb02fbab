"""The replicas that were added and removed, as far as this machine has heard, and so where to find the cluster now.

No number is used twice, so the documents may come in any order, and from a server that is behind.
"""

from collections.abc import Sequence
from pathlib import Path
from typing import Literal

import msgspec
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

from rollcall.common.net.documents import Documents
from rollcall.model.replicas import Addresses
from rollcall.model.signed import Admission, Removal, Signed

Service = Literal["api", "agents", "store"]


class Directory(Documents):
    folder_name, kinds, digest_header = "directory", (Admission, Removal), "Rollcall-Directory-Digest"

    def __init__(self, credentials: Path, key: Ed25519PublicKey | None = None) -> None:
        self.admitted: dict[int, Addresses] = {}
        self.removed: dict[int, Addresses] = {}
        super().__init__(credentials, key)

    def _note(self, document: Admission | Removal) -> None:
        """Another thread may be reading the tables, so they are replaced and never changed."""
        if isinstance(document, Admission):
            self.admitted = self.admitted | {document.replica: document.addresses}
        else:
            self.removed = self.removed | {document.replica: document.addresses}

    def admission_of(self, replica: int) -> list[Signed]:
        kinds = Admission | Removal
        said = {document: msgspec.json.decode(document.payload, type=kinds) for document in self.documents}
        return [document for document, each in said.items() if isinstance(each, Admission) and each.replica == replica]

    def count(self, first: int) -> int:
        """How many replicas there are, if the cluster began with so many."""
        return len({*range(first), *self.admitted}.difference(self.removed))

    def follow(self, configured: Sequence[str], service: Service) -> list[str]:
        """The addresses in a config file, without the removed replicas' and with the new ones'."""
        added = [getattr(each, service) for number, each in sorted(self.admitted.items()) if number not in self.removed]
        gone = {getattr(each, service) for each in self.removed.values()}.difference(added)
        kept = [address for address in configured if address not in gone]
        return kept + [address for address in added if address and address not in kept] or list(configured)

    def former(self, configured: Sequence[str], service: Service) -> list[str]:
        """Those that `follow` leaves out. They are a last resort, since replicas may have moved back unheard."""
        present = self.follow(configured, service)
        return [address for address in configured if address not in present]
