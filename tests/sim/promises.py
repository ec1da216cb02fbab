"""The promises about the log and about what agents do, checked against the ground truth as things happen.
`answers.py` has those about reads, `receipts.py` those about requests, and `recovery.py` those about progress."""

from hashlib import md5

from tests.sim.agents import OLD_GENERATION
from tests.sim.answers import Answers
from tests.sim.histories import History, Issue
from tests.sim.owed import Owed, Violation
from tests.sim.receipts import Receipts
from tests.sim.truth import flat, is_gateway, may_be_given


class Promises:
    def __init__(self, sim):
        self.sim, self.truth, self.clock = sim, sim.truth, sim.clock
        self.owed, self.receipts = Owed(sim), Receipts(sim)
        self.answers = Answers(sim, self.owed)
        self.trace = md5()
        self.approved = {}  # By signed document.
        self.tidying = {}  # The same for steps of `plan leftovers`: when they were approved.
        self.slipped_in = set()  # Ids of orders that a test put into a session, past the store.
        self._spent = set()
        self._fenced, self._obeyed = {}, {}  # By agent, for as long as it keeps its disk.
        self._obeyed_by = {}  # By agent: the history whose order it has begun last.
        self.histories, self.acknowledged = [History()], 0

    @property
    def history(self):
        return self.histories[-1]

    @property
    def log(self):
        return self.history.log

    def history_lost(self, since, index):
        """Every replica has gone back to a copy that was made at this time, and ends about here."""
        copied = next(each for each in reversed(self.histories) if each.began_at <= since)
        self.histories.append(History(len(self.histories), self.clock.now, since, copied))
        self.acknowledged = 0
        self.owed.history_lost()
        self.answers.history_lost(index)
        self.answers.reserved.history_lost(since)
        self.sim.known.history_lost()

    # The log.

    def applied(self, world, entries):
        history, now = self.history, self.clock.now
        for entry in entries:
            if history.log.setdefault(entry.index, entry) != entry:
                raise Violation("durability", f"entry {entry.index} was acknowledged, and has been replaced")
        new = range(self.answers.index + 1, entries[-1].index + 1) if entries else ()
        if committed := [history.commit(index, now) for index in new]:
            for entry in committed:
                self.trace.update(entry.data)
            self.answers.follow(committed)
            for order in self.answers.witness.orders():
                history.issued.setdefault(order, Issue(now, history, history.era))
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
        self.sim.forgetting.reporting(agent.host)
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
        generation, term, before, index = self._obeyed.get(agent, (0, 0, None, 0))
        history = agent.ends[link].history
        if command.generation == generation != OLD_GENERATION:
            if before is not history and before.log.get(index) != history.log.get(index):
                raise Violation("continuity", f"{agent.host} obeys a store that has lost what it commanded")
            if before is history and command.term < term:
                raise Violation("epoch", f"{agent.host} obeys term {command.term} after term {term}")
        self._obeyed_by[agent] = history
        self._obeyed[agent] = (command.generation, command.term, history, command.position.index)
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
            self._check_creation(agent.box, act.rows, self.issue_of(agent, command))

    def issue_of(self, agent, command):
        history = self._obeyed_by[agent]
        return history.issued.get(command.order.id) or Issue(self.clock.now, history, history.era)

    def landing(self, box, tables, issue):
        """A queued create takes effect. Outsiders may have taken its parts meanwhile, but the store gave none away."""

        def parts(rows):
            volumes = {row[0] for row in rows.get("attachments", ())} - self.truth.multiattach
            return {rows["vms"][0][0], *volumes, *((self.truth.network(row[0]), row[1]) for row in rows["ips"])}

        for rival in (made for listed in self.receipts.made.values() for made in listed):
            vm, port = rival.rows["vms"][0][0], rival.rows["ports"][0][0]
            if ("ports", (port,)) in self.truth.lives and (shared := parts(tables) & parts(rival.rows)):
                self.sim.breach("double", f"{shared} went to {vm} while a create was queued", thing=("vms", (vm,)))
        self.receipts.making(box, tables, issue)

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
                detail = f"`plan leftovers` does {act.action} what {name} used when it was approved"
                self.sim.breach("leftover", detail, thing=name)

    def _check_creation(self, box, tables, issue):
        vm, _, _, _, vcpus, *_ = tables["vms"][0]
        first = self.receipts.making(box, tables, issue)
        asked_at, facts = first.at, {"request": first.request, "issue": issue}
        for row in tables["ips"]:
            self._check_address(box, *row[:3], asked_at)
        wanted = [("vms", (vm,))] + [user for row in tables["ips"] for user in self.truth.users(*row[:2])]
        for volume, *_ in tables.get("attachments", ()):
            wanted += self.truth.attached(volume) if volume not in self.truth.multiattach else []
        for each in (each for each in wanted if self.owed.is_taken(each, asked_at, issue.at)):
            self.sim.breach(
                "double", f"{each} goes to {vm}, but {self.truth.lives[each].first} has it", thing=each, **facts
            )
        for volume in {row[0] for row in tables.get("attachments", ())} - self.truth.multiattach:
            if owner := self._put_away(volume):
                detail = f"{volume} goes to {vm}, but nobody saw {owner} deleted, or has released it"
                self.sim.breach("reserved", detail, thing=("attachments", (volume, owner)), **facts)
        for row in tables["ips"]:
            thing = "ips", row[:2]
            late = self.owed.is_attested_away(thing, asked_at, issue.at)
            kept = self.answers.reserved.is_kept(row[:2], issue.at if late else self.clock.now)
            if kept and not self.owed.is_outside(thing):
                detail = f"{row[1]} in {row[0]} goes to {vm}, but nobody has released it"
                self.sim.breach("reserved", detail, thing=thing, **facts)
        if box.host not in self.owed.cloned and self._used(box, asked_at) + int(vcpus) > self.truth.capacity[box.host]:
            raise Violation("room", f"{box.host} has no room for {vm}")

    def _put_away(self, volume):
        """The backup's VM of this volume, if no machine has ever had it and the operator has not given it up."""
        for listed, vm, host, *_ in self.sim.backup.get("attachments", ()):
            is_unseen = listed == volume and not self.truth.known.get(("vms", (vm,)))
            if is_unseen and self.sim.operator.given_up.isdisjoint((vm, host)):
                return vm
        return ""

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

    def _used(self, box, asked_at):
        """By VMs that were there before the request, or that the store itself put there."""
        since = {row: self.truth.lives["vms", row[:1]].holders[box, row] for row in box.table("vms")}
        placed = {(made.box, made.at) for listed in self.receipts.made.values() for made in listed}
        return sum(int(row[4]) for row, at in since.items() if at < asked_at or (box, at) in placed)
