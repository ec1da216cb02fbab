"""What happens in the data plane without asking anyone: VMs move, stop, start, are copied, deleted and born."""

from dataclasses import dataclass
from math import inf

from rollcall.model.machine import Change
from tests.sim.estates import guest
from tests.sim.truth import Box, placed, rows

WAYS = ("live", "live", "cold", "cold", "instant", "unexplained")


@dataclass
class Flight:
    """A VM that has left one host and is on no other yet."""

    rows: dict
    source: Box


class Plane:
    def __init__(self, sim):
        self.sim, self.truth, self.clock, self.random = sim, sim.truth, sim.clock, sim.random
        self.moving = {}  # VM: both machines.
        self.flights = {}  # By VM.
        self.left_at = {}  # By VM: when it last left a host with no id.
        self.pinned = set()  # The operator has plans for these.
        self.frozen = set()  # Hosts that nothing moves to or from.
        self.forgotten = set()  # Each VM with each machine that has lost an event of it.
        self.causeless = {}  # By VM: each time that a machine could not say why it left, where it came to and when.
        self.unbound = set()  # Addresses whose binding was removed while they were in use.
        self.forgetful = []  # Machines that lost events while their agent was down.
        self.pace_s = 0.3
        self.gap_s = 0  # How much longer a cold migration may take.
        self.declared_gap_s = 0  # What hypervisors say of that.
        self.with_ids = 0.0  # The share of migrations that have an id.
        self.ways, self.doings = [*WAYS], ["move"] * 7 + ["delete", "switch", "bear"]

    def settled_vms(self):
        """Each with its machine. Of a VM with a stopped copy, the one that runs."""
        found = []
        for (table, (vm, *_)), life in self.truth.lives.items():
            if table == "vms" and vm not in self.moving:
                boxes = [box for box, row in life.holders if len(life.holders) == 1 or row[6] == "running"]
                found += [(vm, box) for box in boxes[:1] if not any(b.host in self.frozen for b, _ in life.holders)]
        return found

    def stir(self):
        random = self.random
        what = random.choice(self.doings)
        if what == "twin":
            return self.twin()
        if what == "bear" or not (vms := self.settled_vms()):
            return self.bear()
        vm, box = random.choice(vms)
        if what in ("delete", "switch", "unbind"):
            return getattr(self, what)(vm, box)
        if what == "uncopy":
            return self.uncopy()
        targets = self.targets(vm, box)
        if vm in self.pinned or not targets:
            return None
        if what == "move":
            return self.move(vm, box, random.choice(targets), random.choice(self.ways))
        return getattr(self, what)(vm, box, random.choice(targets))

    def evacuate(self, first):
        """A VM leaves its host at once after `first` has been done to that host, whose name this returns."""
        if not (vms := [(vm, box) for vm, box in self.settled_vms() if vm not in self.pinned]):
            return ""
        vm, box = self.random.choice(vms)
        first(box.host)
        if targets := self.targets(vm, box):
            self.move(vm, box, self.random.choice(targets), "instant")
        return box.host

    def targets(self, vm, box):
        return [each for each in self._hypervisors([row[0] for row in box.vm(vm).get("ips", ())]) if not each.vm(vm)]

    def move(self, vm, source, target, how):
        self.sim.counts[f"{how} moves"] += 1
        self.moving[vm] = (source, target)
        self._play(self._journey(vm, source, target, how))

    def _journey(self, vm, source, target, how):
        yield from self._move(vm, source, target, how)
        if how == "round-trip":
            yield from self._move(vm, target, source, how)
        del self.moving[vm]

    def _move(self, vm, source, target, how):
        truth, here = self.truth, source.vm(vm)
        there = placed(here, target.host)
        id = f"m{next(self.sim.ids)}" if self.random.random() < self.with_ids else ""
        cause = {"why": "migrated", "migration": id, "destination": id and target.host}
        if how in ("unexplained", "vanishing"):  # The old host cannot tell this from a deletion.
            id, cause = "", {}
        self._export(here, target)
        if how in ("live", "aborted"):
            arriving, leaving = placed(here, target.host, "migrating-in"), placed(here, source.host, "migrating-out")
            truth.change(source, Change({"vms": here["vms"]}, {"vms": leaving["vms"]}), vm)
            yield
            truth.change(target, Change(added=arriving, migration=id), vm)
            yield
            if how == "aborted":  # As under libvirt, the copy goes with no cause.
                truth.change(target, Change(removed=arriving), vm)
                truth.change(source, Change({"vms": leaving["vms"]}, {"vms": here["vms"]}), vm)
                return self.random.random() < 0.5 and self._unexport(here, target)
            truth.change(target, Change({"vms": arriving["vms"]}, {"vms": there["vms"]}), vm)
            yield
            truth.change(source, Change(removed=source.vm(vm), **cause), vm)
        elif how == "unexplained":
            self.causeless.setdefault(vm, []).append((target.host, self.clock.now))
            truth.change(target, Change(added=there), vm)
            truth.change(source, Change(removed=here), vm)
        else:
            self.leave(vm, source, **cause)
            if how in ("cold", "vanishing"):
                yield self.gap_s
            self.land(vm, target, id)
        if not id:
            self.left_at[vm] = self.clock.now
        return self._unexport(here, source)

    def leave(self, vm, source, **cause):
        self.flights[vm] = Flight(source.vm(vm), source)
        if not cause:
            self.causeless.setdefault(vm, []).append(("", inf))
        self.truth.change(source, Change(removed=source.vm(vm), **cause), vm, leaving=True)

    def land(self, vm, target, migration=""):
        self._export(self.flights[vm].rows, target)
        if ("", inf) in self.causeless.get(vm, ()):
            self.causeless[vm][-1] = target.host, self.clock.now
        there = placed(self.flights.pop(vm).rows, target.host)
        self.truth.change(target, Change(added=there, migration=migration), vm, landing=True)

    def delete(self, vm, box):
        held = box.vm(vm)
        self.truth.change(box, Change(removed=held, why="deleted"), vm)
        if self.random.random() < 0.7:  # Otherwise they are left over.
            self._unexport(held, box)
            self._unbind(held)

    def replug(self, vm, box):
        """Its owner detaches its volumes, and gives it another port."""
        self.sim.counts["replugged"] += 1
        devices = {table: listed for table, listed in box.vm(vm).items() if table != "vms"}
        ports = [(f"after-{port}", *rest) for port, *rest in devices["ports"]]
        self.truth.change(box, Change(devices, {"ports": ports}, why="deleted"), vm)
        self._unexport(devices, box)
        self._unbind(devices)

    def unbind(self, vm, box):
        """The registrar loses a binding that is in use."""
        self._unbind(box.vm(vm))

    def _unbind(self, held):
        for row in held.get("ips", ()):
            for binding in self.truth.bindings(*row[:2]):
                if binding[2] == row[2]:
                    self.unbound.update(self.truth.users(*row[:2]))
                    self.truth.change(self.truth.boxes[binding[3]], Change(removed={"ips": [binding]}))

    def switch(self, vm, box):
        held = box.vm(vm)
        power = "running" if held["vms"][0][6] == "stopped" else "stopped"
        self.truth.change(box, Change({"vms": held["vms"]}, {"vms": placed(held, box.host, power)["vms"]}), vm)

    def copy(self, vm, box, target):
        """Such as a failed evacuation leaves behind."""
        if len(self.truth.holders("vms", vm)) == 1 and box.vm(vm)["vms"][0][6] == "running":
            self.sim.counts["copies"] += 1
            self._export(box.vm(vm), target)
            self.truth.change(target, Change(added=placed(box.vm(vm), target.host, "stopped")), vm)

    def twin(self):
        """A second VM with the id of one that is at rest or in flight is defined, perhaps started, and soon deleted."""
        originals = [(vm, box.vm(vm)) for vm, box in self.settled_vms()]
        if not (originals := originals + [(vm, flight.rows) for vm, flight in self.flights.items()] * 2):
            return
        vm, held = self.random.choice(originals)
        boxes = self._hypervisors([row[0] for row in held.get("ips", ())])
        boxes = [box for box in boxes if not box.vm(vm) and box not in self.moving.get(vm, ())]
        if boxes and vm not in self.pinned:
            self.sim.counts["twins"] += 1
            self._play(self._twin(vm, held, self.random.choice(boxes)))

    def _twin(self, vm, held, box):
        self._export(held, box)
        power = self.random.choice(["running", "stopped"])
        self.truth.change(box, Change(added=placed(held, box.host, power)), vm)
        yield self.random.choice([0, 1])
        life = self.truth.lives.get(("vms", (vm,)))
        if box.vm(vm) and len(life.holders) + life.flights > 1 and self._is_at_rest(vm, box):
            self.delete(vm, box)

    def _is_at_rest(self, vm, box):
        return box not in self.moving.get(vm, ()) and box.host not in self.frozen

    def uncopy(self):
        """A copy is deleted, perhaps while the VM itself is in flight."""
        for (table, (vm, *_)), life in self.truth.lives.items():
            if table == "vms" and len(life.holders) + life.flights > 1:
                for box, _ in life.holders:
                    if self._is_at_rest(vm, box):
                        return self.delete(vm, box)
        return None

    def remake(self, vm, box, target):
        """It is deleted, and made again under its id. Only a binding or an export can keep its things meanwhile."""
        held = box.vm(vm)
        if len(self.truth.holders("vms", vm)) == 1 and all(self.truth.bindings(*r[:2]) for r in held.get("ips", ())):
            self.sim.counts["remade"] += 1
            target = self.random.choice([box, target])
            self._export(held, target)
            self.truth.change(box, Change(removed=held, why="deleted"), vm)
            self.truth.change(target, Change(added=placed(held, target.host)), vm)
            self._unexport(held, box)

    def bear(self):
        """Where the store allocates too, only the registrar keeps the two apart."""
        subnet, ip = self.random.choice(["wide", "loose"]), f"10.0.0.{self.random.randint(2, 8)}"
        used = any(("ips", (row[0], ip)) in self.truth.known for row in self.truth.overlapping(subnet, ip))
        if not used and (boxes := self._hypervisors([])):
            self.create(guest(f"born{next(self.sim.ids)}", self.random.choice(boxes).host, subnet, ip))

    def create(self, tables):
        vm, host = tables["vms"][0][:2]
        own = {table: [row for row in listed if host in row] for table, listed in tables.items() if table != "exports"}
        if bindings := [row for row in tables.get("ips", ()) if host not in row]:
            self.truth.change(self.truth.boxes["sw1"], Change(added={"ips": bindings}))
        self._export(tables, self.truth.boxes[host])
        self.truth.change(self.truth.boxes[host], Change(added=own), vm)

    def forget(self, box, start):
        """A machine loses its events from this one on. It keeps those of a VM that is being provisioned."""
        lost = {vm for vm, _ in box.journal[start:]} - self.sim.clients.pending_vms()
        self.forgotten |= {(vm, box) for vm in lost}
        box.journal[start:] = [(vm, change) for vm, change in box.journal[start:] if vm not in lost]
        box.forgot_at = self.clock.now

    def may_be_untold(self, vm, box):
        """An agent that restarts with a gap in its journal may find the store's digest at a later point, where the
        same rows have come back, and then it takes all before that as told."""
        return (vm, box) in self.forgotten or (box in self.forgetful and any(vm == name for name, _ in box.journal))

    def _hypervisors(self, subnets):
        boxes = (box for box in self.truth.boxes.values() if box.kind == "hypervisor" and box.host not in self.frozen)
        return [box for box in boxes if all(self.truth.reaches(subnet, box) for subnet in subnets)]

    def _exports(self, volumes, box):
        return rows(exports=[{"volume": volume, "host": "st1", "client": box.host} for volume in volumes])

    def _export(self, held, box):
        if exports := self._exports([row[0] for row in held.get("attachments", ())], box):
            self.truth.change(self.truth.boxes["st1"], Change(added=exports))

    def _unexport(self, held, box):
        needed = {row[0] for row in box.table("attachments")} | self.truth.multiattach
        if exports := self._exports([row[0] for row in held.get("attachments", ()) if row[0] not in needed], box):
            self.truth.change(self.truth.boxes["st1"], Change(removed=exports))

    def _play(self, steps):
        if (longer_s := next(steps, "over")) != "over":
            self.clock.after((self.pace_s + (longer_s or 0)) * self.random.random(), self._play, steps)
