"""The members as the operator's site knew them when this replica was enrolled.

Only a restore goes by them. A configuration that a leader made outranks them, unless it has missed one of their changes
and is itself on a restored replica.
"""

from pathlib import Path

import msgspec
from msgspec.structs import replace

from rollcall.common.net.directory import Directory
from rollcall.model.signed import Admission, Removal, Signed
from rollcall.replica.log.core.configuration import LEAST_VOTERS, MOST_VOTERS, Configuration, Replica

_FOLDER = "site"


def write(credentials: Path, documents: list[Signed]) -> None:
    """Apart from those that the replica passes on to clients, since a change may still be under way."""
    if documents:
        (credentials / _FOLDER).mkdir(exist_ok=True)
        Directory(credentials / _FOLDER).learn(documents, checked=True)


def read(credentials: Path, size: int) -> Configuration | None:
    """None if the members had never changed."""
    documents = sorted(Directory(credentials / _FOLDER).documents, key=lambda each: each.signature)
    everyone = {number: Replica(number) for number in range(size)}
    admissions: dict[int, Admission] = {}
    for signed in documents:
        said = msgspec.json.decode(signed.payload, type=Admission | Removal)
        replica = everyone.get(said.replica) or Replica(said.replica, said.addresses)
        if isinstance(said, Removal):
            everyone[said.replica] = replace(replica, removal=signed)
        else:
            everyone[said.replica] = replace(replica, zone=said.zone, admission=signed)
            admissions[said.replica] = said
    spares: set[int] = set()
    for number, admission in sorted(admissions.items()):  # A successor has the higher number.
        if admission.spare if admission.replaces is None else admission.replaces in spares:
            spares.add(number)
    replicas = tuple(everyone[number] for number in sorted(everyone) if not everyone[number].removal)
    former = tuple(everyone[number] for number in sorted(everyone) if everyone[number].removal)
    ranked = sorted((each.number for each in replicas), key=spares.__contains__)
    voters = frozenset(ranked[: min(max(len(set(ranked) - spares), LEAST_VOTERS), MOST_VOTERS)])
    changes = len({each.payload for each in documents})
    return Configuration(replicas, voters, voters, former=former, number=changes) if changes else None
