"""A seed whose faults include changes of members, swaps of spares, and snapshots that are saved and restored."""

import io
from collections import deque
from dataclasses import replace
from unittest.mock import patch

from rollcall.model import requests
from rollcall.model.protocol.log import AskMembers
from rollcall.replica.facts import entries
from rollcall.replica.formats import snapshot
from rollcall.replica.store import going_back
from tests.log.fakes import FakeFolder
from tests.log.members import change
from tests.sim.owed import Violation
from tests.sim.restores import roll_back
from tests.sim.servers import Replica

MOST_REPLICAS = 8


class Reshuffles:
    """The voters never get fewer, so the bound on bad disks that `Chaos` keeps holds for every set of them."""

    def __init__(self, chaos):
        self.chaos, self.sim, self.clock, self.random = chaos, chaos.sim, chaos.clock, chaos.random
        self.tuning = replace(self.sim.replicas[0].tuning, dead_after=0.5, steady_for=0.3)
        self.asked = deque(maxlen=3)

    def play(self):
        sim, chaos = self.sim, self.chaos
        for replica in sim.replicas:
            replica.tuning = self.tuning
        zones = dict(enumerate({3: "abcb", 5: "aabbccc"}[len(sim.replicas)]))
        spares = [self._new_replica().number for _ in range(len(sim.replicas), len(zones))]
        self.asked.append(change(spares=spares, zones=zones))
        chaos.faults += [chaos.fault_kill_replica, self.change_members, self.copy_disks, self.save_snapshot] * 2
        self.clock.after(0.3, self._carry_on)
        chaos.play()

    def _new_replica(self):
        sim = self.sim
        sim.replicas.append(Replica(sim, len(sim.replicas), sim.replicas[0].size, self.tuning))
        return sim.replicas[-1]

    def _carry_on(self):
        """The operator's requests come again and again, at any replica. The gateways hear of the members."""
        sim, now = self.sim, self.sim.configuration()
        for request in () if self.chaos.calm else self.asked:
            if (replica := self.random.choice(sim.replicas)).node:
                replica.from_client(next(sim.ids), AskMembers(0, request))
        for gateway in sim.gateways if now else ():
            if set(stores := [str(number) for number in sorted(now.voting | now.spares)]) != set(gateway.stores):
                gateway.stores = stores
                if gateway.core:
                    gateway.core.uplink.follow(stores, [], gateway.steady)
        swaps = [record.why for record in sim.promises.answers.witness.memory()["audit"].members]
        for name, why in {"spares promoted": "not work", "votes spread": "zone", "voters changed": "asked"}.items():
            sim.counts[name] = max(sim.counts[name], sum(why in each for each in swaps))
        self.clock.after(0.5, self._carry_on)

    def change_members(self):
        """Any replica is moved, live or dead, or two voters or a spare are added."""
        sim, now = self.sim, self.sim.configuration()
        what = self.random.choice(["move", "move", "grow", "spare"])
        if not now or len(sim.replicas) + 1 + (what == "grow") > MOST_REPLICAS:
            return
        numbers = [self._new_replica().number for _ in range(1 + (what == "grow"))]
        for number in numbers:
            sim.replicas[number].start()
        moved = self.random.choice(now.numbers)
        asked = {"move": change(numbers, [moved], replaces=moved), "grow": change(numbers)}
        self.asked.append(asked.get(what) or change(spares=numbers))

    def copy_disks(self):
        for replica in self.sim.replicas:
            replica.copies += [] if replica.spoiled else [replica.folder.copy()]
        self.chaos._afterwards(self.chaos.fault_kill_replica)

    def save_snapshot(self):
        sim = self.sim

        def save(reader):
            snapshot.write(store.node.world, file := io.BytesIO())
            padded = (file.getvalue() + b"scratch-").ljust(sim.snapshot_bytes, b"\0")  # As `Store` pads its own.
            sim.operator.decide(requests.Revoke(serials=[f"a{next(sim.ids)}"]))
            self.chaos._afterwards(self._restore, padded, self.clock.now, reader.index)

        if sim.operator.ordered and (store := sim.clients.store()):
            sim.clients.look(save, store)

    def _restore(self, saved, saved_at, index):
        """Onto the disks as they are, or with some or all of them lost."""
        sim, lost, kept = self.sim, self.random.choice([0, 0, 0.3, 1]), []
        before = sim.promises.answers.witness.memory()["epoch"]
        for replica in sim.replicas:
            if replica.node:
                replica.kill()
            replica.folder = FakeFolder() if self.random.random() < lost else replica.folder.copy()
            with patch.object(going_back, "load", _unpadded):
                known = entries.Restored("ada")
                going_back.restore(replica.open(), "simulated", saved, known, self.clock.now, self.random, kept.append)
        carried = [entries.decode(entry)[1] for entry in kept]
        is_whole = any(
            before.revoked <= set(each.revoked) and before.highest_generation <= each.highest_generation
            for each in carried
        )
        if not (lost or is_whole):
            raise Violation("durability", f"a restore keeps {carried} of {before}")
        sim.counts["snapshots restored"] += 1
        roll_back(sim, [replica.folder for replica in sim.replicas], saved_at, index + 1)


def _unpadded(saved):
    return snapshot.read(io.BytesIO(saved[: saved.rindex(b"scratch-")]))
