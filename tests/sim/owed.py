"""Which living things the store must know of. Only the operator's word, and what no machine can tell, limit that."""

from math import inf

from tests.sim.truth import KEY_WIDTH, names_in


class Violation(Exception):
    """A broken promise. `facts` are for finding its cause."""

    def __init__(self, promise, detail, **facts):
        super().__init__(f"{promise}: {detail}")
        self.promise = promise
        vars(self).update(facts)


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
        self.added_subnets, self._first_heard = set(), {}
        self._is_restored, self._collected_at = False, -inf
        self._listed = {self._identity(table, row) for table in KEY_WIDTH for row in sim.backup.get(table, ())}

    def is_owed(self, name):
        """It was there all along, or some history of the store has shown it. Anything newer may be on its way."""
        life = self.truth.lives.get(name)
        known = life and (life.shown or life.born <= max(self.ordered_at, self._collected_at))
        return bool(known) and (self._is_owed_anywhere(name, life) or bool(self.copies(name)))

    def copies(self, name):
        """Each machine on which it counts, and since when. Nothing excuses what a host that is heard has told of."""
        life = self.truth.lives[name]
        held = [(box, since) for (box, _), since in life.holders.items()]
        if self._is_owed_anywhere(name, life):
            return held
        heard = self.heard - self.cloned
        return [(box, since) for box, since in held if box.host in heard and self.scanned_at.get(box.host, -1) > since]

    def _is_owed_anywhere(self, name, life):
        return not self._is_excused(name, life) or self._is_on_a_known_clone(name, life)

    def is_taken(self, name, asked_at, ordered_at):
        """However new it is, nobody else may be given it by a request and an order of these times."""
        if not (life := self.truth.lives.get(name)) or self.is_outside(name):
            return False
        return name[0] != "ips" or not (
            self._is_unbound(name, life) or self.is_attested_away(name, asked_at, ordered_at)
        )

    def unheard_in_this_era(self):
        """Hypervisors that some history has heard of, and that nobody has written off."""
        since, hosts = self.sim.promises.history.era_began_at, self._first_heard.keys() - self.sim.destroyed
        hosts = [host for host in sorted(hosts - self.excused_hosts) if self.truth.boxes[host].kind == "hypervisor"]
        return [host for host in hosts if self.scanned_at.get(host, -1) < since]

    def is_outside(self, name):
        """Of the promises."""
        return name in self.excused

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

    def is_known(self, name):
        life = self.truth.lives[name]
        return life.seen or (not life.again and self._identity(name[0], life.first) in self._listed)

    # Undecidable: an address that its registrar does not show, on a host that the store has not heard.

    def _is_unbound(self, name, life):
        """Nothing names it, or it passes for deleted: that was a copy, and the other one has never been reported."""
        if name not in self.sim.plane.unbound:
            return False
        silent = [(box.host, since) for box, since in life.survived_on if box.host not in self.heard]
        hidden = any(self.scanned_at.get(host, -1) < since for host, since in silent)
        return hidden or not self.is_known(name)

    # Undecidable: a host that is missing from evidence which is otherwise whole.

    def second_machine(self, host, tables):
        """Until both have answered at one time, a clone passes for a restart."""
        self.cloned.add(host)
        self.false_word(host)
        self.excuse(tables)

    def _is_on_a_known_clone(self, name, life):
        """Once the store knows of both machines, a VM on either is owed again."""
        return name[0] == "vms" and any(b.host in self._doubled for b, _ in life.holders)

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
        truth = self.truth
        for row in truth.boxes[host].table("ips"):
            name = "ips", row[:2]
            if not (truth.binds(row[2]) or self.is_known(name)):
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

    def history_lost(self):
        """What any history has shown stays owed."""
        self.scanned_at.clear()
        self._is_restored = True
        for life in self.truth.lives.values():
            life.seen = False

    def new_generation(self):
        """It trusts nothing of the old one, so all that a lost history never heard of is owed too."""
        if self._is_restored:
            self._is_restored, self._collected_at = False, self.sim.clock.now
