"""Which living things the store must know of. Every excuse for a wrong answer is in this file, with its ground."""

from math import inf

from tests.sim.truth import KEY_WIDTH, names_in


class Violation(Exception):
    def __init__(self, promise, detail):
        super().__init__(f"{promise}: {detail}")
        self.promise = promise


class Owed:
    def __init__(self, sim):
        self.sim, self.truth = sim, sim.truth
        self.ordered_at = inf
        self.excused = set()  # Names that are outside the promises,
        self.excused_hosts = set()  # and hosts with all that they will hold.
        self.cloned, self._doubled = set(), set()  # In truth, and as the store sees it now.
        self._unnamed = {}  # By address that nothing named when its host was attested: its life, and the host.
        self._attested_until = {}  # By host, in the store.
        self.scanned_at = {}  # By host: when the scan that the store holds began, at the earliest.
        self.heard = set()  # Hosts that the store can reach.
        self.reported = set()  # Names that the store has a row of.
        self._reported_on, self._seen_deleted = set(), set()  # Each VM and host that it has had a row of; VMs.
        self.added_subnets, self._first_heard = set(), {}
        self._attested = {}
        self._lost, self._lost_until, self._collected_at = set(), -inf, -inf
        self._listed = {self._identity(table, row) for table in KEY_WIDTH for row in sim.backup.get(table, ())}
        self.truth.changed = self.review_flights

    def is_owed(self, name):
        """It was there all along, or the store has shown it. Anything newer may be on its way to the store."""
        life = self.truth.lives.get(name)
        known = life and (life.seen or life.born <= max(self.ordered_at, self._collected_at))
        return bool(known) and (not self._is_excused(name, life) or self._is_on_a_known_clone(name, life))

    def is_taken(self, name, asked_at, ordered_at):
        """However new it is, nobody else may be given it by a request and an order of these times."""
        if not (life := self.truth.lives.get(name)) or self.is_outside(name, ordered_at):
            return False
        if name[0] == "ips" and (self._is_unbound(name, life) or self.is_attested_away(name, asked_at, ordered_at)):
            return False
        return name[0] == "attachments" or not life.lapsed

    def is_outside(self, name, at=None):
        """Of the promises, now or at that time."""
        return name in self.excused or (name in self._lost and (at or self.sim.clock.now) < self._lost_until)

    def _is_excused(self, name, life):
        now = self.sim.clock.now
        return self.is_outside(name) or self.is_attested_away(name, now, now) or self._is_unbound(name, life)

    def shown_gone(self, name):
        """If that was excused, so is what follows from it, though the host may answer meanwhile."""
        if (life := self.truth.lives.get(name)) and self._is_unbound(name, life):
            self.sim.counts["undecidable addresses"] += name not in self.excused
            self.excused.add(name)

    def excuse(self, tables):
        self.excused.update(names_in(tables))

    def _identity(self, table, row):
        return table, row[: 3 if table == "ips" else KEY_WIDTH[table]]

    def _is_known(self, name):
        life = self.truth.lives[name]
        return life.seen or (not life.again and self._identity(name[0], life.first) in self._listed)

    # Undecidable: an address that its registrar does not show, on a host that the store has not heard.

    def _is_unbound(self, name, life):
        """Nothing names it, or it passes for deleted: that was a copy, and the other one has never been reported."""
        if name not in self.sim.plane.unbound:
            return False
        silent = [(box.host, since) for box, since in life.survived_on if box.host not in self.heard]
        hidden = any(self.scanned_at.get(host, -1) < since for host, since in silent)
        return hidden or not self._is_known(name)

    # Undecidable: a host that is missing from evidence which is otherwise whole.

    def second_machine(self, host, tables):
        """Until both have answered at one time, a clone passes for a restart."""
        self.cloned.add(host)
        self.false_word(host)
        self.excuse(tables)

    def _is_on_a_known_clone(self, name, life):
        """Once the store knows of both machines, a VM on either is owed again."""
        return name[0] == "vms" and name not in self._lost and any(b.host in self._doubled for b, _ in life.holders)

    def is_astray(self, host):
        """Neither a cable nor a record puts it in its rack, whose list may look whole, and it has not been heard."""
        unlisted = not self.sim.backup and self.truth.boxes[host].kind == "storage"
        return (unlisted or host in self.sim.strays) and host not in self.scanned_at

    def review_places(self, reader, hosts):
        """A silent host that no cable leads to is in its old rack, unless that rack's switch shows otherwise."""
        for host, switch in self.sim.strays.items():
            unheard = self.is_astray(host) and host not in self.excused_hosts
            unwitnessed = switch in hosts and hosts[switch].status not in ("reported", "covered")
            if unheard and unwitnessed and reader.scopes(["subnet:near"]) != {"subnet:near": "blocked"}:
                self.sim.counts["undecidable places"] += 1
                self.false_word(host)

    # The operator's word.

    def false_word(self, host):
        """Such as that it is gone for good, when it will be back."""
        self.sim.plane.frozen.add(host)
        self.excused_hosts.add(host)
        self.excuse(self.truth.boxes[host].machine.own_rows())

    def is_said_to_be_new(self, subnet, registrar, asked_at):
        """The operator added it as a range that was never used. Only its registrar knew better, and was not heard."""
        listed = any(row[4] == registrar.host for row in self.sim.backup.get("subnets", ()))
        return subnet in self.added_subnets and not listed and self._first_heard.get(registrar.host, inf) > asked_at

    def attested(self, host):
        """The operator accepts that what nothing names on it may be given out."""
        self._attested[host] = None
        truth = self.truth
        for row in truth.boxes[host].table("ips"):
            name = "ips", row[:2]
            if not (truth.binds(row[2]) or self._is_known(name)):
                self._unnamed[name] = truth.lives[name], host

    def review_hosts(self, hosts):
        self.heard = {host for host, view in hosts.items() if view.status in ("reported", "covered")}
        self._first_heard = dict.fromkeys(self.heard, self.sim.clock.now) | self._first_heard
        self._doubled = {host for host, view in hosts.items() if view.status == "clone"}
        for host, view in hosts.items():
            if view.attested:
                self._attested_until[host] = inf
            elif self._attested_until.get(host) == inf:
                self._attested_until[host] = self.sim.clock.now

    def is_attested_away(self, name, asked_at, ordered_at):
        """Its host stood attested while the store had the request, and came back too late to have the order stopped."""
        life, host = self._unnamed.get(name, (None, ""))
        hidden = life and life is self.truth.lives.get(name) and (not life.seen or life.seen_at > ordered_at)
        return bool(hidden) and self._attested_until.get(host, -inf) >= asked_at

    def history_lost(self, since):
        """The operator restores every replica from a copy, as if nothing had been made since."""
        self.scanned_at.clear()
        self._reported_on.clear()
        self._seen_deleted.clear()
        self._lost_until = inf
        for name, life in self.truth.lives.items():
            life.seen = False
            if life.born >= since:
                self._lost.add(name)
        for flight in self.sim.plane.flights.values():
            flight.saved, flight.awaited_by = False, set()
        for host in self._attested:
            self.attested(host)
        self.review_flights()

    def new_generation(self):
        """It trusts nothing of the old one. What a restore lost is then no more than newer than a backup."""
        if self._lost_until == inf:
            self.sim.counts["collected after a restore"] += len(self._lost)
            self._lost_until = self._collected_at = self.sim.clock.now

    # What is on no host, and by the fourth rule has neither a flight open nor a trace, is absent.

    def review_rows(self, rows):
        self.reported = {name for name, own in rows.items() if own}
        vms = [claim for name, own in rows.items() if name[0] == "vms" for _, claim in own]
        self._reported_on.update(claim.row[:2] for claim in vms)
        deleted = {claim.row[0] for claim in vms if claim.ending and claim.ending.why == "deleted"}
        if deleted - self._seen_deleted:
            self._seen_deleted |= deleted
            self.review_flights()

    def review_flights(self):
        for vm, flight in self.sim.plane.flights.items():
            written_off = flight.source.host in self.sim.destroyed
            told = flight.saved or (flight.in_journal and not written_off)
            counted_out = self._is_counted_out(vm, flight) or self._passes_for_deleted(vm, flight)
            if counted_out or not (told or (not written_off and self._has_trace(flight))):
                for life in map(self.truth.lives.get, names_in(flight.rows)):
                    if not life.holders:
                        life.born, life.seen, life.again, life.lapsed = inf, False, True, True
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
        if not flight or self.is_outside(name) or name[1][0] not in self.sim.plane.moving:
            return False
        vm, target = name[1][0], self.sim.plane.moving[name[1][0]][1]
        if self._passes_for_deleted(vm, flight):
            return False
        visited = {box.host for box, _ in self.truth.ends[vm]}
        visited |= {row[1] for row in self.sim.backup.get("vms", ()) if row[0] == vm}
        volumes = {row[0] for row in flight.rows.get("attachments", ()) if ("attachments", row[:2]) in self.reported}
        exports = {("exports", (volume, "st1", target.host)) for volume in volumes - self.truth.multiattach}
        return target.host not in visited and not exports.isdisjoint(held.get("st1", ()))

    def _has_trace(self, flight):
        """An export that awaited it stays its trace if another VM attaches the volume there."""
        known = [name for name in names_in(flight.rows) if self._is_known(name)]
        exports = {(row[0], row[2]) for row in self.truth.boxes["st1"].table("exports")} & flight.awaited_by
        awaited = {volume for volume, _ in exports}
        traces = {"ports": self.truth.binds, "attachments": lambda v: v in awaited or self.truth.exports_in_vain(v)}
        return any(traces[table](key[0]) for table, key in known if table in traces)
