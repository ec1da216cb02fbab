"""Reads a copy of OVN's northbound database, as `ovsdb-client backup` writes it: a schema, then one transaction."""

import hashlib
import os
import re
import time
from collections import defaultdict
from pathlib import Path
from typing import BinaryIO

import msgspec

from rollcall.model.errors import BadInput
from rollcall.model.northbound import Record, plain_row

Tables = dict[str, dict[str, Record]]  # By table, then by the row's UUID.

HOW_TO_COPY = "Copy it with `ovsdb-client backup unix:/run/ovn/ovnnb_db.sock > northbound.db`."
QUIET_S = 300.0  # `ovsdb-client` writes nothing until the server has answered, which has taken 75 s.
_HEADER = re.compile(rb"OVSDB JSON (\d{1,10}) ([0-9a-f]{40})\n")
_HEADER_BEGUN = re.compile(rb"OVSDB JSON \d{1,10}( [0-9a-f]{0,40})?")


def is_being_written(path: Path) -> bool:
    """Returns whether the file is only the beginning of a copy, and was written to lately."""
    try:
        if not path.is_file():
            return False
        with path.open("rb") as file:
            about = os.fstat(file.fileno())
            return abs(time.time() - about.st_mtime) < QUIET_S and _ends_early(file, about.st_size)
    except OSError:  # Its reader says what is wrong.
        return False


def wait_until_written(path: Path) -> None:
    """Returns once the copy is whole, or is no longer written to. `read_copy` refuses any that is not whole."""
    while is_being_written(path):
        time.sleep(0.1)


def _ends_early(file: BinaryIO, size: int) -> bool:
    for _ in ("schema", "transaction"):
        if not (header := _HEADER.fullmatch(line := file.readline(100))):
            return b"OVSDB JSON ".startswith(line) or bool(_HEADER_BEGUN.fullmatch(line))
        if file.seek(int(header[1]), os.SEEK_CUR) > size:
            return True
    return False


def read_copy(path: Path) -> Tables:
    try:
        with path.open("rb") as file:
            schema = msgspec.json.decode(_record(file))
            if schema["name"] != "OVN_Northbound":
                raise ValueError(f"it is of {schema['name']}")
            written = msgspec.json.decode(_record(file), type=dict[str, msgspec.Raw])
            if file.read(1):
                raise ValueError("it has later transactions, which `ovsdb-tool compact` would merge")
        tables: Tables = defaultdict(dict)
        for table in schema["tables"].keys() & written.keys():
            blank = {name: _default(column["type"]) for name, column in schema["tables"][table]["columns"].items()}
            for uuid, row in msgspec.json.decode(written[table], type=dict[str, msgspec.Raw]).items():
                tables[table][uuid] = blank | plain_row(msgspec.json.decode(row)) | {"_uuid": uuid}
    except (OSError, ValueError, KeyError, TypeError, msgspec.DecodeError) as error:
        raise BadInput(f"{path} is no copy of OVN's northbound database: {error}", next_step=HOW_TO_COPY) from error
    return tables


def _record(file: BinaryIO) -> bytes:
    line = file.readline(100)
    if line.startswith(b"OVSDB CLUSTER"):
        raise ValueError("it is a cluster's log, which `ovsdb-tool cluster-to-standalone` would convert")
    if not (header := _HEADER.fullmatch(line)):
        raise ValueError("it is cut off, or is another kind of file")
    body = file.read(min(int(header[1]), os.fstat(file.fileno()).st_size))
    if hashlib.sha1(body).hexdigest().encode() != header[2]:
        raise ValueError("it is cut off or damaged")
    return body


def _default(kind: str | Record) -> object:
    """A copy leaves out the columns that have it."""
    if isinstance(kind, str):
        return {"integer": 0, "boolean": False}.get(kind, "")
    if "value" in kind:
        return {}
    return [] if kind.get("min") == 0 else _default(kind.get("key") or kind["type"])
