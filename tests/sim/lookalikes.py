"""Flights that today's fourth rule takes for deletions. This restates that rule, so it only names causes."""

from dataclasses import dataclass
from math import inf

from tests.sim.truth import names_in


@dataclass
class Lapse:
    """A time in which a living thing may read as gone."""

    vm: str
    restored: bool  # Only a history that is lost had word of its departure.
    until: float = inf  # When the store showed it again.


class Lookalikes:
    def __init__(self, sim):
        self.sim, self.truth = sim, sim.truth
        self.lapses = {}  # By life.
        self.reported = set()  # Names that the store has a row of.
        self._reported_on, self._seen_deleted = set(), set()  # Each VM and host that it has had a row of; VMs.
        self.truth.changed = self.review_flights

    def history_lost(self):
        self._reported_on.clear()
        self._seen_deleted.clear()
        for flight in self.sim.plane.flights.values():
            flight.awaited_by = set()

    def review(self, rows, readings):
        self.reported = {name for name, own in rows.items() if own}
        vms = [claim for name, own in rows.items() if name[0] == "vms" for _, claim in own]
        self._reported_on.update(claim.row[:2] for claim in vms)
        self._seen_deleted |= {claim.row[0] for claim in vms if claim.ending and claim.ending.why == "deleted"}
        self.review_flights()
        owed = self.sim.promises.owed
        for name, reading in readings.items():
            life = self.truth.lives.get(name)
            if (lapse := self.lapses.get(life)) and lapse.until == inf and life.holders:
                landed = min(life.holders.values())
                shown = reading.state == "live" and any(box.host == reading.host for box, _ in life.holders)
                if landed <= owed.ordered_at or (shown and owed.scanned_at.get(reading.host, -1) > landed):
                    lapse.until = self.sim.clock.now

    def review_flights(self):
        history = self.sim.promises.history
        for vm, flight in self.sim.plane.flights.items():
            written_off = flight.source.host in self.sim.destroyed
            known_to = [each for each, at in flight.saved.items() if not history.has_lost(each, at)]
            told = known_to or (flight.in_journal and not written_off)
            counted_out = self._is_counted_out(vm, flight) or self._passes_for_deleted(vm, flight)
            if counted_out or not (told or (not written_off and self._has_trace(flight))):
                # If it came to its source unseen and with no cause, no rule for restores can know that it was there.
                unseen = vm in self.sim.plane.causeless and (vm, flight.source.host) not in self._reported_on
                restored = bool(flight.saved) and not (counted_out or written_off or unseen)
                for life in map(self.truth.lives.get, names_in(flight.rows)):
                    if not life.holders:
                        self.lapses[life] = Lapse(vm, restored)
                    elif counted_out:
                        life.outlive_a_copy()

    def _is_counted_out(self, vm, flight):
        """Without ids the rule counts. A twin that was seen to start, and then deleted, reports the same as a VM that
        arrived and was deleted. It ends the flight only if every other departure has an arrival too."""
        visits = [] if flight.migration else list(self.truth.visits(vm))
        arrivals = [visit for visit in visits if visit.seen and visit.ran]
        twin = any(visit.why == "deleted" and visit.box is not flight.source for visit in arrivals)
        return twin and len(arrivals) >= sum(visit.why != "deleted" for visit in visits)

    def _passes_for_deleted(self, vm, flight):
        """A copy was seen to be deleted. The VM itself was never reported, and its machine has lost its departure."""
        untold = not (flight.in_journal or flight.saved) and self.sim.plane.may_be_untold(vm)
        unknown = untold and (vm, flight.source.host) not in self._reported_on
        return unknown and vm in self._seen_deleted

    def is_expected(self, name, held):
        """However it left, the store holds an export of its own volume to the host that it is going to."""
        flight = self.sim.plane.flights.get(name[1][0]) if name[0] == "vms" else None
        if not flight or name[1][0] not in self.sim.plane.moving:
            return False
        vm, target = name[1][0], self.sim.plane.moving[name[1][0]][1]
        if self._passes_for_deleted(vm, flight):
            return False
        visited = {box.host for box, _ in self.truth.ends[vm]}
        visited |= {row[1] for row in self.sim.backup.get("vms", ()) if row[0] == vm}
        volumes = {row[0] for row in flight.rows.get("attachments", ()) if ("attachments", row[:2]) in self.reported}
        exports = {("exports", (volume, "st1", target.host)) for volume in volumes - self.truth.multiattach}
        return target.host not in visited and not exports.isdisjoint(held.get("st1", ()))

    def _is_known(self, name):
        lapse = self.lapses.get(self.truth.lives[name])
        return self.sim.promises.owed.is_known(name) and not (lapse and lapse.until == inf)

    def _has_trace(self, flight):
        """An export that awaited it stays its trace if another VM attaches the volume there."""
        known = [name for name in names_in(flight.rows) if self._is_known(name)]
        exports = {(row[0], row[2]) for row in self.truth.boxes["st1"].table("exports")} & flight.awaited_by
        awaited = {volume for volume, _ in exports}
        traces = {"ports": self.truth.binds, "attachments": lambda v: v in awaited or self.truth.exports_in_vain(v)}
        return any(traces[table](key[0]) for table, key in known if table in traces)
