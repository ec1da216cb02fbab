"""Joins a machine's sources into one collector and one actuator."""

import time
from collections.abc import Sequence

from rollcall.machines import programs, settings
from rollcall.machines.legacy import DAEMONS, Legacy
from rollcall.machines.source import Reading, Source, fields_of
from rollcall.model.errors import BadInput
from rollcall.model.machine import ActionFailed, Blind, Scan
from rollcall.model.signed import Action
from rollcall.model.tables import COLUMNS, Row, Tables, make_row


class Machine:
    blocking = True

    def __init__(self, host: str, described: settings.Machine, sources: Sequence[Source]) -> None:
        self._host = host
        self._described = described
        self._sources = sources
        self._legacy = Legacy(DAEMONS[described.kind] if described.legacy is None else described.legacy)
        self.deadline_s = max(source.timeout_s for source in described.sources)  # For one scan.
        self._due_at = 0.0
        self._migrating: list[str] = []
        self._is_first_scan = True

    def stale(self) -> bool:
        return time.monotonic() >= self._due_at or any(source.stale() for source in self._sources)

    def scan(self) -> Scan:
        began = time.monotonic()
        try:
            if self._is_first_scan:
                programs.await_actions(self._host)
                self._is_first_scan, began = False, time.monotonic()
            readings = [source.read() for source in self._sources]
            active, held = self._legacy.survey()
            whole = _merge(readings) | {"hosts": [self._own_row(readings, held)]}
        except (OSError, BadInput, ValueError) as error:
            raise Blind(str(error)) from error
        finally:
            ended = time.monotonic()
            self._due_at = ended + max(self._described.poll_s, ended - began)  # A slow system gets its rest.
        self._migrating = _managed_migrations(whole)
        return Scan(
            whole=whole,
            changes=[change for reading in readings for change in reading.changes],
            lost_events=any(reading.lost_events for reading in readings),
            legacy=sorted({*active, *(name for reading in readings for name in reading.legacy)}),
        )

    def act(self, action: Action, rows: Tables) -> None:
        able = [source for source in self._sources if source.offers(action, rows)]
        with programs.acting_on(self._host):
            if action in ("hold", "unhold"):
                self._act_on_legacy(action, able)
            elif able:
                able[0].act(action, rows)
            else:
                raise ActionFailed(f"no source configured on {self._host} can {action} this")

    def _act_on_legacy(self, action: Action, scripts: list[Source]) -> None:
        if action == "hold" and self._migrating:
            # Nova and neutron wire the port on the destination once the guest has moved.
            raise ActionFailed(
                f"VM {self._migrating[0]} is migrating, and holding the daemons now would cut it off the network; "
                "hold them when it has arrived"
            )
        for script in scripts:
            script.act(action, {})
        if action == "hold":
            self._legacy.hold()
        else:
            self._legacy.unhold()

    def _own_row(self, readings: list[Reading], held: list[str]) -> Row:
        described = self._described
        configured = {"rack": described.rack or None, "vcpus": described.vcpus, "ram_mb": described.ram_mb}
        fields = {name: value for reading in readings for name, value in reading.about_host.items()}
        fields |= {name: str(value) for name, value in configured.items() if value is not None}
        fields["held"] = " ".join(sorted({*held, *fields.get("held", "").split()}))
        return make_row("hosts", fields | {"host": self._host, "kind": described.kind})


def _merge(readings: list[Reading]) -> Tables:
    tables = {table: {row for reading in readings for row in reading.tables.get(table, ())} for table in COLUMNS}
    # One row for each subnet. Where two sources describe it, the one that is its registrar prevails.
    registrar = COLUMNS["subnets"].index("registrar")
    ranked = sorted(tables["subnets"], key=lambda row: (row[registrar], row))
    tables["subnets"] = set({row[0]: row for row in ranked}.values())
    return {table: sorted(rows) for table, rows in tables.items() if rows}


def _managed_migrations(whole: Tables) -> list[str]:
    return [
        vm["vm"]
        for vm in fields_of(whole, "vms")
        if vm["power"].startswith("migrating") and vm.get("manager") == "nova" and "leftover" not in vm
    ]
