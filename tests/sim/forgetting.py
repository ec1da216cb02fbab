"""Hosts that may have forgotten a step, by what was done to them and not by what the store says."""

from collections import defaultdict
from math import inf


class Forgetting:
    def __init__(self, sim):
        self.sim, self._losses, self._reports = sim, defaultdict(list), defaultdict(list)

    def disk_lost(self, host):
        self._losses[host].append(self.sim.clock.now)

    def reporting(self, host):
        history = self.sim.promises.history
        self._reports[host].append((self.sim.clock.now, history, history.era))

    def _is_kept(self, at, history):
        """By the present history."""
        each, until = self.sim.promises.history, inf
        while each and each is not history:
            each, until = each.parent, each.copied_at
        return bool(each) and at <= until

    def has_forgotten(self, host):
        """Between two of its reports that this history has, it lost its disk and every replica was restarted."""
        if host not in self._losses or host in self.sim.operator.given_up or self.sim.agents[host].queue.is_listed:
            return False
        kept = [(at, era) for at, history, era in self._reports[host] if self._is_kept(at, history)]
        for lost_at in self._losses[host]:
            before = [era for at, era in kept if at <= lost_at]
            if before and before[-1] != next((era for at, era in kept if at > lost_at), self.sim.promises.history.era):
                return True
        return False

    def may_have_forgotten(self, host):
        """A report that was sent may not have been saved."""
        history = self.sim.promises.history
        was_cold = history.parent or sum(entry.kind == "cold" for entry in history.log.values()) > 1
        return host in self._losses and bool(was_cold)

    def may_queue_a_create(self, host):
        """Under libvirt it ends with its program."""
        return self.sim.truth.boxes[host].kind == "hypervisor" and not self.sim.agents[host].queue.is_libvirts

    def _creators(self):
        return [host for host in self.sim.truth.boxes if self.may_queue_a_create(host) and self.has_forgotten(host)]

    def may_take_any_vm_id(self):
        return bool(self._creators())

    def may_take_any_address(self, subnet):
        """A forgotten bind may. With no registrar so may a forgotten create."""
        truth = self.sim.truth
        if registrar := truth.registrar(subnet):
            return self.has_forgotten(registrar.host)
        return any(truth.reaches(subnet, truth.boxes[host]) for host in self._creators())
