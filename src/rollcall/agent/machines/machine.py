"""Joins a machine's sources into one collector and one actuator."""

import contextlib
import hashlib
import time
from collections.abc import Sequence
from itertools import chain
from pathlib import Path

import msgspec

from rollcall import __version__
from rollcall.agent.machines import processes, programs, settings
from rollcall.agent.machines.deltas import Deltas, Parts
from rollcall.agent.machines.hypervisor import image_cache, nova, qemu
from rollcall.agent.machines.legacy import DAEMONS, Legacy
from rollcall.agent.machines.network import default_dns, extensions
from rollcall.agent.machines.rhythm import DUE_SHARE, Rhythm, Stretch
from rollcall.agent.machines.source import Reading, Source, fields_of, unnamed_disks
from rollcall.model.errors import BadInput
from rollcall.model.machine import (
    AGENT_VERSION,
    CALLS,
    DAEMONS_FAULT,
    DEFAULT_DNS,
    MACHINE,
    ONLY_STORES,
    POLLED,
    REPORT_FORMAT,
    REREADING,
    RESTARTING,
    SCRIPT_HOLDS,
    UNHOLDABLE,
    UNWITNESSED,
    ActionFailed,
    Blind,
    Change,
    Queued,
    Scan,
)
from rollcall.model.signed import ON_DAEMONS, Action
from rollcall.model.tables import ANY_NETWORK, COLUMNS, Row, Tables, make_row

# Attributes of the `hosts` row to which every source may add.
_LISTS = ("held", "aliases", "known_as", "unsure", "unfiltered", "omits", POLLED)
_OF_CREATES = ("migrations", "starts")  # These are true only of the VMs that their own source makes.
_MAX_CHANGES = 100_000
_REGISTRAR = COLUMNS["subnets"].index("registrar")
LONGEST_COUNTED_POLL_S = 3.0  # An operator who sets a longer `poll_s` adds the rest to the age of answers.
# What a plan may ask of each kind of machine. Its row names those that no source can do, so that none is offered.
_PLANNED = {
    "hypervisor": ("delete", "detach", "link-down", "link-up", "reboot", "start", "stop", "unassign", "unplug"),
    "switch": ("unassign", "unbind", "unplug"),
    "storage": ("unexport",),
}


