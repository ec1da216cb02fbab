"""What the data plane really holds, and has held. It shares nothing with the ledger."""

from dataclasses import dataclass, field
from functools import cache
from ipaddress import ip_address, ip_network
from math import inf

from rollcall.drill.machine import Machine, Subnets
from rollcall.model.machine import Change
from rollcall.model.tables import make_row, row_fields

KEY_WIDTH = {"vms": 1, "ports": 1, "ips": 2, "volumes": 1, "attachments": 2}
PARENTS = {"ports": ("vms", 2), "ips": ("ports", 2), "attachments": ("vms", 1)}
HOST_AT = {"vms": 1, "ports": 1, "ips": 3, "attachments": 2}


def rows(**tables):
    return {
        table: [make_row(table, {name: str(value) for name, value in fields.items()}) for fields in listed]
        for table, listed in tables.items()
        if listed
    }


def merged(*parts):
    whole = {}
    for part in parts:
        for table, listed in part.items():
            whole.setdefault(table, []).extend(listed)
    return whole


def vm_rows(vm, host, subnet="", ip="", volume="", power="running", vcpus=2, **more):
    port = f"{vm}-port"
    return rows(
        vms=[{"vm": vm, "host": host, "vcpus": vcpus, "ram_mb": 1024 * vcpus, "power": power, **more}],
        ports=[{"port": port, "host": host, "vm": vm}],
        ips=[{"subnet": subnet, "ip": ip, "port": port, "host": host}] if ip else [],
        attachments=[{"volume": volume, "vm": vm, "host": host}] if volume else [],
    )


def placed(tables, host, power=None):
    """A VM's rows as they are on another host, or in another state."""
    moved = {t: [(*r[: HOST_AT[t]], host, *r[HOST_AT[t] + 1 :]) for r in listed] for t, listed in tables.items()}
    return moved | {"vms": [(*row[:6], power or row[6], row[7]) for row in moved["vms"]]}


def flat(tables):
    return frozenset((table, row) for table, listed in tables.items() for row in listed)


def names_in(tables):
    return [(table, row[:width]) for table, width in KEY_WIDTH.items() for row in tables.get(table, ())]


@cache
def in_range(ip, cidr):
    return ip_address(ip) in ip_network(cidr)


def may_be_given(ip, subnet):
    """Whether this description of a subnet leaves the address to VMs."""
    fields = row_fields("subnets", subnet)
    pools = [[ip_address(end) for end in pool.split("-")] for pool in fields.get("allocation_pools", "").split()]
    pooled = not pools or any(first <= ip_address(ip) <= last for first, last in pools)
    return in_range(ip, subnet[2]) and pooled and not is_gateway(ip, subnet)


def is_gateway(ip, subnet):
    return ip in row_fields("subnets", subnet).get("gateway_ip", "").split()


@dataclass
class Stay:
    """One row on one machine, by the truth's count of changes."""

    row: tuple
    first: int
    last: float = inf
    ended_at: float = inf


@dataclass(eq=False)
class Life:
    """One unbroken stretch in which a resource exists. A migration does not break it."""

    born: float
    first: tuple  # The row that it began with.
    holders: dict = field(default_factory=dict)  # (Box, row): since when.
    flights: int = 0  # How often it has left a host and is yet to arrive on the next.
    left: tuple = ()  # The machine that it left last, and when it had come there.
    survived_on: set = field(default_factory=set)  # The same for where it was when a copy of it was deleted.
    again: bool = False  # Something had its name before, so a report of that name may be of the other.
    seen: bool = False  # The store has shown an agent's report of it, in its present history.
    shown: bool = False  # In any history.
    seen_at: float = inf

    def outlive_a_copy(self, *places):
        self.survived_on.update(places, ((box, since) for (box, _), since in self.holders.items()))


class Box:
    """One physical machine, with the journal that its collector reads. A clone is a second one with the same host."""

    def __init__(self, host, kind, rack, subnets):
        self.host, self.kind, self.rack = host, kind, rack
        self.machine = Machine(host, {}, subnets)
        self.journal = []  # (VM, change)
        self.changed_at = {}  # By the id of each change.
        self.is_dated = True  # Its collector tells the age of each.
        self.forgot_at = -inf
        self.scans = []  # (when, claims and exports) of each scan that was whole and successful.
        self.changed = lambda: None
        self._rows = None

    def rows(self):
        self._rows = self._rows or flat(self.machine.whole())
        return self._rows

    def claims(self):
        """As `explain` shows them."""
        return frozenset((table, row[:-1]) for table, row in self.rows() if table in KEY_WIDTH or table == "exports")

    def table(self, table):
        return self.machine.own_rows().get(table, [])

    def vm(self, vm):
        own = self.machine.own_rows()
        ports = [row for row in own.get("ports", ()) if row[2] == vm]
        found = {
            "vms": [row for row in own.get("vms", ()) if row[0] == vm],
            "ports": ports,
            "ips": [row for row in own.get("ips", ()) if any(row[2] == port[0] for port in ports)],
            "attachments": [row for row in own.get("attachments", ()) if row[1] == vm],
        }
        return {table: listed for table, listed in found.items() if listed}

    def apply(self, change):
        self._rows = None
        return self.machine.apply(change)


