"""The databases in a set of dumps. They are told apart by their tables, since sites name them as they like."""

from collections.abc import Iterable, Iterator
from operator import attrgetter
from pathlib import Path
from typing import TypeVar

import msgspec
import zstandard

from rollcall.model.errors import BadInput
from rollcall.openstack.dump import Statement, Wanted, read_dump
from rollcall.openstack.schema import Record, SoftDeleted
from rollcall.openstack.workers import map_in_processes

R = TypeVar("R", bound=Record)
D = TypeVar("D", bound=SoftDeleted)

SIGNATURES = {
    "nova": "instances",
    "nova_api": "instance_mappings",
    "placement": "resource_providers",
    "neutron": "ipallocations",
    "cinder": "volume_attachment",
}


def is_deleted(record: SoftDeleted) -> bool:
    return record.deleted not in ("0", "")


def _pack(statement: Statement) -> tuple[str, str, bool, bytes]:
    packed = zstandard.compress(msgspec.msgpack.encode(statement.rows), 1)
    # The copy is needed: the result keeps the room that the uncompressed rows took.
    return statement.database, statement.table, not statement.text, bytes(memoryview(packed))


def unpack(batch: bytes, kind: type[R]) -> list[R]:
    return msgspec.msgpack.decode(zstandard.decompress(batch), type=list[kind])  # type: ignore[valid-type]


class Database:
    """Rows rest compressed, and become objects only while they are read: millions of addresses fit in little room."""

    def __init__(self, name: str) -> None:
        self.name = name
        self.batches: dict[str, list[bytes]] = {}

    def rows(self, kind: type[R]) -> Iterator[R]:
        for batch in self.batches.get(kind.table, ()):
            yield from unpack(batch, kind)

    def current(self, kind: type[D]) -> Iterator[D]:
        return (record for record in self.rows(kind) if not is_deleted(record))

    def column(self, kind: type[Record], name: str) -> Iterator[str]:
        return map(attrgetter(name), self.rows(kind))

    def serves(self, service: str) -> bool:
        # nova keeps empty tables from the time when placement was part of it.
        is_remnant = service == "placement" and (self.serves("nova_api") or self.serves("nova"))
        return SIGNATURES[service] in self.batches and not is_remnant


class Databases:
    def __init__(self, files: Iterable[Path], kinds: Iterable[type[Record]]) -> None:
        self._by_name: dict[str, Database] = {}
        self._origins: dict[tuple[str, str], Path] = {}
        wanted = {kind.table: _wanted(kind) for kind in kinds}
        for path in dict.fromkeys(files):
            self._read(path, wanted)

    def _read(self, path: Path, wanted: dict[str, Wanted]) -> None:
        for name, table, is_definition, packed in map_in_processes(_pack, read_dump(path, wanted)):
            key = name, table
            # A second definition would replace the table, if the dumps were loaded in turn.
            if key in self._origins and (self._origins[key] != path or is_definition):
                raise BadInput(
                    f"table {table} of {name} is both in {self._origins[key]} and again in {path}",
                    next_step="Give one dump of each database.",
                )
            self._origins[key] = path
            self._by_name.setdefault(name, Database(name)).batches.setdefault(table, []).append(packed)

    def all(self, service: str) -> list[Database]:
        return [database for database in self._by_name.values() if database.serves(service)]

    def one(self, service: str) -> Database:
        """The service's database, or an empty one with no name if the dumps lack it."""
        found = self.all(service)
        if len(found) > 1:
            names = " and ".join(database.name for database in found)
            raise BadInput(f"{names} are each a {service} database", next_step="Give the dumps of one cloud only.")
        return found[0] if found else Database("")


def _wanted(kind: type[Record]) -> Wanted:
    fields = msgspec.structs.fields(kind)
    return Wanted(
        columns=tuple(field.encode_name for field in fields),
        required=frozenset(field.encode_name for field in fields if field.required),
    )