class Machine:
    blocking = True

    def __init__(
        self, host: str, described: settings.Machine, sources: Sequence[Source], state: Path | None = None
    ) -> None:
        self._host = host
        self._described = described
        self._sources = sources
        self._sources_digest = hashlib.sha256(msgspec.json.encode(described.sources, enc_hook=str)).hexdigest()[:16]
        self._legacy = Legacy(DAEMONS[described.kind] if described.legacy is None else described.legacy, state)
        self._deltas = Deltas()
        self._changes: list[Change] = []  # A source tells each once, and another source may then fail the scan.
        self._lost_events = False
        self._maybe_left: list[Change] = []
        self._rhythm = Rhythm(described.poll_s)
        self._acted_s = 0.0  # Since the last scan.
        self.unnoticed_s = DUE_SHARE * min(described.poll_s, LONGEST_COUNTED_POLL_S)
        self._readings: dict[Source, Reading] = {}  # Of the last whole scan.
        self._is_first_scan = True
        self._seen_from = 0.0  # When the last whole scan began.
        self._has_failed = False  # A scan has, since then.
        self._failed_sources: set[Source] = set()
        self._gaps_s = [described.gap_s(source) for source in described.sources]

    @property
    def deadline_s(self) -> float:
        """For the next scan, which reads one source after another."""
        return sum(source.timeout_s for source in self._described.sources) + self._deltas.size // 100_000

    def stale(self) -> bool:
        is_due = time.monotonic() >= self._rhythm.due_at or any(each.rereading for each in self._readings.values())
        return is_due or any(source.stale() for source in self._sources)

    def reread(self) -> None:
        for source in self._sources:
            source.reread()

    def scan(self) -> Scan:
        began = time.monotonic()
        try:
            if self._is_first_scan:
                programs.await_actions(self._host)
                self._is_first_scan, began = False, time.monotonic()
            readings = [self._read(source) for source in self._sources]
            active, held, restarting = self._legacy.survey()
            for source, reading in zip(self._sources, readings, strict=True):
                source.add_unfinished(reading, active, held)
            parts = _parts(readings) | {"hosts": [[self._own_row(readings, active, held, restarting)]]}
            whole, changes = self._deltas.tell(parts, self._changes)
        except Exception as error:
            self._has_failed = True
            self.start_over()
            if isinstance(error, OSError | BadInput | ValueError):
                raise Blind(str(error)) from error
            raise
        finally:
            stretch = self._rhythm.scanned(began, time.monotonic(), self.deadline_s)
        blind_s = time.monotonic() - self._seen_from if self._has_failed and self._readings else None
        self._readings = dict(zip(self._sources, readings, strict=True))
        legacy = sorted({*active, *(name for reading in readings for name in reading.legacy)})
        gap_s = max(self._gaps_s)
        unseen_s = max(0, *(own_s - each.recalls_s for each, own_s in zip(readings, self._gaps_s, strict=False)))
        if blind_s is not None and not self._failures_hide_visits(stretch._replace(length_s=blind_s)):
            unseen_s = 0
        was_paused = self._hides_visits(stretch._replace(usual_s=stretch.usual_s + self._acted_s))
        scan = Scan(
            whole,
            changes,
            self._lost_events or was_paused,
            legacy,
            gap_s=gap_s,
            recalls_s=gap_s - unseen_s if gap_s else min((each.recalls_s for each in readings), default=0),
            unwatched=self._hides_visits(stretch),
            maybe_left=self._maybe_left,
            rests_s=self._rhythm.rests_s,
            queued=(queued := self._queued()),
            sources="" if queued is None else self._sources_digest,
            gap_is_assumed=self._described.gap_is_assumed,
            journal_s=_short_journal_s(readings, blind_s or stretch.length_s),
        )
        self._changes, self._maybe_left, self._lost_events, self._acted_s = [], [], False, 0.0
        self._seen_from, self._has_failed, self._failed_sources = began, False, set()
        return scan

    def _queued(self) -> list[Queued] | None:
        """Returns the orders that its sources may yet carry out, or None if one cannot tell."""
        late = (reading for source, reading in self._readings.items() if source.may_act_late)
        if any(reading.queued is None for reading in late):
            return None
        return [order for reading in self._readings.values() for order in reading.queued or ()]

    def _hides_visits(self, stretch: Stretch) -> bool:
        pairs = zip(self._readings.values(), self._gaps_s, strict=False)
        return any(stretch.hides_visits(gap_s, reading.recalls_s) for reading, gap_s in pairs)

    def _failures_hide_visits(self, stretch: Stretch) -> bool:
        """Failed scans are like a pause since the last whole one, unless they may have used up changes."""
        return self._hides_visits(stretch) or any(
            source in self._failed_sources
            and reading.may_tell_once
            and reading.recalls_s < min(gap_s, stretch.length_s)
            for (source, reading), gap_s in zip(self._readings.items(), self._gaps_s, strict=False)
        )

    def start_over(self) -> None:
        self._deltas.forget()

    def _read(self, source: Source) -> Reading:
        try:
            reading = source.read()
        except Exception:
            self._failed_sources.add(source)
            raise
        self._changes += reading.changes
        self._maybe_left = (self._maybe_left + reading.maybe_left)[-_MAX_CHANGES:]
        self._lost_events |= reading.lost_events or len(self._changes) > _MAX_CHANGES
        del self._changes[:-_MAX_CHANGES]
        return reading

    def expect(self, vm: str) -> None:
        for source in self._sources:
            source.expect(vm)

    def act(self, action: Action, rows: Tables) -> None:
        began = time.monotonic()
        try:
            self._act(action, rows)
        finally:
            self._acted_s += time.monotonic() - began

    def _act(self, action: Action, rows: Tables) -> None:
        able = [source for source in self._sources if source.offers(_for_sources(action), rows)]
        with programs.acting_on(self._host):
            if action in ON_DAEMONS:
                self._act_on_legacy(action, able)
            elif able:
                next((source for source in able if self._reports(source, rows)), able[0]).act(action, rows)
            else:
                raise ActionFailed(f"no source configured on {self._host} can {action} this")

    def _reports(self, source: Source, rows: Tables) -> bool:
        seen = self._readings[source].tables if source in self._readings else {}
        return any(row in seen.get(table, ()) for table in rows for row in rows[table])

    def _act_on_legacy(self, action: Action, scripts: list[Source]) -> None:
        if action == "hold" and not scripts and (named := self._named_by_sources()):
            raise ActionFailed(
                f"a source reports {named[0]}, and none can hold it; stop it, or give the source an `act` script with "
                "`hold` and `unhold` among its `actions`"
            )
        if action == "hold":
            self._hold(scripts)
            return
        if action == "wake":
            self._take_back()
            return
        if nova.DAEMON in self._legacy.survey().held:
            image_cache.protect()
        if action == "restart":  # First, so that a script's `unhold` wakes none of these.
            self._legacy.restart()
        else:
            self._legacy.unhold()
        for script in scripts:
            script.act(_for_sources(action), {})

    def _hold(self, scripts: list[Source]) -> None:
        """A daemon may begin something between the check and its signal, so the check is made again afterwards."""
        free = self._legacy.survey().free
        scripted = scripts if any(reading.legacy for reading in self._readings.values()) else []
        daemons = None if scripted else Legacy(free).pids()
        self._check_hold(daemons, has_daemons=bool(free or scripts))
        for script in scripts:
            script.act("hold", {})
        self._legacy.hold()
        if scripted:
            self._legacy.note_scripts(are_held=True)
        try:
            if free or scripted:
                self._check_hold(daemons, has_daemons=True)
        except ActionFailed:
            self._take_back()
            raise
        # Already now, since a nova that is not held, or has stopped, may be started at any time.
        if nova.DAEMON in free or (free and self._described.kind == "hypervisor"):
            with contextlib.suppress(ActionFailed):
                image_cache.protect()

    def _take_back(self) -> None:
        """Wakes what the last hold stopped. Those that were held before stay held."""
        has_scripts = self._legacy.may_hold_scripts()
        self._legacy.take_back()
        for script in (each for each in self._sources if has_scripts and each.offers("unhold", {})):
            script.act("unhold", {})

    def _check_hold(self, daemons: list[int] | None, *, has_daemons: bool) -> None:
        """A daemon may lead a migration through each phase, or wire the port once the guest has moved."""
        if migrating := [vm for source in self._sources for vm in self._migrating(source)] or self._leaving():
            raise ActionFailed(
                f"VM {migrating[0]} is migrating, and holding the daemons now could leave it paused or cut off; "
                "hold them when it has arrived"
            )
        for source in self._sources if has_daemons else ():
            source.check_hold(daemons)

    def _migrating(self, source: Source) -> list[str]:
        """As of now, or else of the last scan."""
        reading = self._readings.get(source, Reading(self._host))
        with contextlib.suppress(Blind, OSError, BadInput, ValueError):
            reading = self._read(source) if self._described.kind == "hypervisor" else reading
        vms = fields_of(reading.tables, "vms")
        return [vm["vm"] for vm in vms if vm["power"].startswith("migrating") and "leftover" not in vm]

    def _named_by_sources(self) -> list[str]:
        """Old daemons that are not among the processes which the agent can hold."""
        named = {name for reading in self._readings.values() for name in reading.legacy}
        return sorted(named.difference(*self._legacy.survey()))

    def _leaving(self) -> list[str]:
        """A storage or network agent holds the hypervisor's daemons too, if the machine has both roles."""
        if self._described.kind == "hypervisor":
            return []
        return [guest.uuid for guest in qemu.running() if guest.destination()]

    def _own_row(self, readings: list[Reading], active: list[str], held: list[str], restarting: list[str]) -> Row:
        described = self._described
        configured = {"rack": described.rack or None, "vcpus": described.vcpus, "ram_mb": described.ram_mb}
        fields = {name: value for reading in readings for name, value in reading.about_host.items()}
        creating = [each for source, each in zip(self._sources, readings, strict=True) if "create" in source.actions]
        fields |= {name: each.about_host.get(name, "") for each in creating[:1] for name in _OF_CREATES}
        fields |= {name: str(value) for name, value in configured.items() if value is not None}
        for name in _LISTS:
            own = held if name == "held" else ()
            fields[name] = " ".join(
                sorted({*own, *(w for each in readings for w in each.about_host.get(name, "").split())})
            )
        doubting = (each.about_host for each in readings if each.about_host.get("needs_witness"))
        fields[UNWITNESSED] = " ".join(sorted({w for it in doubting for w in it.get(UNWITNESSED, ANY_NETWORK).split()}))
        omitted = set(fields["omits"].split())
        if described.kind == "hypervisor":  # Its cloud may keep nothing here for a stopped VM, and images in files.
            omitted |= {"stopped", "volumes"}
        if any("volumes" in reading.tables for reading in readings):
            omitted.discard("volumes")
        fields["omits"] = " ".join(sorted(omitted))
        fields |= {"unheld": " ".join(active), "report_format": REPORT_FORMAT} | unnamed_disks(readings)
        fields["extensions"] = fields.get("extensions") or extensions.loaded([*active, *held])
        fields[DEFAULT_DNS] = fields.get(DEFAULT_DNS) or default_dns.servers([*active, *held])
        fields["unseen"] = " ".join(name for name in fields.get("unseen", "").split() if configured.get(name) is None)
        able = {action for source in self._sources for action in source.actions}
        fields[DAEMONS_FAULT] = self._legacy.foreseen_fault()
        fields[RESTARTING] = " ".join(restarting)
        fields[REREADING] = str(sum(reading.rereading for reading in readings) or "")
        fields[MACHINE], fields[AGENT_VERSION] = processes.machine(), __version__
        only_stores = described.kind == "storage" and all(isinstance(s, settings.Storage) for s in described.sources)
        fields[ONLY_STORES] = "true" * (only_stores and {*active, *held, *restarting} <= {"cinder-volume"})
        fields[CALLS] = " ".join(self._legacy.calls())
        fields[SCRIPT_HOLDS] = "true" * ("unhold" in able)
        scripted = {name for reading in readings for name in reading.legacy}.difference(active, held)
        fields[UNHOLDABLE] = " ".join(sorted(scripted)) * ("hold" not in able)
        registrars = (row[_REGISTRAR] for each in readings for row in each.tables.get("subnets", ()))
        asked = ("bind",) * (self._host in registrars) + _PLANNED[described.kind]
        fields["cannot"] = " ".join(action for action in asked if action not in able)
        return make_row("hosts", fields | {"host": self._host, "kind": described.kind})


def _short_journal_s(readings: list[Reading], since_s: float) -> float | None:
    """Returns the shortest journal of exports, if that may have dropped one since the last whole scan began."""
    journals_s = (each.recalls_s for each in readings if each.tables.get("volumes") or each.tables.get("exports"))
    return min((each for each in journals_s if 0 < each < since_s), default=None)


def _for_sources(action: Action) -> Action:
    """A script has one way to end its own hold."""
    return "unhold" if action == "restart" else action


def _parts(readings: list[Reading]) -> Parts:
    parts = {table: [reading.tables.get(table, []) for reading in readings] for table in COLUMNS}
    # One row for each subnet. Where two sources describe it, the one that is its registrar prevails.
    ranked = sorted(chain(*parts["subnets"]), key=lambda row: (row[_REGISTRAR], row))
    return parts | {"subnets": [list({row[0]: row for row in ranked}.values())]}
