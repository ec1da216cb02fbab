"""A standby on a `Desk`, whose backups a test gives night by night."""

import hashlib
import io

from rollcall.model import blocks, requests
from rollcall.model.signed import Generation, sign
from rollcall.replica.facts import entries
from rollcall.replica.formats import snapshot
from rollcall.replica.queries import readiness
from tests.ledger.desk import KEY, Desk, host_row, merged, rows

SUBNET = {"subnet": "s", "network": "n", "cidr": "10.0.0.0/16"}


class Nights(Desk):
    def __init__(self, *listed, hosts=("a", "b")):
        super().__init__(order=False)
        self.base = rows(hosts=map(host_row, hosts), subnets=[SUBNET])
        self.night(*listed)

    def begin(self, **terms):
        id = f"order-{next(self._numbers)}"
        self.commit(entries.Begin(id, "operator", requests.Rebuild(**{"generation": None} | terms)))
        decided, problem = self.state.operator.decided[id]
        return decided or problem

    def night(self, *listed, lost=0, **terms):
        """A day passes, and a backup with these rows comes, but for its last `lost` parts."""
        self.now += 86_400
        tables = merged(self.base, *listed)
        parts = [part for table, own in tables.items() for part in blocks.encode({table: own})]
        name, counts = hashlib.sha256(b"".join(parts)).hexdigest(), {table: len(own) for table, own in tables.items()}
        usual = {"standby": True, "backup": name, "parts": len(parts), "taken_at": self.now - 60, "rows": counts}
        answer = self.begin(**usual | terms)
        for number, part in enumerate(parts[: len(parts) - lost]):
            self.commit(entries.BackupPart(name, number, part))
        return answer

    def nights(self, count, *listed, **terms):
        """With all that the leader does after each."""
        for _ in range(count):
            self.night(*listed, **terms)
            self.sample()
            self.run(1)

    def copy(self):
        snapshot.write(self.world, file := io.BytesIO())
        file.seek(0)
        return snapshot.read(file)

    def sample(self):
        self.commit(entry := readiness.sample(self.copy(), self.now))
        return entry

    def decide(self, what, why=""):
        id = f"decision-{next(self._numbers)}"
        self.commit(entries.Decide("operator", requests.Decision(id=id, what=what, why=why)))
        decided, problem = self.state.operator.decided[id]
        return decided or problem

    def rebuild(self, confirm=True, **terms):
        """As the runbook has it: the agents report again with their old daemons held."""
        answer = self.begin(generation=sign(Generation(100 + self.state.index, self.state.store, 0), KEY), **terms)
        if self.state.epoch.signed:
            for name in self.connections:
                self.report(name)
            if confirm:
                self.decide(requests.Roster())
            self.settle()
        return answer
