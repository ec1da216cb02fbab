"""Reads an estate and a drill's output. Each distinct text becomes a number, so that tables compare as arrays."""

import csv
import ipaddress
import socket
from collections import defaultdict
from collections.abc import Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import cached_property
from itertools import accumulate
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.csv
from numpy.typing import NDArray

from rollcall.drill.check import typed

Row = dict[str, str]
Key = tuple[str, ...]
Record = dict[str, Any]
Ints = NDArray[np.int64]
Mask = NDArray[np.bool_]

COLUMNS = {
    "hosts": ("host", "kind", "rack", "vcpus", "ram_mb"),
    "subnets": ("subnet", "network", "cidr", "racks", "registrar"),
    "vms": ("vm", "host", "name", "project", "vcpus", "ram_mb", "power"),
    "ports": ("port", "host", "vm", "network", "mac"),
    "ips": ("subnet", "ip", "port", "host", "shared"),
    "volumes": ("volume", "host", "size_gb", "project", "multiattach"),
    "attachments": ("volume", "vm", "host"),
    "exports": ("volume", "host", "client"),
    "links": ("host", "peer"),
}
KEYS = {table: columns[: 2 if table in ("ips", "attachments") else 1] for table, columns in COLUMNS.items()}
VERDICT_COLUMNS = ("state", "reason", "source")
PLAIN_BACKUP = "backup-as-read"  # In the output: a backup that was saved in another form, in that of an estate.
_EVIDENCE = {"subnets": ("allocation_pools", "gateway_ip"), "links": ("via",)}  # Kept even if only events have them.
_NAMES_A_HOST = ("client", "peer", "registrar")
_FLAGS, _COUNTS = ("shared", "multiattach"), ("vcpus", "ram_mb", "size_gb")
_GROUP = "[1-9a-f][0-9a-f]{0,3}"
# These have one spelling: one to four groups, `::`, and one or two groups, none of them 0.
_PLAIN_IPV6 = f"^({_GROUP}:){{1,4}}(:{_GROUP}){{1,2}}$"
_TEXT = pa.dictionary(pa.int32(), pa.string())


class Unreadable(Exception):
    pass


def canonical(column: str, value: str) -> str:
    """The one spelling of a value that has several."""
    if column == "ip" and ":" in value:
        try:
            return socket.inet_ntop(socket.AF_INET6, socket.inet_pton(socket.AF_INET6, value))
        except OSError:
            return value
    if column in _FLAGS:
        return value.lower() or "false"
    if column in _COUNTS:
        return value.lstrip("0") or "0"
    return value


def well_formed(request: Record) -> bool:
    """Whether a read or a provision makes sense at all. One that does not is owed only an error."""
    texts = {name: value for name, value in request.items() if name not in ("vcpus", "ram_mb") and value is not None}
    sizes = [str(request[name]) for name in ("vcpus", "ram_mb") if name in request]
    try:
        ipaddress.ip_address(request.get("ip") or "::")
    except ValueError:
        return False
    named = any(texts.values()) and all(isinstance(text, str) for text in texts.values())
    return named and all(size.isdecimal() and int(size) > 0 for size in sizes)


def key_of(table: str, row: Mapping[str, str]) -> Key:
    return tuple(row[column] for column in KEYS[table])


def blend(*columns: NDArray[Any]) -> Ints:
    """A 64-bit fingerprint of each row."""
    total = np.zeros(len(columns[0]), np.int64)
    for column in columns:
        total += column
        total *= 0x2545F4914F6CDD1D
        total ^= total >> 29 & 0x7FFFFFFFF
    return total


def among(values: NDArray[Any], others: NDArray[Any]) -> Mask:
    """As `np.isin`, but several times quicker on millions of large numbers: sorted look-ups stay in the cache."""
    found = np.zeros(len(values), bool)
    if len(others):
        order, others = np.argsort(values), np.sort(others)
        found[order] = others[np.minimum(others.searchsorted(values[order]), len(others) - 1)] == values[order]
    return found


