"""A seed that begins as a standby. Backups come under faults while the cloud changes, and then the database is lost."""

from math import inf
from unittest.mock import patch

from rollcall.model import blocks, requests
from rollcall.replica.facts import entries
from tests.sim.estates import backup_of
from tests.sim.owed import Violation
from tests.sim.truth import KEY_WIDTH
from tests.sim.wires import TODAY

NIGHTS, DAY_S = 5, 2.5


class Nights:
    def __init__(self, chaos):
        self.chaos, self.sim, self.clock, self.random = chaos, chaos.sim, chaos.clock, chaos.random
        self.dumps = {}  # By id: its tables, and when it was taken.
        self.saved = ""  # The last one that the store has confirmed.
        self.lost = False

    def play(self):
        sim, chaos = self.sim.start(), self.chaos
        doings, sim.plane.doings = sim.plane.doings, sim.plane.doings + ["delete", "bear"] * 3
        for name in [name for name, stays in sim.truth.known.items() if name[0] == "vms" and not stays]:
            del sim.truth.known[name]  # Only the drawn backup has it, and this store is never given that.
        self._dump()
        sim.wait("the first backup", lambda: self.saved)
        for _ in range(NIGHTS):
            for action in (chaos.fault, chaos.fault, sim.clients.read, *[sim.plane.stir] * 4, self._dump):
                self.clock.after(self.random.uniform(0, DAY_S), action)
            self.clock.run(DAY_S)
        if any(agent.disk and agent.disk.generation > 99 for agent in sim.agents.values()):
            raise Violation("fence", "an agent obeys a standby")
        sim.plane.doings, self.lost = doings, True
        with patch.object(sim, "start"), patch.object(sim.operator, "rebuild", self._rebuild):
            chaos.play()

    def _dump(self):
        """It lacks a VM now and then, and keeps the first backup's wrong ideas of hosts and subnets."""
        sim, name, truth = self.sim, f"night {len(self.dumps)}", self.sim.truth
        boxes = truth.boxes.values()
        vms = {row[0]: box.vm(row[0]) for box in boxes for row in box.table("vms")}
        vms |= {vm: flight.rows for vm, flight in sim.plane.flights.items()}
        fixed = {
            "hosts": sim.backup.get("hosts") or [row for box in boxes for row in box.table("hosts")],
            "subnets": sim.backup.get("subnets") or list(truth.subnets.values()),
            "volumes": truth.boxes["st1"].table("volumes"),
        }
        tables = backup_of(fixed, *(rows for _, rows in sorted(vms.items()) if self.random.random() < 0.9))
        self.dumps[name] = tables, self.clock.now
        parts = [block for table, rows in tables.items() for block in blocks.encode({table: rows})]
        order = requests.Rebuild(
            generation=None,
            standby=True,
            backup=name,
            parts=len(parts),
            backup_epoch=7,
            taken_at=TODAY + self.clock.now,
            rows={table: len(rows) for table, rows in tables.items()},
        )

        def upload(_):
            for number, part in enumerate(() if self.lost else parts):
                sim.operator.write(entries.part_id(name, number), entries.BackupPart(name, number, part), uploaded)

        def uploaded(world):
            self.saved = max(self.saved, world.state.backup.id)

        sim.operator.write(name, entries.Begin(name, "nightly", order), upload)

    def _rebuild(self, _):
        sim, operator, answers = self.sim, self.sim.operator, self.sim.promises.answers
        answers.ordering({})
        order = requests.Rebuild(generation=operator.signed(sim.reader().status(), advance=True))
        audit = answers._audit

        def audit_by_its_backup(reader):
            if (status := reader.status()).generation:
                answers._audit = audit
                self._go_by(status)
            audit(reader)

        answers._audit = audit_by_its_backup
        entry = entries.Begin("order", "operator", order, b"secret of the order")
        operator.write("order", entry, lambda _: setattr(operator, "ordered", True))

    def _go_by(self, status):
        """An address that nothing has had since this backup was taken, and that it lacks, may be given out."""
        if status.backup < self.saved or status.backup_missing:
            raise Violation("regression", f"the rebuild has {status.backup}, although {self.saved} was saved")
        sim, (tables, taken_at) = self.sim, self.dumps[status.backup]
        owed, reserved, sim.backup = sim.promises.owed, sim.promises.answers.reserved, tables
        owed._listed = {owed._identity(table, row) for table in KEY_WIDTH for row in tables.get(table, ())}
        for key in list(reserved._since):
            if max((stay.ended_at for stay in sim.truth.known["ips", key]), default=-inf) < taken_at:
                del reserved._since[key]
        reserved.ordering(tables)
