"""The promises about the log, about what agents do and about requests, checked against the ground truth as things
happen. `answers.py` has those about reads, and `recovery.py` those about progress."""

from hashlib import md5

from tests.sim.agents import OLD_GENERATION
from tests.sim.answers import Answers
from tests.sim.owed import Owed, Violation
from tests.sim.truth import flat, is_gateway, may_be_given


class Promises:
    """A request's `name` stands for its terms, and is the name of the VM that it makes."""

    def __init__(self, sim):
        self.sim, self.truth, self.clock = sim, sim.truth, sim.clock
        self.owed = Owed(sim)
        self.answers = Answers(sim, self.owed)
        self.trace = md5()
        self.approved = {}  # By signed document.
        self.tidying = {}  # The same for steps of `plan leftovers`: when they were approved.
        self.slipped_in = set()  # Ids of orders that a test put into a session, past the store.
        self.refused = {}  # By name: its request.
        self.made = {}  # By name: its rows.
        self.orphans = set()  # Names of requests that were made of a store that is lost.
        self._asked_at, self._made_at, self._spent = {}, {}, set()
        self._fenced, self._obeyed = {}, {}  # By agent, for as long as it keeps its disk.
        self.era, self._lost_after, self._earlier = 0, 0, {}
        self.acknowledged, self.log, self.committed_at, self._lost_log = 0, {}, {}, {}

    def history_lost(self, since, index):
        """Every replica has gone back to a copy that was made at this time, and ends about here."""
        self.era += 1
        self._lost_after, self._lost_log = index, self.log
        self._earlier = {entry: self.committed_at[number] for number, entry in self.log.items()}
        self.acknowledged, self.log, self.committed_at = 0, {}, {}
        self.orphans |= set(self._asked_at)
        self.refused.clear()
        self.owed.history_lost(since)
        self.answers.history_lost(index)
        self.answers.reserved.history_lost(since)

    # The log.

    def applied(self, world, entries):
        for entry in entries:
            if self.log.setdefault(entry.index, entry) != entry:
                raise Violation("durability", f"entry {entry.index} was acknowledged, and has been replaced")
        new = range(self.answers.index + 1, entries[-1].index + 1) if entries else ()
        # A restored store may start from a snapshot, which holds only what the lost history had committed.
        committed = [self.log.get(index) or self.log.setdefault(index, self._lost_log[index]) for index in new]
        for entry in committed:
            self.committed_at[entry.index] = self._earlier.get(entry, self.clock.now)
            self.trace.update(entry.data)
        if committed:
            self.answers.follow(committed)
        self.answers.compare(world)

    def answering(self, index, floor):
        if index < floor:
            raise Violation("linearizable", f"a read at {index} began after {floor} was acknowledged")
        self.acknowledged = max(self.acknowledged, index)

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
        if agent.ends[link].gateway_id in self.answers.expired_gateways():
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
        shown = {(table, row[:-1]) for table, row in flat(act.rows)}
        if agent.wall >= approval.expires_at or not shown <= agent.box.scans[-1][1]:
            raise Violation("approval", f"{agent.host} acts on an approval that time or change has overtaken")

    def acting(self, agent, command, act):
        if command.generation < self._fenced.get(agent, 0):
            raise Violation("epoch", f"{agent.host} acts for generation {command.generation} after a newer report")
        if agent.host in self.owed.excused_hosts:
            self.owed.excuse(act.rows)
        self.check_unused(command.order)
        if act.action == "create" and command.generation != OLD_GENERATION:
            self._check_creation(agent.box, act.rows, self.answers.issued_at.get(command.order.id))

    def check_unused(self, order):
        """When an order arrives, obeyed or not, and when it is carried out. Only the store can know of a user on
        another host, so an order that went past the store is held to its approval alone."""
        if order.approval not in self.tidying or order.id in self.slipped_in:
            return
        act, approved_at = self.approved[order.approval], self.tidying[order.approval]
        users = [(name, row[2]) for row in act.rows.get("exports", ()) for name in self.truth.attached(row[0])]
        users += [(("ports", (row[2],)), "") for row in act.rows.get("ips", ())]
        for name, client in (user for user in users if not self.owed.is_outside(user[0])):
            holders = self.truth.lives[name].holders if name in self.truth.lives else {}
            if any(client in ("", box.host) and since < approved_at for (box, _), since in holders.items()):
                raise Violation("leftover", f"`plan leftovers` does {act.action} what {name} used when it was approved")

    def _check_creation(self, box, tables, issued_at):
        vm, _, name, _, vcpus, *_ = tables["vms"][0]
        if name in self.refused or name not in self._asked_at:
            raise Violation("refusal", f"{vm} is created after its request {name} was refused")
        if name in self.orphans:
            self.owed.excuse(tables)
        elif name in self.made and not self.owed.is_outside(("vms", (vm,)), issued_at):
            raise Violation("double", f"{vm} is created a second time")
        self.made[name], self._made_at[name] = tables, (box, self.clock.now)
        for row in tables["ips"]:
            self._check_address(box, *row[:3], self._asked_at[name])
        if name in self.orphans:
            return
        wanted = [("vms", (vm,))] + [user for row in tables["ips"] for user in self.truth.users(*row[:2])]
        for volume, *_ in tables.get("attachments", ()):
            wanted += self.truth.attached(volume) if volume not in self.truth.multiattach else []
        asked_at = self._asked_at[name]
        for each in (each for each in wanted if self.owed.is_taken(each, asked_at, issued_at or asked_at)):
            raise Violation("double", f"{each} goes to {vm}, but {self.truth.lives[each].first} has it")
        for row in tables["ips"]:
            late = issued_at and self.owed.is_attested_away(("ips", row[:2]), asked_at, issued_at)
            kept = self.answers.reserved.is_kept(row[:2], issued_at if late else self.clock.now)
            if kept and not self.owed.is_outside(("ips", row[:2]), issued_at):
                raise Violation("reserved", f"{row[1]} in {row[0]} goes to {vm}, but nobody has released it")
        if box.host not in self.owed.cloned and self._used(box, name) + int(vcpus) > self.truth.capacity[box.host]:
            raise Violation("room", f"{box.host} has no room for {vm}")

    def _check_address(self, box, subnet, ip, port, asked_at):
        truth = self.truth
        binders = [r for r in truth.registrars(subnet, ip) if not self.owed.is_said_to_be_new(subnet, r, asked_at)]
        if binders and (truth.network(subnet), ip, port) not in truth.bound:
            raise Violation("binding", f"{ip} in {subnet} is used without its registrar's binding")
        if not truth.reaches(subnet, box):
            raise Violation("reach", f"subnet {subnet} does not reach {box.host}")
        # A registrar is heard before its range is used. Another subnet's row may be on no host that has answered.
        told = [row for row in truth.overlapping(subnet, ip) if row[4] or row[0] == subnet]
        told += [row for row in self.sim.backup.get("subnets", ()) if row[1] == truth.network(subnet)]
        if not may_be_given(ip, truth.subnets[subnet]) or any(is_gateway(ip, row) for row in told):
            raise Violation("range", f"{ip} is not {subnet}'s to give")

    def _used(self, box, name):
        """By VMs that were there before the request, or that the store itself put there."""
        since = {row: self.truth.lives["vms", row[:1]].holders[box, row] for row in box.table("vms")}
        known = [r for r, at in since.items() if at < self._asked_at[name] or self._made_at.get(r[2]) == (box, at)]
        return sum(int(row[4]) for row in known if row[2] not in self.orphans)

    # What people ask for.

    def asked(self, request):
        self._asked_at.setdefault(request.name, self.clock.now)
        self.refused.pop(request.name, None)

    def provisioned(self, request, answer, earlier):
        if earlier:
            if earlier != answer:
                raise Violation("refusal", f"one request got two answers: {earlier} and {answer}")
            return
        self.sim.counts[f"{answer.outcome} {answer.proof or (answer.problem and answer.problem.code)}"] += 1
        made = self.made.get(request.name)
        if request.name in self.orphans or self.owed.is_outside(("vms", (request.vm,))):
            return
        if answer.outcome == "refused":
            self.refused[request.name] = request
            if made:
                raise Violation("refusal", f"{request.vm} was created, and then refused: {answer.problem}")
        elif answer.outcome == "created":
            if not made or (made["vms"][0][1], made["ips"][0][1]) != (answer.host, answer.ip):
                raise Violation("created", f"{answer} but the truth is {made}")
            if request.ip not in ("", answer.ip) or request.host not in ("", answer.host):
                raise Violation("created", f"{answer} is not what was asked for: {request}")