class Truth:
    def __init__(self, clock, estate, backup):
        self.clock = clock
        self.shared_subnets = Subnets(estate.get("subnets", ()))
        # Also those that only the backup lists, or that the operator has added.
        self.subnets = {row[0]: row for tables in (backup, estate) for row in tables.get("subnets", ())}
        self.boxes = {row[0]: Box(*row[:3], self.shared_subnets) for row in estate["hosts"]}
        self.capacity = {row[0]: int(row[3] or 0) for row in estate["hosts"]}
        self.multiattach = {row[0] for row in estate.get("volumes", ()) if row[4] == "true"}
        self.lives = {}  # (table, key): the present life.
        self.known = {name: [] for name in names_in(backup)}  # Every name that was ever used, with its stays.
        self.bound = set()  # Every (network, ip, port) that a registrar ever held.
        self.ends = {}  # By VM: each machine on which one of its rows ended, and when.
        self.exported_at = {}  # By volume and client.
        self._changes = 0
        host_at = HOST_AT | {"hosts": 0, "links": 0, "volumes": 1, "exports": 1}
        for box in self.boxes.values():
            own = {t: [r for r in estate[t] if r[host_at[t]] == box.host] for t in estate if t != "subnets"}
            self.change(box, Change(added=own))
            box.journal.clear()

    def change(self, box, change, vm="", leaving=False, landing=False):
        """`leaving`: the removed rows will be `landing` on another host, so their resources live on."""
        seen = box.apply(change)
        box.journal.append((vm, seen))
        box.changed_at[id(seen)] = self.clock.now
        self._changes += 1
        self.exported_at |= {(row[0], row[2]): self.clock.now for row in seen.added.get("exports", ())}
        for name, row in self._claims(box, seen.added):
            life = self.lives.setdefault(name, Life(self.clock.now, row, again=bool(self.known[name])))
            life.holders[box, row] = self.clock.now
            self.known[name].append(Stay(row[:-1], self._changes))
        for name in names_in(change.added) if landing else ():
            self.lives[name].flights -= 1
        for name, row in self._claims(box, seen.removed):
            life = self.lives[name]
            if name[0] == "vms":
                self.ends.setdefault(name[1][0], []).append((box, self.clock.now))
            if row not in seen.added.get(name[0], ()):
                since = life.holders.pop((box, row))
                life.left = (box, since) if leaving else life.left
            if change.why == "deleted":
                life.outlive_a_copy(*[life.left] * life.flights)
            stay = next(s for s in self.known[name] if s.row == row[:-1] and s.last == inf)
            stay.last, stay.ended_at = self._changes, self.clock.now
            life.flights += leaving
            if not life.holders and not life.flights:
                del self.lives[name]
        box.changed()

    def first_left(self, vm):
        return min((at for _, at in self.ends.get(vm, ())), default=inf)

    def holders(self, table, *key):
        life = self.lives.get((table, key))
        return list(life.holders) if life else []

    def attached(self, volume):
        return [name for name in self.lives if name[0] == "attachments" and name[1][0] == volume]

    def in_conflict(self, name):
        """For a data plane at rest."""
        if name not in self.lives:
            return False
        table, key = name
        holders = [row for _, row in self.holders(table, *key)]
        if table in PARENTS and self.in_conflict((PARENTS[table][0], (holders[0][PARENTS[table][1]],))):
            return True
        if table in ("volumes", "attachments") and key[0] not in self.multiattach:
            return sum(len(self.lives[each].holders) for each in self.attached(key[0])) > 1
        if table == "ips":
            holders = [row for each in self.users(*key) for _, row in self.lives[each].holders]
            holders += [row for row in self.bindings(*key) if row[2] not in ("", holders[0][2])]
        return len(holders) > 1 and not (table == "ips" and all(row[4] == "true" for row in holders))

    def network(self, subnet):
        return self.subnets[subnet][1] if subnet in self.subnets else subnet

    def overlapping(self, subnet, ip):
        """The subnets on this one's network that hold the address."""
        return [row for row in self.subnets.values() if row[1] == self.network(subnet) and in_range(ip, row[2])]

    def users(self, subnet, ip):
        """The living claims on an address, under whichever subnet's id."""
        names = dict.fromkeys(("ips", (each, ip)) for each in (subnet, *(r[0] for r in self.overlapping(subnet, ip))))
        return [name for name in names if name in self.lives]

    def registrars(self, subnet, ip):
        return [self.boxes[row[4]] for row in self.overlapping(subnet, ip) if row[4] in self.boxes]

    def bindings(self, subnet, ip):
        held = (row for box in self.registrars(subnet, ip) for row in box.table("ips"))
        return [row for row in held if row[1] == ip and self.network(row[0]) == self.network(subnet)]

    def binds(self, port):
        registrars = {row[4] for row in self.subnets.values()} & self.boxes.keys()
        return any(row[2] == port for host in registrars for row in self.boxes[host].table("ips"))

    def exports_in_vain(self, volume):
        """Whether it is exported to a host that does not have it attached."""
        clients = {row[2] for row in self.boxes["st1"].table("exports") if row[0] == volume}
        return bool(clients - {box.host for name in self.attached(volume) for box, _ in self.lives[name].holders})

    def registrar(self, subnet):
        return self.boxes.get(self.subnets[subnet][4]) if subnet in self.subnets else None

    def reaches(self, subnet, box):
        return box.rack in (self.subnets[subnet][3].split() or [box.rack])

    def _claims(self, box, tables):
        for table, width in KEY_WIDTH.items():
            for row in tables.get(table, ()):
                self.known.setdefault((table, row[:width]), [])
                if table == "ips" and box in self.registrars(*row[:2]):
                    self.bound.add((self.network(row[0]), *row[1:3]))
                else:
                    yield (table, row[:width]), row
