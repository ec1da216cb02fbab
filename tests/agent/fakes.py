"""A machine that obeys whatever gets through, and a store just large enough to speak the gateway protocol."""

from dataclasses import dataclass, field

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from rollcall.model import blocks, builds
from rollcall.model.actions import once_stopped
from rollcall.model.machine import Blind, Change, Scan
from rollcall.model.protocol.agent import Held, Hello, Position, Report
from rollcall.model.protocol.gateway import (
    EVERY_CONNECTION,
    STALE_AFTER_S,
    Answered,
    Attach,
    Batch,
    Closed,
    Feed,
    Fetch,
    Fetched,
    Opened,
    Probe,
    Quiet,
    Renew,
    Renewed,
    Said,
    Standing,
)
from rollcall.model.signed import Generation, Signed, sign
from rollcall.model.tables import make_row

OPERATOR = Ed25519PrivateKey.from_private_bytes(bytes(range(32)))
TODAY = 1_800_000_000.0
DAY = 86_400


def row(table, **fields):
    return make_row(table, {name: str(value) for name, value in fields.items()})


def vm(name, host="hv", power="running"):
    return row("vms", vm=name, host=host, vcpus=1, ram_mb=512, power=power)


def address(ip, port, host="hv", subnet="s"):
    return row("ips", subnet=subnet, ip=ip, port=port, host=host)


def guest(name, ip="10.0.0.5", host="hv"):
    port = row("ports", port=f"{name}-port", host=host, vm=name)
    return {"vms": [vm(name, host)], "ports": [port], "ips": [address(ip, port[0], host)]}


def bindings(count, host="hv"):
    return {
        "ips": [address(f"10.{n >> 16}.{n >> 8 & 255}.{n & 255}", f"{n * 2654435761:x}", host) for n in range(count)]
    }


def flat(tables):
    return {(table, row) for table, rows in tables.items() for row in rows}


def unflat(pairs):
    tables = {}
    for table, row in sorted(pairs):
        tables.setdefault(table, []).append(row)
    return tables


def rows_in(encoded):
    return flat(blocks.decode(encoded))


class Machine:
    blocking = False

    def __init__(self, host="hv", *contents):
        self.rows = {("hosts", row("hosts", host=host, kind="hypervisor", rack="r1"))}.union(*map(flat, contents))
        self.history, self.acts = [], []
        self.blind, self.lost_events, self.legacy = "", False, []
        self.told = None  # How much of the history the agent has had; None if it needs a whole scan.

    def change(self, removed=None, added=None, why=""):
        self.rows -= flat(removed or {})
        self.rows |= flat(added or {})
        self.history.append(Change(removed or {}, added or {}, why))

    def stale(self):
        return bool(self.blind) or self.lost_events or self.told != len(self.history)

    def scan(self):
        if self.blind:
            self.told = None
            raise Blind(self.blind)
        whole = unflat(self.rows) if self.told is None else None
        scan = Scan(whole, self.history[self.told or 0 :], self.lost_events, self.legacy)
        self.told, self.lost_events = len(self.history), False
        return scan

    def act(self, action, rows):
        self.acts.append((action, rows))
        if action in ("create", "bind", "export"):
            self.change(added=builds.split(rows)[0] if builds.shared(rows) else rows)
        elif action == "stop":
            self.change(removed=rows, added=once_stopped(rows))
        else:
            self.change(removed=rows, why="deleted")


@dataclass
class Connection:
    number: int
    gateway: str
    hello: Hello
    session: int = 0
    saved: int = 0
    challenge: int = 0
    orders: list = field(default_factory=list)
    ended: str = ""
    barred: bool = False
    quiet: bool = False
    warrant: Signed | None = None