def distinct(*parts: NDArray[Any]) -> Ints:
    """As `np.unique`, which hashes and is slower."""
    values = np.sort(np.concatenate(parts))
    return np.asarray(values[np.append(values[1:] != values[:-1], True)] if len(values) else values)


class Vocabulary:
    """Numbers the texts of one kind of column. 0 is an empty cell."""

    def __init__(self, column: str, found: pa.Array, synonyms: Mapping[str, str]) -> None:
        """`found` has no text twice, and begins with the empty one. It may have millions, so few are looked at."""
        texts = found.to_numpy(zero_copy_only=False)
        if column == "ip":
            doubted = pc.and_not(pc.match_substring(found, ":"), pc.match_substring_regex(found, _PLAIN_IPV6))
            places = np.flatnonzero(doubted.to_numpy(zero_copy_only=False))
        else:
            places = np.arange(len(texts) if synonyms or column in (*_FLAGS, *_COUNTS) else 0)
        spelt = [canonical(column, synonyms.get(text, text)) for text in texts[places]]
        self.recode = np.arange(len(texts), dtype=np.int32)
        if spelt != texts[places].tolist():
            texts[places] = spelt
            merged = pa.array(texts, pa.string()).dictionary_encode()
            texts, self.recode = merged.dictionary.to_numpy(zero_copy_only=False), merged.indices.to_numpy()
        self.texts: list[str] = texts.tolist()

    @cached_property
    def codes(self) -> dict[str, int]:
        return dict(zip(self.texts, range(len(self.texts)), strict=True))


class Table:
    def __init__(self, name: str, length: int) -> None:
        self.name, self.length = name, length
        self.columns: dict[str, NDArray[np.int32]] = {}
        self.words: dict[str, Vocabulary] = {}
        self._indexes: dict[Key, tuple[Ints, Ints]] = {}

    def _combined(self, columns: Key) -> Ints:
        first = self.columns[columns[0]].astype(np.int64)
        return first << 32 | self.columns[columns[1]] if len(columns) > 1 else first

    @cached_property
    def keys(self) -> Ints:
        return self._combined(KEYS[self.name])

    def code(self, columns: Key, values: Key) -> int:
        """Negative if no table holds one of the values."""
        code = 0
        for column, value in zip(columns, values, strict=True):
            code = code << 32 | self.words[column].codes.get(value, -1)
        return code

    def key(self, row: Row) -> Key:
        return key_of(self.name, row)

    def key_text(self, code: int) -> Key:
        columns = KEYS[self.name]
        parts = divmod(code, 1 << 32)[-len(columns) :]
        return tuple(self.words[column].texts[part] for column, part in zip(columns, parts, strict=True))

    def holds(self, column: str, value: str) -> Mask:
        return np.asarray(self.columns[column] == self.words[column].codes.get(value, -1))

    def rows(self, positions: Ints | None = None) -> list[Row]:
        return [
            {column: self.words[column].texts[codes[position]] for column, codes in self.columns.items()}
            for position in (range(self.length) if positions is None else positions.tolist())
        ]

    def find(self, values: Key, columns: Key = ()) -> list[Row]:
        """The rows with these values in `columns`, which default to the table's key."""
        columns = columns or KEYS[self.name]
        if columns not in self._indexes:
            codes = self._combined(columns)
            order = np.argsort(codes)
            self._indexes[columns] = codes[order], order
        codes, order = self._indexes[columns]
        code = self.code(columns, values)
        return self.rows(order[codes.searchsorted(code) : codes.searchsorted(code, "right")])


Folder = dict[str, Table]


def _read_csv(path: Path) -> pa.Table:
    """Each piece of a column holds a repeated text only once: as plain text, a large estate would not fit in memory."""
    if not path.exists() or not path.stat().st_size:
        return pa.table({})
    try:
        with path.open(encoding="utf-8-sig", newline="") as file:
            header = next(csv.reader(file))
        return pyarrow.csv.read_csv(
            path,
            parse_options=pyarrow.csv.ParseOptions(newlines_in_values=True),
            convert_options=pyarrow.csv.ConvertOptions(column_types=dict.fromkeys(header, _TEXT)),
        )
    except (ValueError, csv.Error) as error:
        raise Unreadable(f"{path}: {error}") from error


