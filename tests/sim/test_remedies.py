"""Operators who do not talk to each other stop and start VMs and cut links, while VMs move and everything fails."""

from collections import Counter
from unittest.mock import patch

import pytest

from rollcall.model.requests import Goal, Ref
from rollcall.replica.rules.cover.cover import Windows
from rollcall.replica.rules.grants import starts
from tests.sim.chaos import Chaos
from tests.sim.estates import guest
from tests.sim.owed import Violation
from tests.sim.profiles import Profile

# Not `rogue_command`: it goes past the store, and an agent alone cannot know of another copy.
FAULTS = tuple(name[6:] for name in sorted(vars(Chaos)) if name.startswith("fault_") and "rogue" not in name)
PROFILE = Profile(10, 8, 2, 0, 10, 0, (4,), (3,), 2, thorough=False, kinds={"volumes": 1}, only=FAULTS, gap_s=1)
SEEDS = range(12)


class Remedies(Chaos):
    def __init__(self, seed):
        super().__init__(seed, PROFILE)
        self.sim.plane.doings = ["move", "move", "copy"]
        self._acting, self.sim.promises.acting = self.sim.promises.acting, self._check

    def play(self):
        for name, host in (("one", "hv1"), ("two", "hv2")):
            self.sim.plane.create(guest(name, host, "loose", "10.0.0.9", "v3", power="stopped"))
        for _ in range(25):
            self._sometime(self._plan)
        super().play()

    def _plan(self):
        """For every copy of a VM, or for both VMs on the volume, at one time."""
        sim, choice = self.sim, self.random.choice
        names = choice([("one", "two"), ("one", "two"), ("vm0",), ("vm1",)])
        goal = choice(["start"] * 4 + ["stop"] * 3 + ["link-down", "link-down", "link-up"])
        for name in names if sim.operator.ordered else ():
            ref = Ref(kind="port", id=f"{name}-port") if "link" in goal else Ref(kind="vm", id=name)
            for box, _ in sim.truth.holders("vms", name):
                sim.operator.plan(Goal(goal=goal, ref=ref, hosts=[box.host]))

    def _check(self, agent, command, act):
        self._acting(agent, command, act)
        if act.action != "start" or act.rows["vms"][0] not in agent.box.table("vms"):
            return
        truth, vm = self.sim.truth, command.order.resource
        volumes = {row[0] for row in act.rows.get("attachments", ())} - truth.multiattach
        copies = [box.vm(row[0]) for box in truth.boxes.values() for row in box.table("vms")]
        for copy in copies + [flight.rows for flight in self.sim.plane.flights.values()]:
            (row, *_), has = copy["vms"], {each[0] for each in copy.get("attachments", ())}
            # This plane also migrates stopped VMs "live", so a migrating row is not known to run.
            if row[6] == "running" and (row[0] == vm or has & volumes):
                raise Violation("start", f"{vm} starts on {agent.host} beside {row}")


@pytest.mark.parametrize("half", [0, 1])
def test_no_start_makes_a_second_running_copy_or_writer(half):
    counts = sum((Remedies(seed).run().counts for seed in SEEDS[half::2]), Counter())
    assert all(counts[f"did {action}"] for action in ("start", "stop", "link-down"))


def test_the_seeds_notice_starts_that_have_no_grounds():
    careless = {"objection": lambda *_: "", "starting_a_rival": lambda *_: "", "windows": lambda *_: Windows()}
    with patch.multiple(starts, **careless), pytest.raises(Violation, match="starts on"):
        for seed in SEEDS:
            Remedies(seed).run()
