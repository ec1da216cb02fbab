"""Counts answers that are safe, but that the truth shows to be needless. No rule can avoid them all under faults, so
they are no breach one by one. Their shares have ceilings, or a rule that refuses everything would pass.

`python -m tests.sim.mass restores 100 24` prints the figures.
"""

from math import inf

from rollcall.model.request_ids import has_derived_vm
from tests.sim.truth import may_be_given

# Each figure, and what it is a share of.
FIGURES = {
    "plain requests not granted": "plain requests",
    "plain requests not granted, with no host silent": "plain requests, with no host silent",
    "plain requests that lapsed, with no host silent": "plain requests, with no host silent",
    "repeats not told of their VM": "repeats whose VM runs",
    "unknown reads": "reads of VMs at rest",
    "unknown reads, with no host silent": "reads of VMs at rest, with no host silent",
    "VMs that had to be abandoned": "VMs that are gone",
    # No safe store can answer these at once, since a VM that it cannot know of may be in the air.
    "requests not granted within a gap": "requests within a gap",
    "unknown reads within a gap": "reads of gone VMs within a gap",
    # Nor these until a person speaks, since a forgotten step may take any address or VM id. Ceilings omit them.
    "requests not granted beside a forgetful host": "requests beside a forgetful host",
    # Within a gap or not.
    "all plain requests not granted": "all plain requests",
    "all plain requests not granted, with no host silent": "all plain requests, with no host silent",
    # Each plain request counts once here, whatever became of it.
    "requests not granted, for any reason": "requests of any fate",
    "all unknown reads": "all reads of VMs at rest",
    "all unknown reads, with no host silent": "all reads of VMs at rest, with no host silent",
}


def shares(counts):
    return {figure: counts[figure] / max(counts[whole], 1) for figure, whole in FIGURES.items()}


class Needless:
    def __init__(self, sim):
        self.sim, self.truth = sim, sim.truth
        self._sent_in_a_gap = {}  # By request id.

    def _count(self, figure, is_needless):
        for each in (figure, f"{figure}, with no host silent")[: 1 + self._is_everyone_up()]:
            if each in FIGURES:
                self.sim.counts.update({FIGURES[each]: 1, each: int(is_needless)})

    def _is_everyone_up(self):
        sim = self.sim
        return not sim.network.cut and all(agent.life and not agent.probe for agent in sim.survivors())

    def _is_within_a_gap(self, subnet="", since=-inf):
        """Of that time, or of the loss of events by a hypervisor that the subnet reaches."""
        truth = self.truth
        boxes = (box for box in truth.boxes.values() if box.kind == "hypervisor")
        lost = [box.forgot_at for box in boxes if not subnet or truth.reaches(subnet, box)]
        return self.sim.clock.now < max([since, *lost]) + self.sim.plane.declared_gap_s

    def _meets_a_gap(self, request):
        if request.vm.startswith("vm-"):  # Rule 7, for an id that is not random.
            return self._is_within_a_gap()
        is_unbound = request.subnet in self.truth.subnets and not self.truth.registrar(request.subnet)
        return is_unbound and self._is_within_a_gap(request.subnet)

    def _meets_a_forgetful_host(self, request):
        forgetting = self.sim.forgetting
        has_own_id = not has_derived_vm(request)
        return forgetting.may_take_any_address(request.subnet) or (has_own_id and forgetting.may_take_any_vm_id())

    def sending(self, request):
        self._sent_in_a_gap.setdefault(request.request, self._meets_a_gap(request))

    def answered(self, request, answer):
        """For the first time in this history."""
        receipts = self.sim.promises.receipts
        if len(receipts.told[request.request]) == 1:
            self._ended(request, answer.outcome)
        life = self.truth.lives.get(("vms", (request.vm,)))
        if len(receipts.told[request.request]) > 1 and life and life.holders and receipts.has_a_vm(request):
            self._count("repeats not told of their VM", answer.outcome != "created")

    def _ended(self, request, outcome):
        if not self._is_plain(request):
            return
        is_needless = outcome != "created"
        self._count("requests not granted, for any reason", is_needless)
        if self._meets_a_forgetful_host(request):
            self._count("requests not granted beside a forgetful host", is_needless)
            return
        waits = self._sent_in_a_gap[request.request] or self._meets_a_gap(request)
        figure = "requests not granted within a gap" if waits else "plain requests not granted"
        self._count(figure, is_needless)
        self._count("all plain requests not granted", is_needless)
        if outcome == "lapsed" and not waits and self._is_everyone_up():  # No later era may grant it.
            self.sim.counts[f"{figure}, with no host silent"] -= 1
            self.sim.counts["plain requests that lapsed, with no host silent"] += 1

    def _is_plain(self, request):
        """It names no host, address or volume, nobody else has asked for its VM id, and there is room for it."""
        truth, subnet = self.truth, self.truth.subnets.get(request.subnet)
        asked = sum(sent.request.vm == request.vm for sent in self.sim.promises.receipts.sent.values())
        if request.host or request.ip or request.volume or asked > 1 or not subnet:
            return False
        ips = (f"10.0.0.{n}" for n in range(1, 15))
        free = any(may_be_given(ip, subnet) and ("ips", (request.subnet, ip)) not in truth.known for ip in ips)
        return free and any(
            sum(int(row[4]) for row in box.table("vms")) + request.vcpus <= truth.capacity[host]
            for host, box in truth.boxes.items()
            if truth.reaches(request.subnet, box)
        )

    def read(self, name, reading):
        if name[1][0] not in self.sim.plane.moving and not self.truth.in_conflict(name):
            left_at = self.sim.plane.left_at.get(name[1][0], -inf)
            waits = name not in self.truth.lives and self._is_within_a_gap(since=left_at)
            self._count("unknown reads within a gap" if waits else "unknown reads", reading.state == "unknown")
            self._count("all unknown reads", reading.state == "unknown")

    def recovered(self):
        """At the end of a seed. A request that never got an answer was not granted."""
        receipts = self.sim.promises.receipts
        for id in (id for id in receipts.sent if not receipts.told.get(id)):
            self._ended(receipts.sent[id].request, "uncertain")
        self.sim.counts["VMs that are gone"] = sum(
            n[0] == "vms" and n not in self.truth.lives for n in self.truth.known
        )