class Store:
    """`handle` takes a gateway's message; `feeds` gives what every gateway should hear since the last call."""

    def __init__(self, number=100, name="ours", signed_at=TODAY, key=OPERATOR):
        self.generation = sign(Generation(number, name, signed_at), key) if number else None
        self.index, self.term = 1, 1
        self.terms = [(1, f"{name}-1".encode())]  # Where each term starts, and its nonce.
        self.gateways = {}  # Id: [probed, sequence]
        self.expired = set()
        self.connections = {}
        self.rows, self.digests, self.heard = {}, {}, {}
        self.items, self.batches, self.fetches = [], [], 0
        self.round = 0
        self.clock, self.dates = 0.0, {}  # By gateway.
        self._changed = []

    def elect(self, nonce=None):
        self.index, self.term = self.index + 1, self.term + 1
        self.terms.append((self.index, nonce or f"term-{self.term}".encode()))

    def nonce(self, index):
        known = [nonce for start, nonce in self.terms if start <= index <= self.index]
        return known[-1] if known else b""

    def of(self, host="hv"):
        return [each for each in self.connections.values() if each.hello.host == host][-1]

    def change(self, host="hv", **fields):
        self.index += 1
        self._changed.append(self.of(host))
        vars(self.of(host)).update(fields)

    def grant(self, host="hv"):
        self.change(host, session=self.index + 1, saved=0, orders=[])

    def order(self, order, host="hv"):
        self.change(host, orders=[*self.of(host).orders, order])

    def call(self):
        self.index += 1
        self.round = self.index
        return self.round

    def logged(self, kind):
        said = [item.message if isinstance(item, Said) else item for item in self.items]
        return [each for each in said if isinstance(each, kind)]

    def outcomes(self):
        return {each.command: each for report in self.logged(Report) for each in report.outcomes}

    def answered(self, round):
        reports = [report for report in self.logged(Report) if report.round >= round]
        return len(reports) + sum(len(item.connections) for item in self.logged(Answered) if item.round >= round)

    def tick(self, clock):
        self.clock = clock
        for each in self.connections.values():
            dates = self.dates.get(each.gateway, ())
            own = [date for date, numbers in dates if {each.number, EVERY_CONNECTION}.intersection(numbers)]
            if not each.quiet and min(own, default=clock) + STALE_AFTER_S <= clock:
                self._apply(each.gateway, Quiet(each.number, True))
                self._changed.append(each)

    def handle(self, message):
        match message:
            case Attach() if message.gateway in self.gateways:
                return [self._feed(message.gateway, self.connections.values(), whole=True)]
            case Renew():
                self.index += 1  # As the leader's list of leases does.
                self.gateways.setdefault(message.gateway, [0, 0])
                self.dates[message.gateway] = message.dates if message.nonce == self.nonce(self.index) else ()
                self.tick(self.clock)
                position, taken = Position(self.index, self.nonce(self.index)), self.gateways[message.gateway][1]
                return [Renewed(message.number, position, self.terms[-1][0], False, taken, self.clock)]
            case Probe():
                self.index += 1
                self.gateways[message.gateway][0] = message.number
            case Batch() if message.sequence == self.gateways[message.gateway][1] + 1:
                self.index += 1
                self.gateways[message.gateway][1] += 1
                self.batches.append(message)
                for item in message.items:
                    self._apply(message.gateway, item)
            case Fetch():
                self.fetches += 1
                found = [each for each in self.connections.values() if each.session == message.session]
                host = next(each.hello.host for each in found if each.number == message.connection)
                held = Held(message.session, self.digests[host], blocks.encode(unflat(self.rows[host])))
                return [Fetched(message.connection, held)]
        return []

    def feeds(self):
        changed, self._changed = self._changed, []
        feeds = {gateway: self._feed(gateway, changed) for gateway in self.gateways}
        for each in changed:
            if each.ended:
                self.connections.pop((each.gateway, each.number), None)
        return feeds

    def _apply(self, gateway, item):
        self.items.append(item)
        match item:
            case Opened():
                self.connections[gateway, item.connection] = Connection(item.connection, gateway, item.hello)
                self.grant(item.hello.host)
            case Quiet(number, quiet) if each := self.connections.get((gateway, number)):
                each.quiet = quiet
            case Closed():
                self.connections.pop((gateway, item.connection), None)
            case Said(number, Report() as report) if each := self.connections.get((gateway, number)):
                if report.session == each.session:
                    self._save(each, report)

    def _save(self, connection, report):
        host = connection.hello.host
        rows, added, removed = self.rows.setdefault(host, set()), rows_in(report.added), rows_in(report.removed)
        if report.base != self.digests.get(host, b""):
            connection.ended = "wrong base"
        else:
            assert report.sequence == connection.saved + 1
            assert not added & rows, "it sent rows that were saved"
            assert removed <= rows
            self.rows[host], self.digests[host] = rows - removed | added, report.digest
            connection.saved, self.heard[host, connection.hello.boot] = report.sequence, report.version
            told = {outcome.command for outcome in report.outcomes}
            connection.orders = [order for order in connection.orders if order.id not in told]
        self._changed.append(connection)

    def _feed(self, gateway, connections, whole=False):
        standings = {
            each.number: Standing(
                each.number,
                each.session,
                self.nonce(each.hello.index),
                self.digests.get(each.hello.host, b""),
                each.saved,
                0,
                each.challenge,
                each.orders,
                each.ended,
                each.barred,
                heard=self.heard.get((each.hello.host, each.hello.boot)),
                quiet=each.quiet,
                warrant=each.warrant,
            )
            for each in connections
            if each.gateway == gateway
        }
        position = Position(self.index, self.nonce(self.index))
        state = (*self.gateways[gateway], self.round, list(standings.values()), whole, gateway in self.expired)
        return Feed(gateway, position, self.term, self.generation, *state)
