"""The `exec` source: a site's own script prints Rollcall's tables as JSON, and another may carry out actions."""

import contextlib
import hashlib
import json
import re
import time
from collections import Counter
from dataclasses import replace
from pathlib import Path
from typing import Annotated, TypeVar

import msgspec

from rollcall.agent.machines import settings
from rollcall.agent.machines.programs import ProgramFailed, run
from rollcall.agent.machines.repeats import Repeats
from rollcall.agent.machines.source import Fields, Reading, Source, fields_of
from rollcall.common import disk
from rollcall.model import builds, doubts
from rollcall.model.addresses import GATEWAYS, address_words
from rollcall.model.errors import BadInput
from rollcall.model.gateways import GATEWAY_NAME, read_gateways
from rollcall.model.machine import POLLED, ActionFailed, Blind, Change, Queued, Why
from rollcall.model.pending import CHANGED
from rollcall.model.pools import read_kept_back
from rollcall.model.signed import Action
from rollcall.model.tables import COLUMNS, Row, Tables, first_part

REFUSED_STATUS = 3  # How an acting script says that it changed nothing.
FILLED = "tables-1"  # In the agent's state folder: an empty file for each table of each script.
_THREE_NUMBERS = re.compile(r"(?<![\w.:])(\d+\.\d+\.)\d\w*(?![\w.:])")
# Attributes that count by being there.
_MARKS = frozenset({"unsure", "omits", "needs_witness", "leftover", "unstarted", "witness"})

T = TypeVar("T")
Record = dict[str, str | int | bool | None]
Records = dict[str, list[Record]]


class Event(msgspec.Struct, forbid_unknown_fields=True):
    remove: Records = {}
    add: Records = {}
    why: Why = ""
    migration: str = ""
    destination: str = ""
    age_s: Annotated[float, msgspec.Meta(ge=0)] = 0


class Taken(msgspec.Struct):
    """An order as `act` got it. Its other keys do not matter here."""

    action: Action
    rows: Records


class Extras(msgspec.Struct, forbid_unknown_fields=True):
    """What the output may hold beside the tables. A misspelt table is refused here, or it would read as empty."""

    changes: list[Event] = []
    lost_events: bool = False
    journal_s: float = 0  # `changes` has every departure of this last while, with all its rows.
    legacy: list[str] = []
    queued: list[Taken] | None = None


class _Filled:
    """The tables that had rows at a script's last good run, also under an earlier agent."""

    def __init__(self, state: Path, command: list[str]) -> None:
        self._folder = state / FILLED / hashlib.sha256(msgspec.json.encode(command)).hexdigest()[:16]
        self._tables = {path.name for path in self._folder.glob("*")}

    def check(self, tables: Tables) -> None:
        if missing := sorted(self._tables - tables.keys()):
            raise BadInput(f'it leaves out {missing[0]}, which had rows; if none is left, print "{missing[0]}": []')
        filled = {table for table in tables if tables[table]}
        if filled != self._tables:
            with contextlib.suppress(OSError):  # A full disk is no reason to be blind.
                disk.keep_names(self._folder, filled)
            self._tables = filled


