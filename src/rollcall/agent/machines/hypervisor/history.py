"""Lifecycle events, kept until a scan can say what came and went, and why."""

import threading
from collections.abc import Collection
from dataclasses import dataclass, field

from rollcall.agent.machines.hypervisor.domain import Domain
from rollcall.model.machine import Why

MAX_SIGHTINGS = 10_000  # Between two scans. A blind agent may not scan for a long time.


@dataclass
class Trace:
    """What the events have said of one domain."""

    running: bool | None = None
    was_undefined: bool = False
    is_lent: bool = False  # Only a plan's stop has defined it, and a start is about to undo that.
    why: Why = ""  # The cause, should the domain turn out to be gone.
    destination: str = ""  # Of its latest migration, if that was seen.
    sightings: list[Domain] = field(default_factory=list)  # Its XML at the events since the last scan.


class History:
    """libvirt's event thread writes, and the scanning thread reads."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._traces: dict[str, Trace] = {}
        self._defined: dict[str, bool] = {}  # By domain: whether it can go only by a migration or an `undefined`.
        self._room = MAX_SIGHTINGS
        self.has_news = False

    def started(self, uuid: str) -> None:
        """An incoming migration starts too, and may yet fail: this proves no move."""
        with self._lock:
            trace = self._trace(uuid)
            trace.running, trace.why, trace.destination, trace.was_undefined = True, "", "", False

    def leaving(self, uuid: str, destination: str) -> None:
        with self._lock:
            self._trace(uuid).destination = destination

    def stopped(self, uuid: str, why: Why) -> None:
        with self._lock:
            trace = self._trace(uuid)
            trace.running, trace.why = False, why

    def destroyed(self, uuid: str) -> None:
        """A cloud that never defines its domains powers a VM off in this way, so alone it is no deletion."""
        with self._lock:
            trace = self._trace(uuid)
            trace.running, trace.why = False, "deleted" if trace.was_undefined else ""

    def listed(self, uuid: str, is_defined: bool) -> None:
        """The events know best: they may be newer than the listing."""
        with self._lock:
            self._defined.setdefault(uuid, is_defined)

    def defined(self, uuid: str) -> None:
        with self._lock:
            self._defined[uuid], self._trace(uuid).was_undefined = True, False

    def undefined(self, uuid: str) -> None:
        """It may run on as a transient domain. If it has migrated, this only clears away what it left."""
        with self._lock:
            trace, self._defined[uuid] = self._trace(uuid), False
            if not (trace.is_lent and trace.running):
                trace.why, trace.was_undefined = trace.why or "deleted", True
            trace.is_lent = False

    def lent(self, uuid: str) -> None:
        """The removal of its definition, once it runs, will be no step towards its deletion."""
        with self._lock:
            self._trace(uuid).is_lent = True

    def touched(self, uuid: str, sighting: Domain | None = None) -> None:
        with self._lock:
            trace = self._trace(uuid)
            self._room -= 1
            if sighting and self._room >= 0:
                trace.sightings.append(sighting)

    def mark(self) -> set[str]:
        """Call before listing. One of these domains that the listing lacks has gone; any other is yet to come."""
        with self._lock:
            self.has_news = False
            return set(self._traces)

    def unexplained(self, gone: Collection[str]) -> bool:
        """Whether the event that ended one of these is still on its way."""
        with self._lock:
            traces = ((self._traces[uuid], self._defined.get(uuid)) for uuid in gone)
            return any(trace.running or (is_defined and not trace.why) for trace, is_defined in traces)

    def settle(self, present: Collection[Domain], gone: Collection[str]) -> tuple[dict[str, Trace], bool]:
        """The traces of all these domains since the last call, and whether any sighting was dropped."""
        with self._lock:
            taken = {uuid: self._traces.pop(uuid) for uuid in gone}
            for domain in present:
                trace = self._traces.setdefault(domain.uuid, Trace())
                if trace.running is None:  # Otherwise the events know best: they may be newer than the listing.
                    trace.running = domain.is_active
                    trace.why = "migrated" if "leftover" in domain.fields else trace.why
                trace.destination = domain.destination or trace.destination
                taken[domain.uuid], trace.sightings = Trace(sightings=trace.sightings), []
            self._defined = {uuid: each for uuid, each in self._defined.items() if uuid in self._traces}
            overflowed, self._room = self._room < 0, MAX_SIGHTINGS
            return taken, overflowed

    def _trace(self, uuid: str) -> Trace:
        self.has_news = True
        return self._traces.setdefault(uuid, Trace())
