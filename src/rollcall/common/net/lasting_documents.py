"""Saves the ledger's revocations and changes of members beside the credentials, where the API reads them.

A replica that was enrolled after the signing key was replaced also lists what an ended key had signed. Otherwise
such a document might never have the majority that a new key needs to sign it anew.
"""

from pathlib import Path

from rollcall.common.net import tls
from rollcall.common.net.directory import Directory
from rollcall.common.net.documents import Documents
from rollcall.common.net.revocations import Revocations
from rollcall.model.signed import Signed, ended_keys

_FOLDER = "site"


def note_succession(credentials: Path, documents: list[Signed]) -> None:
    """Apart from those that the replica lists, since `epoch renew` gives the ledger only what no replica lists."""
    if documents:
        (credentials / _FOLDER).mkdir(exist_ok=True)
        Revocations(credentials / _FOLDER).learn(documents, checked=True)


def save(credentials: Path, documents: list[Signed]) -> tuple[Documents, ...]:
    kept = Directory(credentials), Revocations(credentials)
    word = Revocations(credentials / _FOLDER).documents
    for key in (None, *(ended_keys(word, tls.operator_public_key(credentials)) if word else ())):
        for each in kept:
            each.key = key
            each.learn(documents)
    return kept
