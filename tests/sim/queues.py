"""A machine whose script takes an order, ends, and carries it out later. The queue outlasts the agent and its files."""

from collections import deque
from random import Random

from rollcall.drill.machine import effect as change_of
from rollcall.model.machine import Queued
from rollcall.model.made_up import attribute

CREATING = ("create", "bind", "export")


class Queue:
    def __init__(self, agent):
        self._agent, self._sim, self._orders = agent, agent.sim, deque()
        self.share, self.random = 0, Random(0)  # Of the creating orders, so many land late.
        self.is_printed = False
        self.stalled = []  # Orders that a test has queued by hand, and that land only if it says so.

    @property
    def is_libvirts(self):
        return any(attribute(row, "migrations") == "overlap" for row in self._agent.box.table("hosts"))

    @property
    def is_listed(self):
        return self.is_printed or self.is_libvirts

    def listing(self):
        acts = [*self.stalled, *(act for act, _ in self._orders)]
        return [Queued(act.action, act.rows) for act in acts] if self.is_listed else None

    def takes(self, command, act):
        """Returns whether the order is put off. Orders land in turn."""
        is_late = self.share and not self.is_libvirts and self.random.random() < self.share
        if act.action not in CREATING or not (self._orders or is_late):
            return False
        self._sim.counts["orders that were queued"] += 1
        self._sim.excuses.broke_off(command.order)
        self._orders.append((act, self._sim.promises.issue_of(self._agent, command)))
        self._sim.clock.after(self.random.choice([0.3, 3, 8, 15]), self._land)
        return True

    def _land(self):
        sim, box = self._sim, self._agent.box
        if not self._orders:
            return
        act, issue = self._orders.popleft()
        if box.host not in sim.destroyed:
            if act.action == "create":
                sim.promises.landing(box, act.rows, issue)
            sim.truth.change(box, change_of(act.action, act.rows), act.rows["vms"][0][0] if "vms" in act.rows else "")

    def flush(self):
        self.share = 0
        while self._orders:
            self._land()