def _blank(length: int) -> pa.ChunkedArray:
    return pa.chunked_array([pa.DictionaryArray.from_arrays(np.zeros(length, np.int32), [""])])


def _encode(column: str, users: list[tuple[Table, str, pa.ChunkedArray]], synonyms: Mapping[str, str]) -> None:
    chunks = [chunk for _, _, values in users for chunk in values.chunks]
    encoded = pa.chunked_array([pa.array([""]), *(chunk.dictionary for chunk in chunks)]).dictionary_encode()
    vocabulary = Vocabulary(column, encoded.chunks[-1].dictionary, synonyms)
    recode = np.concatenate([vocabulary.recode[chunk.indices.to_numpy()] for chunk in encoded.chunks])
    firsts = accumulate((len(chunk.dictionary) for chunk in chunks), initial=1)
    pieces = (recode[first:][chunk.indices.to_numpy()] for first, chunk in zip(firsts, chunks, strict=False))
    codes, start = np.concatenate([recode[:0], *pieces]), 0
    for table, name, _ in users:
        table.columns[name], table.words[name] = codes[start : start + table.length], vocabulary
        start += table.length


def _backend_ids(backup: Path, live: Path) -> dict[str, str]:
    """The backup's id for each volume that storage reports under another."""
    old = _read_csv(backup / "volumes.csv")
    if not {"volume", "backend_id"} <= set(old.column_names):
        return {}
    now = _read_csv(live / "volumes.csv")
    reported = set(now["volume"].to_pylist()) if "volume" in now.column_names else set()
    pairs = zip(old["backend_id"].to_pylist(), old["volume"].to_pylist(), strict=True)
    return {other: volume for other, volume in pairs if other and other != volume and volume not in reported}


def _joined_ids(backup: Path, live: Path, added: list[Record]) -> dict[str, dict[str, str]]:
    """By column, the backup's id for each that a machine made up: a VM's by its `uuid`, and a port's by VM and MAC."""

    def made_up(table: str, column: str) -> list[Row]:
        cells = _read_csv(live / f"{table}.csv")
        rows = cells.to_pylist() if "made_up" in cells.column_names else []
        rows += [row for tables in added for row in tables.get(table, ())]
        return [row for row in rows if column in (row.get("made_up") or "").split()]

    def unique(table: str, column: str, *by: str) -> dict[Key, str]:
        old, found = _read_csv(backup / f"{table}.csv"), defaultdict(set)
        if {column, *by} <= set(old.column_names):
            for id, *key in zip(*(old[name].to_pylist() for name in (column, *by)), strict=True):
                found[tuple(part.lower() for part in key)].add(id)
        return {key: ids.pop() for key, ids in found.items() if len(ids) == 1}

    vms, ports = made_up("vms", "vm"), made_up("ports", "port")
    by_uuid = unique("vms", "vm", "uuid") if vms else {}
    vm_ids = {row["vm"]: id for row in vms if (id := by_uuid.get((row["vm"],)))}
    by_card = unique("ports", "port", "vm", "mac") if ports else {}
    cards = {row["port"]: (vm_ids.get(row["vm"], row["vm"]).lower(), row["mac"].lower()) for row in ports}
    return {"vm": vm_ids, "port": {port: by_card[card] for port, card in cards.items() if card in by_card}}


