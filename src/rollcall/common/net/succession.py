"""The root's word that a new signing key takes the place of all earlier ones.

Whoever has stolen an old key cannot forge it, and it names the keys that it ends, so no replay brings one back.
"""

from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path

import msgspec
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey
from cryptography.hazmat.primitives.asymmetric.types import CertificatePublicKeyTypes
from msgspec.structs import replace

from rollcall.common import disk
from rollcall.common.net import pki
from rollcall.model.errors import RollcallError
from rollcall.model.signed import Signed, Succession, contents, sign, verify

_FILE = "succession.json"
_ECDSA = ec.ECDSA(hashes.SHA256())


def replace_operator_key(authority: Path) -> None:
    """Its public half is written beside it, to be handed out. After a crash, do it again."""
    old, key = pki.Authority.load(authority), Ed25519PrivateKey.generate()
    earlier = {name for each in latest(authority) for name in contents(each, Succession).ends}
    words = Succession(pki.public_hex(key), sorted({*earlier, old.operator_public}))
    endorsed = replace(words, by_root=old.root.key.sign(msgspec.json.encode(words), _ECDSA))
    _replace(authority / _FILE, msgspec.json.encode(sign(endorsed, key)))
    _replace(authority / "operator.key", pki.key_pem(key))
    (authority / "operator.pub").write_text(words.key, "ascii")
    pki.sync_keys(authority)


def latest(authority: Path) -> list[Signed]:
    """None, if the key was never replaced."""
    path = authority / _FILE
    return [msgspec.json.decode(path.read_bytes(), type=Signed)] if path.exists() else []


def root_key(credentials: Path) -> CertificatePublicKeyTypes:
    return pki.load_certificate(credentials / "ca.pem").public_key()


def _endorsed(root: CertificatePublicKeyTypes, document: Signed) -> Succession | None:
    with suppress(RollcallError, InvalidSignature, ValueError):
        said = contents(document, Succession)
        if isinstance(root, ec.EllipticCurvePublicKey):
            root.verify(said.by_root, msgspec.json.encode(replace(said, by_root=b"")), _ECDSA)
            return verify(document, Succession, said.public_key)
    return None


def keys_named(root: CertificatePublicKeyTypes, document: Signed) -> list[Ed25519PublicKey]:
    """Returns every signing key that the site has had up to this word of its root's. A forgery names none."""
    said = _endorsed(root, document)
    return [Ed25519PublicKey.from_public_bytes(bytes.fromhex(each)) for each in (said.key, *said.ends)] if said else []


def successor(credentials: Path, key: Ed25519PublicKey, documents: Iterable[Signed]) -> Signed | None:
    """The latest of those that end this key."""
    found: dict[int, Signed] = {}
    for document in documents:
        with suppress(RollcallError, ValueError):
            if (said := _endorsed(root_key(credentials), document)) and key.public_bytes_raw().hex() in said.ends:
                found[len(said.ends)] = document
    return found[max(found)] if found else None


def _replace(path: Path, data: bytes) -> None:
    pki.write_private(fresh := path.with_suffix(".new"), data)
    disk.sync(fresh)
    fresh.replace(path)
    disk.sync(path.parent)
