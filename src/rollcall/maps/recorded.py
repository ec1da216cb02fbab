"""The holds that the repaired database itself records, beside its stamps. So they outlast any folder and any store."""

import zlib
from collections.abc import Iterator

import msgspec

from rollcall.database.session import Session
from rollcall.maps import ranges
from rollcall.maps.cloud import Reading, Row
from rollcall.maps.mapfile import STAMPS
from rollcall.maps.sequel import Holds
from rollcall.model.errors import BadInput

_OURS = "stamp LIKE 'holds %'"
_PIECE = 30_000  # Characters. MySQL's `text` takes 65,535.


def writing(holds: Holds, table: str) -> Iterator[str]:
    """Yields the statements that put these holds in place of the last."""
    text = zlib.compress(msgspec.json.encode(holds)).hex() if holds != Holds() else ""
    yield f"DELETE FROM {table} WHERE {_OURS}"
    for at in range(0, len(text), _PIECE):
        yield f"INSERT INTO {table} (stamp, holds) VALUES ('holds {at:012}', '{text[at : at + _PIECE]}')"


def read(session: Session) -> Holds:
    """Returns what the last repair of this database left held."""
    tables = (table.sql for name, table in session.tables().items() if name.rpartition(".")[2] == STAMPS)
    pieces = (
        row[0] for table in tables for row in session.texts(f"SELECT holds FROM {table} WHERE {_OURS} ORDER BY stamp")
    )
    try:
        text = "".join(pieces)
        return msgspec.json.decode(zlib.decompress(bytes.fromhex(text)), type=Holds) if text else Holds()
    except (ValueError, zlib.error) as error:
        next_step = f"Delete its rows with {_OURS}, and dump it again. Earlier locks then count as your application's."
        raise BadInput(f"the dump's table {STAMPS} is damaged: {error}", next_step=next_step) from error


def carried_on(holds: Holds, recorded: Holds, judged: Holds, dump: Reading) -> Holds:
    """Returns the holds with those of earlier repairs that still stand, and that this one was not asked to judge."""

    def standing(table: str, ids: list[str], but: list[str]) -> set[str]:
        return {id for id in set(ids).difference(but) if dump.rows[table].get(id, Row())["locked"] == "true"}

    vms, withheld = standing("vms", recorded.vms, judged.vms), dict(holds.withheld)
    for id, ends in recorded.withheld.items():
        left = ranges.without(map(ranges.span, ends), map(ranges.span, judged.withheld.get(id, ())))
        if left and id in dump.rows["subnets"]:
            joined = ranges.without([*left, *map(ranges.span, withheld.get(id, ()))], ())
            withheld[id] = [(ranges.address(first), ranges.address(last)) for first, last in joined]
    volumes = standing("volumes", recorded.volumes, judged.volumes)
    return Holds(
        [*holds.vms, *sorted(vms.difference(holds.vms))],
        [*holds.volumes, *sorted(volumes.difference(holds.volumes))],
        withheld,
        [*holds.stopped, *sorted(vms.intersection(recorded.stopped).difference(holds.stopped))],
    )
