"""What happens in the data plane without asking anyone: VMs move, stop, start, are deleted and are born."""

from rollcall.model.machine import Change
from tests.sim.estates import guest
from tests.sim.truth import placed, rows


class Plane:
    def __init__(self, sim):
        self.sim, self.truth, self.clock, self.random = sim, sim.truth, sim.clock, sim.random
        self.moving = {}  # VM: both machines.
        self.pinned = set()  # The operator has plans for these.
        self.frozen = set()  # Hosts that nothing moves to or from.
        self.gapped = set()  # VMs that have been on no host for a while.
        self.forgotten = set()  # VMs of which a machine has lost an event.
        self.forgetful = []  # Machines that lost events while their agent was down.
        self.pace_s = 0.3
        self.gap_s = 0  # How much longer a cold migration may take.

    def settled_vms(self):
        """Each with its machine."""
        found = ((name[1][0], life.holders) for name, life in self.truth.lives.items() if name[0] == "vms")
        single = [(vm, next(iter(holders))[0]) for vm, holders in found if len(holders) == 1 and vm not in self.moving]
        return [(vm, box) for vm, box in single if box.host not in self.frozen]

    def stir(self):
        random = self.random
        what = random.choice(["move"] * 7 + ["delete", "switch", "bear"])
        if what == "bear" or not (vms := self.settled_vms()):
            return self.bear()
        vm, box = random.choice(vms)
        if what != "move":
            return self.delete(vm, box) if what == "delete" else self.switch(vm, box)
        subnets = [row[0] for row in box.vm(vm).get("ips", ())]
        targets = [each for each in self._hypervisors(subnets) if each is not box]
        if targets and vm not in self.pinned:
            self.move(
                vm,
                box,
                random.choice(targets),
                random.choice(["live", "live", "cold", "cold", "instant", "unexplained"]),
            )

    def move(self, vm, source, target, how):
        self.sim.counts["moves"] += 1
        self.moving[vm] = (source, target)
        self._play(self._move(vm, source, target, how))

    def _move(self, vm, source, target, how):
        truth, here = self.truth, source.vm(vm)
        there = placed(here, target.host)
        self._export(here, target)
        if how == "live":
            arriving, leaving = placed(here, target.host, "migrating-in"), placed(here, source.host, "migrating-out")
            truth.change(source, Change({"vms": here["vms"]}, {"vms": leaving["vms"]}), vm)
            yield
            truth.change(target, Change(added=arriving), vm)
            yield
            truth.change(target, Change({"vms": arriving["vms"]}, {"vms": there["vms"]}), vm)
            yield
            truth.change(source, Change(removed=leaving, why="migrated"), vm)
        elif how == "unexplained":  # The old host cannot tell this from a deletion.
            self.forgotten.add(vm)
            truth.change(target, Change(added=there), vm)
            truth.change(source, Change(removed=here), vm)
        else:
            truth.change(source, Change(removed=here, why="migrated"), vm, arriving=True)
            if how == "cold":
                self.gapped.add(vm)
                yield self.gap_s
                self._export(here, target)
            truth.change(target, Change(added=there), vm)
        del self.moving[vm]
        self._unexport(here, source)

    def delete(self, vm, box):
        held = box.vm(vm)
        self.truth.change(box, Change(removed=held, why="deleted"), vm)
        if self.random.random() < 0.7:  # Otherwise they are left over.
            self._unexport(held, box)
            for row in held.get("ips", ()):
                if registrar := self.truth.registrar(row[0]):
                    self.truth.change(registrar, Change(removed={"ips": [(*row[:3], registrar.host, *row[4:])]}), vm)

    def switch(self, vm, box):
        held = box.vm(vm)
        power = "running" if held["vms"][0][6] == "stopped" else "stopped"
        self.truth.change(box, Change({"vms": held["vms"]}, {"vms": placed(held, box.host, power)["vms"]}), vm)

    def bear(self):
        """Where the store allocates too, only the registrar keeps the two apart."""
        subnet, ip = self.random.choice(["wide", "loose"]), f"10.0.0.{self.random.randint(2, 8)}"
        switch = self.truth.boxes["sw1"]
        bound = any(row[:2] == (subnet, ip) for row in switch.table("ips"))
        if not bound and ("ips", (subnet, ip)) not in self.truth.known and (boxes := self._hypervisors([])):
            self.create(guest(f"born{next(self.sim.ids)}", self.random.choice(boxes).host, subnet, ip))

    def create(self, tables):
        vm, host = tables["vms"][0][:2]
        own = {table: [row for row in listed if host in row] for table, listed in tables.items() if table != "exports"}
        if bindings := [row for row in tables.get("ips", ()) if host not in row]:
            self.truth.change(self.truth.boxes["sw1"], Change(added={"ips": bindings}), vm)
        self._export(tables, self.truth.boxes[host])
        self.truth.change(self.truth.boxes[host], Change(added=own), vm)

    def may_forget(self, vm):
        """The limits of the promises: nothing can know of a VM that is on no host, or that was created and moved
        away in silence, once the machine that it left has lost the event."""
        return vm not in self.moving and vm not in self.sim.clients.pending_vms()

    def may_be_untold(self, vm):
        """An agent that restarts with a gap in its journal may find the store's digest at a later point, where the
        same rows have come back, and then it takes all before that as told."""
        return vm in self.forgotten or any(vm == name for box in self.forgetful for name, _ in box.journal)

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
