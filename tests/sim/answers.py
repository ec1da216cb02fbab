"""What the store says, against the ground truth. Every state that it passes through is one that a reader could see."""

from itertools import chain
from math import inf

from msgspec.structs import replace

from rollcall.model.request_ids import era_name
from tests.sim.owed import Violation
from tests.sim.reader import Onlooker, Reader, row_of
from tests.sim.reserved import GONE, Reserved
from tests.sim.truth import KEY_WIDTH

FRESH_S = 10.0


def _verdicts(readings):
    return {name: (each.state, each.reason, each.source, each.fields) for name, each in readings.items()}


def _current_by_host(rows):
    held = {}
    for table, claim in rows:
        if not claim.ending:
            held.setdefault(claim.source.host, set()).add((table, claim.row[:-1]))
    return held


class Answers:
    def __init__(self, sim, owed):
        self.sim, self.truth, self.owed = sim, sim.truth, owed
        self.reserved = Reserved(sim)
        self.history_lost(0)

    def history_lost(self, index):
        self._onlooker = Onlooker()
        self._hidden_until = index  # No reader sees what a restored store passes through before its first entry.
        self._said, self._versions, self._shown_since, self._proven_absent = {}, {}, {}, {}
        self._held, self._generation = {}, 0
        self._era, self.ports_seen = "", {}  # By each era that has ended in standby or a rebuild, in order.

    @property
    def index(self):
        return self._onlooker.index

    @property
    def witness(self):
        return self._onlooker

    def reader(self):
        return self._onlooker.reader()

    def expired_gateways(self):
        return self._onlooker.expired

    def follow(self, committed):
        changed, first = False, 0
        for at in (at for at, entry in enumerate(committed) if entry.kind == "cold"):
            changed |= self._onlooker.follow(committed[first:at])
            self._end_era(committed[first := at])
        changed |= self._onlooker.follow(committed[first:])
        self.sim.excuses.follow()
        if changed and self.index > self._hidden_until:
            self._audit(self.reader())

    def _end_era(self, cold):
        status = (reader := self.reader()).status()
        if status.generation or status.phase == "standby":
            self.ports_seen[self._era] = {name for name in self.truth.known if name[0] == "ports" and reader.rows(name)}
        self._era = era_name(cold.data)

    def compare(self, world, always=False):
        """Now and then a replica is read, as by a client."""
        known = self._said.get(world.state.index)
        if known and (always or self.sim.random.random() < self.sim.comparing):
            self.sim.counts["comparisons"] += 1
            reader = Reader(world)
            own = _verdicts({name: reader.read(name) for name in known[0]}), reader.scopes(known[1])
            pairs = zip(own, known, strict=True)
            if odd := [
                (key, part[key], theirs[key]) for part, theirs in pairs for key in part if part[key] != theirs[key]
            ]:
                raise Violation("agreement", f"at {reader.index}: {odd}")

    def _audit(self, reader):
        sim, hosts = self.sim, reader.hosts()
        sim.counts["audits"] += 1
        status = reader.status()
        if status.phase == "rolled-back":
            sim.promises.history.known_lost = sim.promises.history.era
        if status.generation > self._generation > 0:
            self.owed.new_generation()
        self._generation = status.generation
        self.owed.review_hosts(hosts)
        if sim.thorough:
            readings = {name: reader.read(name) for name in self.truth.known}
        else:
            readings = {name: reader.read(name) for name in self.truth.lives if name[0] in ("vms", "ips")}
        rows = {name: reader.rows(name) for name in self.truth.known}
        self._held = _current_by_host(chain(*rows.values()))
        self._check_hosts(reader, hosts, self._held)
        sim.known.review(reader, rows, self._held)
        self._check_explanation(reader, list(rows)[sim.counts["audits"] % len(rows)])
        scopes = reader.scopes(sim.scopes if sim.thorough else [sim.random.choice(sim.scopes)])
        self._said[reader.index] = _verdicts(readings), scopes
        self.owed.review_places(reader, hosts)
        for name, reading in readings.items():
            self._note_shown(name, reading)
            self._check_reading(name, reading)
            self._check_order(name, reading)
        self.reserved.review(reader)
        sim.promises.receipts.check_errors_stay(reader)
        for scope, state in scopes.items():
            if state == "complete":
                self._check_complete(scope, readings)
        gone = [name for name, reading in readings.items() if name[0] == "vms" and reading.state == "absent"]
        if (gone or scopes.get("cloud") == "complete") and (unheard := self.owed.unheard_in_this_era()):
            raise Violation("absence", f"{gone or 'a complete cloud'} is a guess: {unheard} may have anything")

    def read(self, name, reading, asked_at):
        """A client's, of a replica that may be behind the newest state."""
        self.sim.counts["reads"] += 1
        if reading.index == self.index:
            self._check_reading(name, reading)
        if name[0] == "vms" and (reading.state == "live" or not self.owed.is_outside(name)):
            self._check_age(name, reading, asked_at)

    def _check_age(self, name, reading, asked_at):
        life, row = self.truth.lives.get(name), row_of("vms", reading.fields)
        if reading.state == "live":
            ended_at = max((stay.ended_at for stay in self.truth.known[name] if stay.row == row), default=-inf)
            if (age := asked_at - ended_at) > FRESH_S:
                self.sim.breach(
                    "stale", f"{name} reads live as {row}, which ended {age:.1f} s ago", thing=name, age=age
                )
        elif reading.state == "absent" and life and (age := asked_at - life.born) > FRESH_S:
            self.sim.breach("absence", f"{name} reads absent, but has existed for {age:.1f} s", thing=name)

    def _note_shown(self, name, reading):
        life = self.truth.lives.get(name)
        if not life or life.seen or not reading.source.startswith("agent:"):
            return
        row, host = row_of(name[0], reading.fields), reading.source.removeprefix("agent:")
        if life.again:
            held = any(held[:-1] == row for _, held in life.holders)
            life.seen = held and self.owed.scanned_at.get(host, -1) > life.born and reading.state == "live"
        elif name[0] == "ips":
            life.seen = row[2] == life.first[2] and self.truth.boxes[host] not in self.truth.registrars(*row[:2])
        else:
            life.seen = True
        life.shown |= life.seen
        life.seen_at = self.sim.clock.now if life.seen else life.seen_at
        if name[0] == "ips" and life.seen:
            self.reserved.shown(name[1], reading)

    def _check_reading(self, name, reading):
        if reading.state == "live" and not reading.source.startswith("agent:"):
            raise Violation("regression", f"{name} is live on the word of {reading.source}")
        if reading.state in GONE and self.owed.is_owed(name):
            where = [box.host for box, _ in self.truth.lives[name].holders] or "its way"
            detail = f"{name} reads {reading.state}, but has never stopped existing, and is on {where}"
            self.sim.breach("absence", detail, thing=name)
        if reading.state in GONE:
            self.owed.shown_gone(name)
        if reading.state == "absent" and name[0] == "vms":
            self._proven_absent.setdefault(name, self._generation)
            self.sim.known.grounds.read_absent(name[1][0])

    def _check_order(self, name, reading):
        """A row is older than another if it had ended before the other began."""
        excused = self.owed.is_outside(name) or reading.host in self.owed.cloned
        if not reading.host or not reading.source.startswith("agent:") or excused:
            return
        row, since = row_of(name[0], reading.fields), self._shown_since.get(name, 0)
        if stays := [stay for stay in self.truth.known[name] if stay.row == row]:  # Otherwise it is a binding.
            if possible := [stay for stay in stays if stay.last > since]:
                self._shown_since[name] = max(since, possible[0].first)
            else:
                detail = f"{name} reads {reading.state} {reading.reason} as {row}, which is older"
                self.sim.breach("backwards", detail, thing=name)

    def _check_complete(self, scope, readings):
        kind, _, which = scope.partition(":")
        for name, reading in readings.items():
            if not self.owed.is_owed(name):
                continue
            settled = [box for box, at in self.owed.copies(name) if at <= self.owed.ordered_at]
            inside = {
                "cloud": True,
                "rack": any(box.rack == which and not self.owed.is_astray(box.host) for box in settled),
                "subnet": name[0] == "ips" and name[1][0] == which,
                "storage": name[0] == "volumes",
            }[kind]
            twice = kind == "cloud" and name[0] == "vms" and len(settled) > 1
            if inside and (reading.state != "live" or twice):
                how = f"{reading.state} {reading.reason}, on {[box.host for box in settled]} since the order"
                self.sim.breach("complete", f"{scope} is complete, but {name} reads {how}", thing=name)

    def _check_explanation(self, reader, name):
        explained, shown = reader.explain(name), set()
        for claim in (claim for claim in explained.claims if claim.current):
            shown.add((claim.source.removeprefix("agent:"), claim.table, row_of(claim.table, claim.fields)))
        held = {(host, *row) for host, rows in _current_by_host(reader.rows(name)).items() for row in rows}
        holds = {(host, *row) for host, rows in self._held.items() for row in rows}
        sources, reading = explained.field_sources, explained.reading
        if explained.reservations:  # It then adds what was asked for, and says so.
            reading = replace(
                reading, fields={k: v for k, v in reading.fields.items() if sources.get(k) != "reservation"}
            )
        if reading != reader.read(name) or not held <= shown <= holds:
            raise Violation("agreement", f"`explain` shows {name} as {explained}, but the ledger holds {held}")

    def _check_hosts(self, reader, hosts, rows):
        """What the store holds of a host is one whole scan, no older than the last, and as fresh as it believes."""
        for host, view in hosts.items():
            if host in self.owed.cloned:
                continue
            if view.status == "clone":
                raise Violation("clone", f"{host} only restarted, but is taken for a clone")
            if view.status not in ("reported", "covered"):
                continue
            held, after = rows.get(host, set()), reader.scanned_after(host)
            last, number = self._versions.get(host, (None, 0))
            if last == (held, after):
                continue
            scans, since = self.truth.boxes[host].scans, self.sim.promises.history.committed_at.get(after, 0)
            if not (matches := [n for n in range(number, len(scans)) if scans[n][1] == held]):
                raise Violation("regression", f"{host}'s rows are of no scan since the last: {held ^ scans[-1][1]}")
            if not (fresh := [n for n in matches if scans[n][0] >= since]):
                raise Violation("freshness", f"{host}'s rows are from before the grant or call at {after}")
            self._versions[host] = (held, after), fresh[0]
            self.owed.scanned_at[host] = scans[fresh[0]][0]

    # The heavy queries.

    def browse(self, reader):
        """They fail in no state, and agree with single reads."""
        reader.queue()
        for name in self.truth.known:
            reader.explain(name)
        for table in KEY_WIDTH:
            listed = [(*filter(None, (each.within, each.id)),) for each in reader.listing(table)]
            for name in self.truth.known:
                if name[0] == table and (reading := reader.read(name)).state == "live":
                    key = row_of(table, reading.fields)[: KEY_WIDTH[table]]  # It may be under an overlapping subnet.
                    if listed.count(key) != 1:
                        raise Violation("complete", f"{name} is live, and listed {listed.count(key)} times")
        changes = {each.id: each.change for each in reader.diff().differences if each.kind == "vm"}
        # A proof lapses with a rollback, or if it left a host out. A new export is a new trace.
        rolled_back = reader.status().phase == "rolled-back"  # What was lost may have shown it again.
        traceable = {row[1] for row in self.sim.backup.get("attachments", ()) if reader.is_exported(row[0])}
        for name, generation in self._proven_absent.items() if reader.index == self.index else ():
            stands = not (self.owed.excused_hosts or rolled_back) and (
                generation == self._generation or not self.sim.promises.history.parent
            )
            stands = stands and not self.truth.known[name] and name[1][0] not in traceable
            if stands and changes.get(name[1][0]) not in ("gone", "lost"):
                raise Violation("backwards", f"{name} was proven absent, and `diff` says {changes.get(name[1][0])}")

    def offered(self, reader, step):
        """A step of `plan leftovers`, which an operator may approve without knowing better."""
        truth, owed, hosts = self.truth, self.owed, reader.hosts()
        clients = {row[2] for row in step.rows.get("exports", ())}
        users = truth.attached(step.resource) if clients else [("ports", (row[2],)) for row in step.rows["ips"]]
        for name in users if reader.index == self.index else ():
            if not (life := truth.lives.get(name)) or owed.is_outside(name):
                continue
            # A step that calls a binding a trace says that its VM may be on its way, and so may just have come.
            warned = not clients and "it is a trace of VM" in step.summary and self._may_be_astray(life)
            wrong = not clients and life.seen and not warned
            for (box, _), since in life.holders.items():
                off = box.host in self.sim.off and box.host in hosts and hosts[box.host].attested
                # A volume is exported, and an address bound, before its VM comes. That may have been a moment ago.
                due = off or since <= max(owed.ordered_at, owed.scanned_at.get(box.host, 0))
                wrong |= due and (box.host in clients or not clients)
            if wrong:
                self.sim.breach("leftover", f"`plan leftovers` would {step.action} what {name} uses", thing=name)

    def _may_be_astray(self, life):
        """Its VM left with no cause that the store will hear, and the store has yet to hear where it went."""
        vm, scanned_at = life.first[2], self.owed.scanned_at
        landings = self.sim.plane.causeless.get(vm, ())
        return self.sim.known.grounds.may_be_lost(vm) or any(scanned_at.get(host, -1) <= at for host, at in landings)

    def ordering(self, backup):
        self.owed.ordered_at = min(self.owed.ordered_at, self.sim.clock.now)
        self.reserved.ordering(backup)
