"""Simulated machines with the agent's real inventory, at a `Desk`. A test says when each one reports."""

from msgspec.structs import replace

from rollcall.agent.core.inventory import Inventory
from rollcall.drill.machine import Machine, Subnets
from rollcall.model.machine import Change, Scan
from rollcall.model.protocol import agent
from tests.ledger.desk import Desk, host_row, merged, rows, vm

GAP_S = 30
SUBNET = {"subnet": "s", "network": "n", "cidr": "10.0.0.0/24"}
LIVE, MOVING, GONE = ["live"] * 4, ["unknown moving"] * 4, ["absent", "absent", "absent", "reserved"]
PUT_AWAY = ["absent", "absent", "reserved", "reserved"]  # A VM of the backup that nobody saw deleted keeps its volume.


def on(host, power="running"):
    return vm("v", host, power, ip="10.0.0.5", volume="vol")


class Racks:
    """`journal` is what a machine tells a restarted agent: its changes, `dated` or `undated`, or `none`."""

    def __init__(self, held, backup=None, hosts="abcd", journal="dated", gap_s=0, gap_is_assumed=False):
        self._gap = {"gap_s": gap_s, "gap_is_assumed": gap_is_assumed}
        listed = rows(hosts=[host_row(host) for host in hosts], subnets=[SUBNET])
        self.desk, self.journal, self.gap_s = Desk(merged(listed, backup or {})), journal, gap_s
        self.machines, self.history, self.agents, self.told, self.quiet = {}, {}, {}, {}, set()
        for host in hosts:
            own = merged(rows(hosts=[host_row(host) | {"aliases": f"{host}.example"}]), held.get(host, {}))
            self.machines[host], self.history[host] = Machine(host, own, Subnets(own.get("subnets", ()))), []
            self.start(host)
        self.desk.settle()
        if journal == "none" and gap_s:
            self.play("wait")

    def start(self, host):
        self.agents[host] = Inventory()
        now, has_journal = self.desk.now, self.journal != "none"
        history = [replace(each, age_s=(now - at) * (self.journal == "dated")) for at, each in self.history[host]]
        whole, recalls_s = self.machines[host].whole(), self.gap_s * has_journal
        self.agents[host].apply(Scan(whole, history * has_journal, recalls_s=recalls_s, **self._gap), now)
        self.reconnect(host, f"boot-{self.desk.world.state.index}")

    def kill(self, host):
        self.desk.cut(host)
        del self.agents[host]

    def reconnect(self, host, boot=""):
        boot = boot or self.desk.source(host).boot
        if host in self.desk.connections:
            self.desk.cut(host)
        self.desk.connect(host, boot)
        inventory, held = self.agents[host], self.desk.world.claims.rows_of(self.desk.source(host))
        self._send(host, inventory.against(held))

    def tell(self, host):
        self.quiet.discard(host)
        self._send(host, self.agents[host].since(self.told[host]))

    def _send(self, host, difference):
        inventory, source = self.agents[host], self.desk.source(host)
        report = agent.Report(source.session, source.sequence + 1, source.digest, inventory.digest)
        news = {"added": difference.added, "removed": difference.removed, "departures": difference.departures}
        self.desk.say(host, replace(report, **news, version=inventory.version, holding=inventory.holds.told))
        self.told[host] = inventory.version

    def change(self, host, **fields):
        change = self.machines[host].apply(Change(**fields))
        self.history[host].append((self.desk.now, change))
        if host in self.agents:
            self.agents[host].apply(Scan(None, [change], **self._gap), self.desk.now)
            if host not in self.quiet:
                self.tell(host)

    def play(self, story):
        """Steps such as `+b` (it comes to b), `a>` (leaves by migration), `b!` (deleted), `b?` (no cause),
        `b=stopped`, `+b=stopped`, `a>b#m1` (with destination and id), `call`, `slow:a`, `tell:a` and `trim`.
        In `lapse` a whole `gap_s` passes, and `wait` is that with a roll call after it."""
        for step in story.split():
            step, _, migration = step.partition("#")
            self._step(step, migration)
        return self

    def _step(self, step, migration):
        verb, colon, host = step.partition(":")
        if step == "call":
            self.desk.roll_call(*(host for host in self.desk.connections if host not in self.quiet))
        elif step == "wait":
            self.play("lapse call")
        elif step == "lapse":
            self._lapse()
        elif step == "trim":
            self.desk.forget(self.desk.world.state.index - 1)
            self.desk.restart()
        elif colon:
            (self.quiet.add if verb == "slow" else getattr(self, verb))(host)
        elif step[0] == "+":
            self.change(step[1], added=on(step[1], step[3:] or "running"), migration=migration)
        else:
            host, what, rest = step[0], step[1], step[2:]
            now = self.machines[host].own_rows()["vms"]
            if what == "=":
                added = {"vms": on(host, rest)["vms"]}
                return self.change(host, removed={"vms": now}, added=added, migration=migration)
            why = {">": "migrated", "!": "deleted", "?": ""}[what]
            self.change(host, removed=on(host) | {"vms": now}, why=why, migration=migration, destination=rest)
        return None

    def _lapse(self):
        self.desk.now += self.gap_s + 1
        for host, inventory in self.agents.items():
            inventory.holds.expire(self.desk.now)
            if host not in self.quiet:
                self.tell(host)

    def readings(self):
        names = [("vm", "v"), ("port", "v-port"), ("attachment", "v", "vol"), ("ip", "10.0.0.5", "s")]
        return [self.desk.read(*name) for name in names]
