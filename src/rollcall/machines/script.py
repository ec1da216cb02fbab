"""The `exec` source: a site's own script prints Rollcall's tables as JSON, and another may carry out actions."""

import msgspec

from rollcall.machines import settings
from rollcall.machines.programs import ProgramFailed, run
from rollcall.machines.source import Fields, Reading, Source, fields_of
from rollcall.model.errors import BadInput
from rollcall.model.machine import ActionFailed, Blind, Change, Why
from rollcall.model.signed import Action
from rollcall.model.tables import COLUMNS, Tables

REFUSED_STATUS = 3  # How an acting script says that it changed nothing.

Record = dict[str, str | int | bool | None]
Records = dict[str, list[Record]]


class Event(msgspec.Struct, forbid_unknown_fields=True):
    remove: Records = {}
    add: Records = {}
    why: Why = ""


class Extras(msgspec.Struct, forbid_unknown_fields=True):
    """What the output may hold beside the tables. A misspelt table is refused here, or it would read as empty."""

    changes: list[Event] = []
    lost_events: bool = False
    legacy: list[str] = []


class Script(Source):
    def __init__(self, host: str, described: settings.Exec) -> None:
        self._host = host
        self._described = described

    def read(self) -> Reading:
        output = run(self._described.command, self._described.timeout_s)
        try:
            return self._parse(output)
        except (msgspec.DecodeError, UnicodeDecodeError, BadInput) as error:
            raise Blind(f"cannot use the output of {self._described.command[0]}: {error}") from error

    def offers(self, action: Action, rows: Tables) -> bool:
        return self._described.act is not None and action in self._described.actions

    def act(self, action: Action, rows: Tables) -> None:
        given = {"action": action, "host": self._host, "rows": {table: fields_of(rows, table) for table in rows}}
        timeout_s = max(self._described.timeout_s, self._described.act_timeout_s)
        try:
            run(self._described.act or (), timeout_s, msgspec.json.encode(given))
        except ProgramFailed as error:
            if error.status == REFUSED_STATUS or not error.started:
                raise ActionFailed(str(error)) from error
            raise

    def _parse(self, output: bytes) -> Reading:
        document = msgspec.json.decode(output.decode("utf-8-sig"), type=dict[str, object])
        records = {table: document.pop(table) for table in COLUMNS if table in document}
        extras = msgspec.convert(document, Extras)
        reading = self._rows(msgspec.convert(records, Records))
        reading.changes = [
            Change(self._rows(event.remove).tables, self._rows(event.add).tables, event.why) for event in extras.changes
        ]
        reading.lost_events, reading.legacy = extras.lost_events, extras.legacy
        return reading

    def _rows(self, records: Records) -> Reading:
        reading = Reading(self._host)
        for table, listed in records.items():
            if table not in COLUMNS:
                raise BadInput(f"there is no table {table!r}")
            for fields in map(_as_text, listed):
                if fields.get("host", "") not in ("", self._host):
                    raise BadInput(f"a row of {table} names {fields['host']!r}, but this agent is {self._host!r}")
                if table == "hosts":
                    reading.about_host |= fields
                else:
                    reading.add(table, fields)
        return reading


def _as_text(record: Record) -> Fields:
    return {
        name: value if isinstance(value, str) else str(value).lower()
        for name, value in record.items()
        if value is not None
    }
