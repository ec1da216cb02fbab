"""The promises, checked against the ground truth whenever anything that they speak of happens."""

from hashlib import md5

from rollcall.core.ledger import verdicts
from rollcall.core.queries.scopes import Scopes
from tests.sim.agents import OLD_GENERATION
from tests.sim.truth import KEY_WIDTH, flat

_GONE = ("absent", "reserved")
_NO_VERDICT_CHANGES = (b"\xa5Renew", b"\xa3Ask", b"\xa9CallRound", b"\xa7Reserve", b"\xa6Refuse")


class Violation(Exception):
    def __init__(self, promise, detail):
        super().__init__(f"{promise}: {detail}")
        self.promise = promise


def holds_deletion(world, key):
    return any(claim.ending and claim.ending.why == "deleted" for claim in world.claims.find("vms", key))


def migrated_from(world, key):
    return {
        claim.source.host for claim in world.claims.find("vms", key) if claim.ending and claim.ending.why == "migrated"
    }


class Promises:
    def __init__(self, sim):
        self.sim, self.truth, self.clock = sim, sim.truth, sim.clock
        self.trace = md5()
        self.ordered_at = float("inf")
        self.approved = {}  # By signed document.
        self.refused = {}  # By VM: its request.
        self.made = {}  # By VM: its rows.
        self.excused = set()  # Resources that a stated limit puts outside the promises,
        self.excused_hosts = set()  # and hosts with all that they will hold.
        self.cloned = set()
        # VMs whose deletion the ledger has held, so that only trimming can have dropped it; with the hosts that it
        # knew them to have migrated from.
        self.deletions = {}
        self.orphans = set()  # VMs whose requests were made of a store that is lost.
        self._asked_at, self._made_at, self._spent = {}, {}, set()
        self._fenced, self._obeyed = {}, {}  # By agent, for as long as it keeps its disk.
        self._once_held, self._releasing = set(), []
        self.era, self._lost_after, self._earlier = 0, 0, {}
        self._new_history()

    def _new_history(self):
        self.acknowledged = 0
        self._newest = self._lost_after  # No reader sees what a restored store passes through before its first entry.
        self.log, self.committed_at = {}, {}
        self._verdicts, self._versions, self._expired = {}, {}, set()

    def history_lost(self, since, index):
        """Every replica has gone back to a copy that was made at this time, and ends about here."""
        self.era += 1
        self._lost_after = index
        self._earlier = {entry: self.committed_at[number] for number, entry in self.log.items()}
        self.orphans |= set(self._asked_at)
        self.refused.clear()
        self._once_held.clear()
        for name, life in self.truth.lives.items():
            life.seen = False
            if life.born >= since:
                self.excused.add(name)
        self._new_history()

    # The log.

    def applied(self, world, entries):
        state, first = world.state, False
        for entry in entries:
            if entry.index not in self.log:
                self.log[entry.index], self.committed_at[entry.index] = entry, self._earlier.get(entry, self.clock.now)
                self.trace.update(entry.data)
                self._newest = max(self._newest, entry.index)
                first |= not entry.data.startswith(_NO_VERDICT_CHANGES, 12)
                if entry.data.startswith(b"\xa6Expire", 12):
                    self._expired.update(name for name, index in state.expired.items() if index == entry.index)
            elif self.log[entry.index] != entry:
                raise Violation("durability", f"entry {entry.index} was acknowledged, and has been replaced")
        if first and state.index >= self._newest:
            self.audit(world)
        else:
            self.compare(world)

    def answering(self, world, floor):
        if world.state.index < floor:
            raise Violation("linearizable", f"a read at {world.state.index} began after {floor} was acknowledged")
        self.acknowledged = max(self.acknowledged, world.state.index)

    def compare(self, world, always=False):
        known = self._verdicts.get(world.state.index)
        if known and (always or self.sim.random.random() < self.sim.comparing):
            self.sim.counts["comparisons"] += 1
            if (own := self._judge(world, known[0], known[1])) != known:
                odd = [
                    (name, part[name], theirs[name]) for part, theirs in zip(own, known, strict=True) for name in part
                ]
                raise Violation("agreement", f"at {world.state.index}: {[each for each in odd if each[1] != each[2]]}")

    # What the store says.

    def _judge(self, world, names, scopes):
        world.catch_up()
        found = {}
        for name in names:
            verdict = verdicts.judge(world, *name)
            found[name] = (verdict.state, verdict.reason, verdict.shown[0].row if verdict.shown else None)
        view = Scopes(world)
        return found, {scope: view.get(scope).state for scope in scopes}

    def audit(self, world):
        """Every state that the store passes through is one that a reader could have seen."""
        self.sim.counts["audits"] += 1
        sim, lives = self.sim, self.truth.lives
        names = self.truth.known if sim.thorough else [name for name in lives if name[0] in ("vms", "ips")]
        scopes = sim.scopes if sim.thorough else [sim.random.choice(sim.scopes)]
        found, states = self._verdicts[world.state.index] = self._judge(world, names, scopes)
        for name, (state, _, row) in found.items():
            if life := lives.get(name):
                if row and not life.seen and (name[0] != "ips" or row[2] == life.first[2]):
                    life.seen = row[3] != "sw1" if name[0] == "ips" else True
                    if name[0] == "ips" and life.seen and not any(s in ("", name[1][0]) for s in self._releasing):
                        self._once_held.add(name[1])
                if state in _GONE:
                    self._check_absence(name, life, state)
        for scope, state in states.items():
            if state == "complete":
                self._check_complete(scope, found)
        self._check_sources(world)
        gone = (name[1] for name in self.truth.known if name[0] == "vms" and name not in lives)
        self.deletions |= {key: migrated_from(world, key) for key in gone if holds_deletion(world, key)}

    def read(self, name, reading):
        self.sim.counts["reads"] += 1
        if reading.state == "live" and not reading.source.startswith("agent:"):
            raise Violation("regression", f"{name} is live on the word of {reading.source}")
        if reading.state in _GONE and (life := self.truth.lives.get(name)) and life.born <= self.ordered_at:
            known = self._verdicts and reading.index >= max(self._verdicts)
            if known:
                self._check_absence(name, life, reading.state)

    def _is_owed(self, name, life):
        """Whether the store has had to know of it: it was there all along, or the store has shown it."""
        if name in self.excused or not (life.seen or life.born <= self.ordered_at):
            return False
        plane = self.sim.plane
        return self._vm_of(name, life) not in plane.gapped & plane.forgotten

    def _vm_of(self, name, life):
        if name[0] == "ips":
            port = self.truth.lives.get(("ports", (life.first[2],)))
            return port.first[2] if port else ""
        return life.first[{"ports": 2, "attachments": 1}.get(name[0], 0)]

    def _check_absence(self, name, life, state):
        if self._is_owed(name, life):
            where = [box.host for box, _ in life.holders] or "its way"
            raise Violation("absence", f"{name} reads {state}, but has never stopped existing, and is on {where}")

    def _check_complete(self, scope, found):
        kind, _, which = scope.partition(":")
        for name, (state, reason, _) in found.items():
            if not (life := self.truth.lives.get(name)) or not self._is_owed(name, life):
                continue
            settled = [box for (box, _), since in life.holders.items() if since <= self.ordered_at]
            inside = {
                "cloud": True,
                "rack": any(box.rack == which for box in settled),
                "subnet": name[0] == "ips" and name[1][0] == which,
                "storage": name[0] == "volumes",
            }[kind]
            twice = kind == "cloud" and name[0] == "vms" and len(settled) > 1
            if inside and (state != "live" or twice):
                raise Violation("complete", f"{scope} is complete, but {name} reads {state} {reason} ({settled=})")

    def _check_sources(self, world):
        """What the store holds of a host is one whole scan, no older than the last, and as fresh as it believes."""
        for host, sources in world.topology.sources.items():
            if host in self.cloned:
                continue
            if len(sources) > 1:
                raise Violation("clone", f"{host} only restarted, but is taken for a clone")
            source = sources[0]
            if source.tickets and source.reachable:
                raise Violation("freshness", f"{host} counts as reachable while its reports wait in the lobby")
            if not source.baseline or source.tickets:  # Its rows are checked as soon as they are all admitted.
                continue
            mark = (source.digest, max(source.session, source.round))
            last_mark, held, number = self._versions.get(host, ((None, 0), None, 0))
            if mark == last_mark:
                continue
            held = held if mark[0] == last_mark[0] else flat(world.claims.rows_of(source))
            scans, since = self.truth.boxes[host].scans, self.committed_at.get(mark[1], 0)
            matches = [n for n in range(number, len(scans)) if scans[n][1] == held]
            if not matches:
                raise Violation("regression", f"{host}'s rows are of no scan since the last: {held ^ scans[-1][1]}")
            if not (fresh := [n for n in matches if scans[n][0] >= since]):
                raise Violation("freshness", f"{host}'s rows are from before the grant or call at {mark[1]}")
            self._versions[host] = (mark, held, fresh[0])

    # What agents do.

    def disk_replaced(self, agent):
        self._fenced.pop(agent, None)
        self._obeyed.pop(agent, None)

    def reporting(self, agent, link, report):
        session = agent.core.lines[link].session
        self.sim.counts["reports"] += 1
        if session and session.number == report.session and session.obeys:
            if not agent.disk or agent.disk.generation < session.generation:
                raise Violation("epoch", f"{agent.host} reports in generation {session.generation}, not yet synced")
            self._fenced[agent] = max(self._fenced.get(agent, 0), session.generation)

    def starting(self, agent, link, command, act):
        self.sim.counts[f"did {act.action}"] += 1
        if link in agent.zombies and (agent.zombies[link].restored or not agent.disk):
            raise Violation("continuity", f"{agent.host} obeys a restored controller")
        if agent.ends[link].gateway_id in self._expired:
            raise Violation("lease", f"{agent.host} obeys a gateway whose lease has expired")
        generation, term, era, index = self._obeyed.get(agent, (0, 0, 0, 0))
        if command.generation == generation != OLD_GENERATION:
            gateway = agent.ends[link].era
            if era < gateway and index > self._lost_after:
                raise Violation("continuity", f"{agent.host} obeys a store that has lost what it commanded")
            if era == gateway and command.term < term:
                raise Violation("epoch", f"{agent.host} obeys term {command.term} after term {term}")
        era = agent.ends[link].era
        self._obeyed[agent] = (command.generation, command.term, era, command.position.index)
        if act.action not in ("create", "bind", "export"):
            self._check_approval(agent, command, act)

    def _check_approval(self, agent, command, act):
        signed = command.order.approval
        if not (approval := self.approved.get(signed)) or signed in self._spent:
            raise Violation("approval", f"{agent.host} does {act.action} with no approval, or a used one")
        self._spent.add(signed)
        meant = (approval.host, approval.boot, approval.action, approval.generation, flat(approval.rows))
        if meant != (agent.host, agent.core.boot, act.action, command.generation, flat(act.rows)):
            raise Violation("approval", f"{agent.host} does {act}, but the approval is {approval}")
        if agent.wall >= approval.expires_at or not flat(act.rows) <= agent.box.scans[-1][1]:
            raise Violation("approval", f"{agent.host} acts on an approval that time or change has overtaken")

    def acting(self, agent, command, act):
        if command.generation < self._fenced.get(agent, 0):
            raise Violation("epoch", f"{agent.host} acts for generation {command.generation} after a newer report")
        if agent.host in self.excused_hosts:
            self.excuse(act.rows)
        if act.action == "create" and command.generation != OLD_GENERATION:
            self._check_creation(agent.box, act.rows)

    def excuse(self, tables):
        self.excused |= {(t, row[: KEY_WIDTH[t]]) for t in tables if t in KEY_WIDTH for row in tables[t]}

    def _check_creation(self, box, tables):
        truth, (vm, _, _, _, vcpus, *_) = self.truth, tables["vms"][0]
        if vm in self.refused:
            raise Violation("refusal", f"{vm} is created after its request was refused")
        if vm in self.orphans:
            self.excuse(tables)
        elif (vm in self.made or ("vms", (vm,)) in truth.known) and ("vms", (vm,)) not in self.excused:
            raise Violation("double", f"{vm} is created a second time")
        self.made[vm], self._made_at[vm] = tables, (box, self.clock.now)
        for row in tables["ips"]:
            if truth.registrar(row[0]) and row[:3] not in truth.bound:
                raise Violation("binding", f"{row[1]} is used without its registrar's binding")
            if not truth.reaches(row[0], box):
                raise Violation("reach", f"subnet {row[0]} does not reach {box.host}")
        if vm in self.orphans:
            return
        for row in tables["ips"]:
            name = ("ips", row[:2])
            if name in truth.lives and name not in self.excused and not self._is_lost(name):
                raise Violation("double", f"{row[1]} in {row[0]} goes to {vm}, but {truth.lives[name].first} has it")
            if row[:2] in self._once_held and name not in self.excused:
                raise Violation("reserved", f"{row[1]} in {row[0]} goes to {vm}, but nobody has released it")
        for volume, *_ in tables.get("attachments", ()):
            others = [name for name in truth.attached(volume) if name not in self.excused and not self._is_lost(name)]
            if others and volume not in truth.multiattach:
                raise Violation("double", f"volume {volume} goes to {vm}, but is attached: {others}")
        if box.host not in self.cloned and self._used(box, vm) + int(vcpus) > truth.capacity[box.host]:
            raise Violation("room", f"{box.host} has no room for {vm}")

    def _is_lost(self, name):
        plane = self.sim.plane
        return self._vm_of(name, self.truth.lives[name]) in plane.gapped & plane.forgotten

    def _used(self, box, vm):
        """By VMs that were there before the request, or that the store itself put there."""
        since = {row: self.truth.lives["vms", row[:1]].holders[box, row] for row in box.table("vms")}
        known = [row for row, at in since.items() if at < self._asked_at[vm] or self._made_at.get(row[0]) == (box, at)]
        return sum(int(row[4]) for row in known if row[0] not in self.orphans)

    # What people ask for.

    def ordering(self, backup):
        self.ordered_at = min(self.ordered_at, self.clock.now)
        self._once_held |= {row[:2] for row in backup.get("ips", ())}

    def releasing(self, subnet):
        self._releasing.append(subnet)
        self._once_held = {key for key in self._once_held if subnet not in ("", key[0])}

    def released(self, subnet):
        self._releasing.remove(subnet)

    def asked(self, request):
        self._asked_at.setdefault(request.vm, self.clock.now)
        self.refused.pop(request.vm, None)

    def provisioned(self, request, answer, earlier):
        if earlier:
            if earlier != answer:
                raise Violation("refusal", f"one request got two answers: {earlier} and {answer}")
            return
        self.sim.counts[f"{answer.outcome} {answer.proof or (answer.problem and answer.problem.code)}"] += 1
        made = self.made.get(request.vm)
        if request.vm in self.orphans or ("vms", (request.vm,)) in self.excused:
            return
        if answer.outcome == "refused":
            self.refused[request.vm] = request
            if made:
                raise Violation("refusal", f"{request.vm} was created, and then refused: {answer.problem}")
        elif answer.outcome == "created":
            if not made or (made["vms"][0][1], made["ips"][0][1]) != (answer.host, answer.ip):
                raise Violation("created", f"{answer} but the truth is {made}")
            if request.ip not in ("", answer.ip) or request.host not in ("", answer.host):
                raise Violation("created", f"{answer} is not what was asked for: {request}")

    # Once faults have stopped.

    def discrepancies(self, world):
        """Each way in which the store does not say exactly what a data plane at rest holds."""
        truth = self.truth
        found, scopes = self._judge(world, truth.known, ["cloud"])
        wrong = [f"{name} is doubted: {why}" for name, why in world.state.untrusted_reaches.items()]
        if not self.sim.counts["did unbind"]:  # Otherwise every address in use has been bound throughout.
            wrong += [f"{name} is doubted: {why}" for name, why in world.state.untrusted_registrars.items()]
        conflicts = {name for name in truth.lives if truth.in_conflict(name)}
        for name, (state, reason, row) in found.items():
            if name in conflicts:
                right = (state, reason) == ("unknown", "conflict")
            elif name in truth.lives:
                right = state == "live" and any(row == held for _, held in truth.lives[name].holders)
            else:
                right = state == "reserved" or (state == "absent" and name[1] not in self._once_held)
            if not right:
                wrong.append(f"{name} reads {state} {reason}")
        if (scopes["cloud"] == "complete") == bool(conflicts):
            wrong.append(f"the cloud is {scopes['cloud']}")
        return wrong
