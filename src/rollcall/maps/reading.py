"""Reads a restored dump through a map."""

import csv
import ipaddress
import re
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import lru_cache
from pathlib import Path
from sys import intern

from rollcall.common.display import one_line
from rollcall.database.engines import engine_of
from rollcall.database.session import Cells, Scratch, Session, SqlError
from rollcall.maps import ranges
from rollcall.maps.cloud import NAMED, Holder, Reading, Row
from rollcall.maps.mapfile import READS, Map, Section
from rollcall.model.addresses import canonical_ip
from rollcall.model.errors import BadInput
from rollcall.model.tables import CANONICAL, COLUMNS, RESERVED_CHARACTERS, spread

_ONLY_FOR_THE_REPAIR = ("locked", "pooled")
_WITHOUT_RESERVED = dict.fromkeys(map(ord, RESERVED_CHARACTERS), "\N{REPLACEMENT CHARACTER}")
_WHOLE = re.compile(r"\.0*\Z")  # As in a quotient.


def _address(text: str) -> str:
    return canonical_ip(text.partition("/")[0].strip())


def _count(text: str) -> str:
    return CANONICAL["vcpus"](_WHOLE.sub("", text))


_flag = lru_cache(64)(CANONICAL["shared"])
_SPELLERS: dict[str, Callable[[str], str]] = (
    CANONICAL
    | dict.fromkeys(("ip", "first_ip", "last_ip"), _address)
    | dict.fromkeys(("vcpus", "ram_mb", "size_gb"), _count)
    | dict.fromkeys((*_ONLY_FOR_THE_REPAIR, "shared", "multiattach"), _flag)
)


@contextmanager
def restored(map: Map, dump: Path) -> Iterator[Scratch]:
    """Yields a scratch server of the map's engine, with the dump on it."""
    found, kin = engine_of(dump), {"mariadb", "mysql"}
    if found != map.engine_name and not {found, map.engine_name} <= kin:
        raise BadInput(f"{map.path} is for {map.engine_name}, but {dump} is a dump of {found}")
    with map.engine.restored(dump, map.database, map.needs_rows_of) as scratch:
        yield scratch


@contextmanager
def blaming(map: Map, section: object) -> Iterator[None]:
    """Makes a server's refusal the fault of this section."""
    try:
        yield
    except SqlError as error:
        raise map.wrong(section, f"the database says: {error.message}") from error


@contextmanager
def prepared(map: Map, scratch: Scratch) -> Iterator[Session]:
    """Yields a new session that has run the map's prelude."""
    with scratch.connect() as session:
        for section in map.all("prelude"):
            with blaming(map, section):
                for statement in section.statements:
                    session.execute(statement)
        yield session


def read(map: Map, session: Session) -> Reading:
    """Returns what all of the map's queries give."""
    reading = Reading()
    for table, section in map.reads.items():
        with blaming(map, section):
            columns = reading.columns[table] = _columns(map, section, session)
            cells = session.rows(section.query)
            try:
                (_add_addresses if table in ("ips", "pool") else _add_rows)(reading, table, columns, cells)
            except _BadRow as error:
                for _ in cells:
                    pass
                raise map.wrong(section, error.problem, [shown(dict(zip(columns, error.cells, strict=True)))]) from None
    return reading


def shown(row: dict[str, str] | dict[str, str | None]) -> str:
    """Returns a row as a message has it."""
    return ", ".join(f"{column} {'NULL' if value in (None, '') else value}" for column, value in row.items())


class _BadRow(Exception):
    def __init__(self, problem: str, cells: Cells) -> None:
        self.problem, self.cells = problem, cells


def _columns(map: Map, section: Section, session: Session) -> list[str]:
    columns = session.columns(section.query)
    if lacking := [column for column in READS[section.name] if column not in columns]:
        raise map.wrong(section, f"it gives no column `{lacking[0]}`, only {', '.join(columns)}")
    if odd := [name for name in columns if columns.count(name) > 1 or not re.fullmatch(r"[a-z_][a-z0-9_]*", name)]:
        raise map.wrong(section, f"the column `{odd[0]}` needs a name of its own, in lower case. Give it one with AS")
    return columns