class Script(Source):
    def __init__(self, host: str, described: settings.Exec, state: Path) -> None:
        self._host = host
        self._described = described
        self.actions = described.actions if described.act else ()
        # A script may print a million rows, of which few change between two runs.
        self._last: tuple[bytes, Reading] | None = None
        self._known: dict[str, dict[bytes, Row]] = {}  # By table and by the text of the record.
        self._repeats = Repeats()
        self._filled = _Filled(state, described.command)
        self._lists_exports = self._lists_changes = self._was_polled = False

    def read(self) -> Reading:
        began = time.monotonic()
        output = run(self._described.command, self._described.timeout_s)
        try:
            if self._last is None or self._last[0] != output:
                reading = self._parse(output)
                self._filled.check(reading.tables)
                self._last = output, reading
        except (msgspec.DecodeError, UnicodeDecodeError, BadInput) as error:
            raise Blind(f"cannot use the output of {self._described.command[0]}: {error}") from error
        reading = replace(self._last[1])
        # One that has only now begun to print `changes` has not told those before.
        reading.lost_events |= self._was_polled and reading.may_tell_once
        self._was_polled = POLLED in reading.about_host and not reading.may_tell_once
        self._repeats.sift(reading, began, time.monotonic())
        return reading

    def offers(self, action: Action, rows: Tables) -> bool:
        return action in self.actions

    def act(self, action: Action, rows: Tables) -> None:
        rows, build = builds.split(rows) if action == "create" else (rows, builds.Build())
        given = {"action": action, "host": self._host, "rows": {table: fields_of(rows, table) for table in rows}}
        given |= msgspec.to_builtins(build)
        timeout_s = max(self._described.timeout_s, self._described.act_timeout_s)
        try:
            run(self._described.act or (), timeout_s, msgspec.json.encode(given))
        except ProgramFailed as error:
            if error.status == REFUSED_STATUS or not error.started:
                raise ActionFailed(str(error)) from error
            if error.runs_on:
                raise TimeoutError(f"{error}, but what it started runs on") from error
            raise

    def _parse(self, output: bytes) -> Reading:
        document = msgspec.json.decode(output.decode("utf-8-sig"), type=dict[str, msgspec.Raw])
        _check_keys_once(output, document)
        if self._lists_exports != ("exports" in document):
            self._lists_exports = "exports" in document
            self._known.pop("volumes", None)
        reading = self._rows({"hosts": _decode("hosts", document.pop("hosts", b"[]"), list[Record])})
        for table in COLUMNS.keys() & document.keys():
            texts = list(map(bytes, _decode(table, document.pop(table), list[msgspec.Raw])))
            known = self._known.get(table, {})
            rows = reading.tables[table] = [known.get(text) or self._row(table, text) for text in texts]
            self._known[table] = dict(zip(texts, rows, strict=True))
        if "links" in reading.tables and not self._described.whole_cables:
            reading.say("omits", "cables")
        self._lists_changes |= "changes" in document
        reading.may_tell_once = self._lists_changes
        if not self._lists_changes and any(map(reading.tables.get, ("volumes", "exports"))):
            reading.say(POLLED, "true")
        extras = msgspec.json.decode(msgspec.json.encode(document), type=Extras)
        reading.changes = list(map(self._change, extras.changes))
        reading.lost_events, reading.recalls_s, reading.legacy = extras.lost_events, extras.journal_s, extras.legacy
        reading.queued = None if extras.queued is None else list(map(self._queued, extras.queued))
        return reading

    def _queued(self, order: Taken) -> Queued:
        rows = self._rows(order.rows).tables
        if order.action == "create" and len(rows.get("vms", ())) != 1:
            raise BadInput("a `create` in `queued` must have one row of vms; print each order as `act` got it")
        if order.action in CHANGED and not any(map(rows.get, CHANGED[order.action])):
            raise BadInput(f"a `{order.action}` in `queued` names nothing; print each order as `act` got it")
        return Queued(order.action, rows)

    def _change(self, event: Event) -> Change:
        removed, added = self._rows(event.remove).tables, self._rows(event.add).tables
        return Change(removed, added, event.why, event.migration, event.destination, event.age_s)

    def _row(self, table: str, text: bytes) -> Row:
        return self._rows({table: [_decode(table, text, Record)]}).tables[table][0]

    def _rows(self, records: Records) -> Reading:
        reading = Reading(self._host)
        for table, listed in records.items():
            if table not in COLUMNS:
                raise BadInput(f"there is no table {table!r}")
            for fields in map(_as_text, listed):
                if fields.get("host", "") not in ("", self._host):
                    raise BadInput(f"a row of {table} names {fields['host']!r}, but this agent is {self._host!r}")
                doubts.check(fields)
                if table == "subnets":
                    _respell_kept_back(fields)
                    _gather_gateways(fields)
                if table == "hosts":
                    reading.about_host |= fields
                else:
                    reading.add(table, self._with_blanks(fields) if table == "volumes" else fields)
        return reading

    def _with_blanks(self, volume: Fields) -> Fields:
        """What a script does not say of a volume is not thereby false: neither its kind, nor that it has clients."""
        if not volume.get("multiattach", "").strip():
            volume["unseen"] = " ".join(sorted({"multiattach", *volume.get("unseen", "").split()}))
        return volume if self._lists_exports else {"exports": "unlisted"} | volume


def _respell_kept_back(subnet: Fields) -> None:
    """The store keeps nothing back for a word that it cannot read, so this spells each as it can."""
    for name in [name for name in subnet if first_part(name) == "kept_back"]:
        if (words := read_kept_back(subnet[name])) is None:
            raise BadInput(f"`kept_back` takes addresses, FIRST-LAST and prefixes, not {subnet[name][:100]!r}")
        subnet[name] = " ".join(words)


def _gather_gateways(subnet: Fields) -> None:
    """As in a backup. The store heeds only `GATEWAYS`."""
    names = [name for name in subnet if GATEWAY_NAME.fullmatch("".join(filter(str.isalnum, name.lower())))]
    heeded = address_words(" ".join(subnet.get(name, "") for name in GATEWAYS))
    if more := {ip for name in names for ip in read_gateways(_less_versions(subnet, name))}.difference(heeded):
        subnet[GATEWAYS[0]] = " ".join([*subnet.get(GATEWAYS[0], "").split(), *sorted(more)])


def _less_versions(subnet: Fields, name: str) -> str:
    """In a script's own column, three numbers are a mistyped address only if they begin as the subnet's do."""
    if name in GATEWAYS:
        return subnet[name]
    return _THREE_NUMBERS.sub(lambda word: word[0] if subnet.get("cidr", "").startswith(word[1]) else "", subnet[name])


def _check_keys_once(output: bytes, document: dict[str, msgspec.Raw]) -> None:
    """msgspec keeps only the last of two. With the long values cut out, little is left to parse again."""
    for value in sorted(map(bytes, document.values()), key=len, reverse=True):
        output = output.replace(value, b"[]") if value.startswith(b"[") else output
    keys = [key for key, _ in json.loads(output.decode("utf-8-sig"), object_pairs_hook=list, parse_int=str)]
    if len(keys) > len(document):
        raise BadInput(f"it has {Counter(keys).most_common(1)[0][0]!r} twice; print all its rows in one list")


def _decode(table: str, text: bytes | msgspec.Raw, shape: type[T]) -> T:
    try:
        return msgspec.json.decode(text, type=shape)
    except msgspec.ValidationError as error:
        raise BadInput(f"in {table}: {error}") from error


def _as_text(record: Record) -> Fields:
    return {
        name: value if isinstance(value, str) else str(value).lower()
        for name, value in record.items()
        if value is not None and not (name in _MARKS and value in (False, "false"))
    }