def _read_folders(
    paths: Sequence[Path], further: Mapping[str, Key], synonyms: Mapping[str, Mapping[str, str]]
) -> tuple[list[Folder], dict[str, Key]]:
    """The first two folders decide which further columns count. The last is the export."""
    folders: list[Folder] = [{} for _ in paths]
    users: dict[str, list[tuple[Table, str, pa.ChunkedArray]]] = defaultdict(list)
    reported: dict[str, Key] = {}
    with ThreadPoolExecutor() as pool:
        reading = {name: pool.map(_read_csv, [path / f"{name}.csv" for path in paths]) for name in COLUMNS}
        for name, results in reading.items():
            files = list(results)
            live, backup = ([c for c in file.column_names if c not in VERDICT_COLUMNS] for file in files[:2])
            reported[name] = tuple(dict.fromkeys([*COLUMNS[name], *live, *further.get(name, ())]))
            both = dict.fromkeys([*reported[name], *backup])
            wanted = [reported[name], both, reported[name], [*both, *VERDICT_COLUMNS]]
            for folder, file, columns in zip(folders, files, wanted, strict=True):
                table = folder[name] = Table(name, file.num_rows)
                for column in columns:
                    values = file[column] if column in file.column_names else _blank(len(file))
                    users["host" if column in _NAMES_A_HOST else column].append((table, column, values))
        list(pool.map(_encode, users, users.values(), [synonyms.get(name, {}) for name in users]))
    return folders, reported


def _read_json(path: Path, lines: bool) -> Any:
    try:
        content = path.read_bytes()
        return msgspec.json.Decoder(Record).decode_lines(content) if lines else msgspec.json.decode(content)
    except FileNotFoundError:
        return [] if lines else {}
    except msgspec.DecodeError as error:
        raise Unreadable(f"{path}: {error}") from error


class Files:
    def __init__(self, estate: Path, out: Path) -> None:
        for name in ("after", "history.jsonl", "commands.jsonl", "timings.json"):
            if not (out / name).exists():
                raise Unreadable(f"{out / name} is missing")
        self.out = out
        self.events: list[Record] = _read_json(estate / "events.jsonl", True)
        backup = out / PLAIN_BACKUP if (out / PLAIN_BACKUP).is_dir() else estate / "backup"
        self.volume_ids = _backend_ids(backup, estate / "live")
        added = [event["add"] for event in self.events if "add" in event]
        self._synonyms = {"volume": self.volume_ids} | _joined_ids(backup, estate / "live", added)
        further = {
            table: tuple(name for name in names if any(name in row for rows in added for row in rows.get(table, ())))
            for table, names in _EVIDENCE.items()
        }
        paths = [estate / "live", backup, out / "after", out / "export"]
        folders, self.reported = _read_folders(paths, further, self._synonyms)
        pa.default_memory_pool().release_unused()
        self.live, self.backup, self.after, self.export = folders
        self.scopes: list[Row] = _read_csv(out / "export" / "scopes.csv").to_pylist()
        self.planted: Record = _read_json(estate / "planted.json", False)
        self.history: list[Record] = _read_json(out / "history.jsonl", True)
        self.commands: list[Record] = _read_json(out / "commands.jsonl", True)
        self.operator: list[Record] = _read_json(out / "operator.jsonl", True)
        self.played: list[Record] = _read_json(out / "played.jsonl", True)
        self.timings: Record = _read_json(out / "timings.json", False)
        for event in (event for event in self.events if event["at"] > 0):
            event["at"] += self.timings.get("waited_s", 0)
        answers = {answer["id"]: answer for answer in self.history}
        # Each request as the estate asked it, with its answer's fields.
        self.requests = [answers[event["id"]] | event for event in self.events if event.get("id") in answers]
        self.requests += typed.provisions(self.events, self.operator)
        for request in self.requests if self.volume_ids else ():
            for verb in ("read", "provision"):
                if (volume := request.get(verb, {}).get("volume")) in self.volume_ids:
                    request[verb] = request[verb] | {"volume": self.volume_ids[volume]}

    def row(self, table: str, fields: Mapping[str, str]) -> Row:
        """A row of an event, shaped like those of `live/`."""
        row = {column: canonical(column, str(fields.get(column, ""))) for column in self.reported[table]}
        return row | {column: ids[row[column]] for column, ids in self._synonyms.items() if row.get(column) in ids}