def _add_rows(reading: Reading, table: str, columns: list[str], rows: Iterator[Cells]) -> None:
    spellers = [_SPELLERS.get(column, _text) for column in columns]
    key = ("volume", "vm") if table == "attachments" else READS[table][:1]
    for cells in rows:
        try:
            filled = zip(columns, spellers, cells, strict=True)
            row = Row({column: intern(spell(cell)) for column, spell, cell in filled if cell})
        except BadInput as error:
            raise _BadRow(error.message, cells) from None
        if not all(row[column] for column in (*key, *["cidr"] * (table == "subnets"))):
            raise _BadRow(f"a row lacks its {' or '.join(READS[table])}", cells)
        if table == "withheld":
            reading.withheld.append(row)
        elif table == "attachments":
            reading.attachments[row["volume"], row["vm"]] = row
        elif reading.rows[table].setdefault(row[NAMED[table]], row) is not row:
            raise _BadRow(f"two rows have the same {NAMED[table]}", cells)


def _text(text: str) -> str:
    return text if text.isprintable() else text.translate(_WITHOUT_RESERVED)


def _add_addresses(reading: Reading, table: str, columns: list[str], rows: Iterator[Cells]) -> None:
    places = [columns.index(name) if name in columns else -1 for name in ("subnet", "ip", "port", "shared")]
    for cells in rows:
        padded = (*cells, None)
        subnet, spelt, port, shared = [padded[at] or "" for at in places]
        try:
            ip, is_shared = _address(spelt), _flag(shared) == "true"
        except BadInput as error:
            raise _BadRow(error.message, cells) from None
        if not subnet:
            raise _BadRow("a row lacks its subnet", cells)
        if table == "pool":
            reading.pool[intern(subnet), ip] = "" if spelt == ip else spelt
        else:
            reading.add_holder(subnet, ip, Holder(intern(port), is_shared, "", "" if spelt == ip else spelt))


def convert(map: Map, dumps: list[Path], out: Path) -> list[str]:
    """Writes a dump as the tables of a backup, and returns what an operator should know of it."""
    with restored(map, only_dump(dumps)) as scratch, prepared(map, scratch) as session:
        reading = read(map, session)
    _keep_back_what_it_does_not_offer(reading)
    for table in reading.columns.keys() & COLUMNS.keys():
        with (out / f"{table}.csv").open("w", newline="", encoding="utf-8") as file:
            csv.writer(file).writerows(_lines(reading, table))
    locked = sum(row["locked"] == "true" for row in reading.rows["vms"].values())
    return [f"{locked:,} of the dump's VMs are locked."] * bool(locked)


def _keep_back_what_it_does_not_offer(reading: Reading) -> None:
    """The store knows `pool` and `withheld` only as each subnet's `kept_back`."""
    if not ("subnets" in reading.columns and reading.columns.keys() & {"pool", "withheld"}):
        return
    for id, spans in ranges.never_offered(reading).items():
        row = reading.rows["subnets"][id]
        words = ["-".join(dict.fromkeys(ranges.address(end) for end in span)) for span in spans]
        # A standby refuses a backup whose `kept_back` has become empty, so it always has the range's own address.
        network = ipaddress.ip_network(row["cidr"])
        words += [str(network.network_address)] * (network.num_addresses > 2)
        row.update(parts := spread("kept_back", " ".join([*row["kept_back"].split(), *words])))
        reading.columns["subnets"] += (name for name in parts if name not in reading.columns["subnets"])


def only_dump(dumps: list[Path]) -> Path:
    if len(dumps) != 1:
        raise BadInput(one_line(f"a map reads exactly one dump, but got {', '.join(map(str, dumps)) or 'none'}"))
    return dumps[0]


def _lines(reading: Reading, table: str) -> Iterator[list[str]]:
    if table == "ips":
        yield ["subnet", "ip", "port", "shared"]
        for (subnet, ip), holders in sorted(reading.ips.items()):
            yield from ([subnet, ip, holder.port, str(holder.shared).lower()] for holder in holders)
        return
    yield (columns := _header(reading, table))
    rows = reading.attachments if table == "attachments" else reading.rows[table]
    yield from ([row[column] for column in columns] for _, row in sorted(rows.items()))


def _header(reading: Reading, table: str) -> list[str]:
    return [
        name for name in dict.fromkeys((*COLUMNS[table], *reading.columns[table])) if name not in _ONLY_FOR_THE_REPAIR
    ]
