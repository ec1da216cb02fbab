"""A growing set of documents that the operator signed, which a machine keeps once it has heard of them.

Only the signature counts, so a stolen server cannot talk anyone out of the honest ones. Each document is a JSON file of
its own in a folder beside the credentials, so processes that share the folder need no lock.
"""

import contextlib
import hashlib
import logging
import secrets
import threading
import time
import weakref
from abc import ABC, abstractmethod
from collections.abc import Callable, Iterable
from concurrent.futures import Executor
from pathlib import Path
from typing import Any, ClassVar

import msgspec
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

from rollcall.common import disk
from rollcall.common.net import tls
from rollcall.model.errors import Forbidden
from rollcall.model.signed import Signed, contents, verify

_AGAIN_S = 1.0


class Documents(ABC):
    folder_name: ClassVar[str]
    kinds: ClassVar[tuple[Any, ...]]  # Documents of any other kind are passed over.
    digest_header: ClassVar[str]  # On the API's answers: which documents the replica has.

    def __init__(self, credentials: Path, key: Ed25519PublicKey | None = None) -> None:
        """`key` is the operator's, for a folder that has no operator.pub."""
        self.key = key
        self._credentials, self._folder = credentials, credentials / self.folder_name
        self._by_name: dict[str, Signed] = {}
        self._digest = 0
        self._loaded: set[str] = set()  # Files.
        self.unsaved: set[Signed] = set()
        self.load()

    @abstractmethod
    def _note(self, document: Any) -> None: ...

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
            if path.name not in self._by_name and path.name not in self._loaded:
                with contextlib.suppress(OSError, msgspec.DecodeError, UnicodeDecodeError):
                    document = msgspec.json.decode(path.read_bytes(), type=Signed)
                    self._take(document, checked=path.name in (_name(document), _hashed(document.payload)))
                    if _name(document) in self._by_name:
                        self._loaded.add(path.name)

    def learn(self, documents: Iterable[Signed], *, checked: bool = False, saver: Executor | None = None) -> bool:
        """Returns whether any was new. With a `saver` and a key, it never waits for the folder."""
        new = [document for document in documents if self._take(document, checked=checked)]
        if saver:
            saver.submit(self._keep, new)
        else:
            self._keep(new)
        return bool(new)

    def _keep(self, documents: list[Signed]) -> None:
        """One that cannot be saved still counts, and is tried again for as long as this object lives."""
        self.unsaved.update(documents)
        try:
            self._save_all(documents)
        except OSError as error:
            # Not structlog, which in a client would write to stdout.
            logging.getLogger(__name__).warning("cannot save in %s: %s", self._folder, str(error))
            again = weakref.WeakMethod(self._save_all), documents
            threading.Thread(target=_keep_trying, args=again, daemon=True).start()

    def _save_all(self, documents: list[Signed]) -> None:
        for document in self.unsaved.intersection(documents):
            self._save(document)
            self.unsaved.discard(document)

    def _take(self, document: Signed, *, checked: bool) -> bool:
        """One that was `checked` before counts even if the signing key has been replaced since."""
        for kind in self.kinds if (name := _name(document)) not in self._by_name else ():
            with contextlib.suppress(Forbidden):
                said = contents(document, kind)
                if not checked:
                    verify(document, kind, self.key or tls.operator_public_key(self._credentials))
                self._by_name[name] = document
                self._digest ^= int(name[:32], 16)
                self._note(said)
                return True
        return False

    def _save(self, document: Signed) -> None:
        self._folder.mkdir(exist_ok=True)
        partial = self._folder / f"{secrets.token_hex(8)}.partial"
        try:
            partial.write_bytes(msgspec.json.encode(document))
            disk.sync(partial)
            partial.replace(self._folder / _name(document))
        finally:
            partial.unlink(missing_ok=True)
        disk.sync(self._folder)
        disk.sync(self._credentials)


def _keep_trying(saving: Callable[[], Callable[[list[Signed]], None] | None], documents: list[Signed]) -> None:
    while save := saving():
        with contextlib.suppress(OSError):
            return save(documents)
        del save  # Or it would keep its object alive.
        time.sleep(_AGAIN_S)
    return None


def _name(document: Signed) -> str:
    """A new signing key may sign the same words again. Files of 0.5.0 and before are named by the payload alone."""
    return _hashed(document.payload + document.signature)


def _hashed(data: bytes) -> str:
    return f"{hashlib.sha256(data).hexdigest()}.json"
