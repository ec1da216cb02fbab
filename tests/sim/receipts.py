"""What callers asked and were told, against the VMs that were really made. No restore clears any of it.

A request's `name` stands for its terms, and is the name of the VM that it makes. A caller who is refused may send the
same terms under a new id, so several ids can have one name.
"""

from typing import NamedTuple

from tests.sim.histories import Issue
from tests.sim.owed import Violation

FINAL = ("created", "refused")


class Sent(NamedTuple):
    """A request's first attempt."""

    request: object
    at: float
    history: object
    era: bytes


class Made(NamedTuple):
    rows: dict
    box: object
    at: float
    issue: Issue


class Told(NamedTuple):
    answer: object
    at: float
    history: object


class Receipts:
    def __init__(self, sim):
        self.sim = sim
        self.sent, self.told = {}, {}  # By request id.
        self.made = {}  # By name.

    def sending(self, request):
        history = self.sim.promises.history
        self.sent.setdefault(request.request, Sent(request, self.sim.clock.now, history, history.era))

    def attempts(self, name):
        return [sent for sent in self.sent.values() if sent.request.name == name]

    def outcomes(self, id):
        return {told.answer.outcome for told in self.told.get(id, ())}

    def makings_of(self, vm):
        return [made for listed in self.made.values() for made in listed if made.rows["vms"][0][0] == vm]

    def making(self, box, tables, issue):
        """A hypervisor creates a VM."""
        vm, _, name, *_ = tables["vms"][0]
        if not (attempts := self.attempts(name)):
            raise Violation("refusal", f"{vm} is created, and nobody has asked for {name}")
        facts = {"thing": ("vms", (vm,)), "request": attempts[0].request, "issue": issue}
        if all("refused" in self.outcomes(sent.request.request) for sent in attempts):
            self.sim.breach("refusal", f"{vm} is created after its request {name} was refused", **facts)
        if name in self.made and not self.sim.promises.owed.is_outside(facts["thing"]):
            self.sim.breach("double", f"{vm} is created a second time for {name}", **facts)
        if all(sent.era != issue.era for sent in attempts):
            self.sim.breach("era", f"{vm} is created in a later era than that of its request {name}", **facts)
        self.made.setdefault(name, []).append(Made(tables, box, self.sim.clock.now, issue))

    def telling(self, request, answer):
        """A caller gets an answer. Returns whether it is the first of this history."""
        history, earlier = self.sim.promises.history, self.told.setdefault(request.request, [])
        if earlier and earlier[-1].history is history:
            if earlier[-1].answer != answer:
                raise Violation("refusal", f"one request got two answers: {earlier[-1].answer} and {answer}")
            return False
        earlier.append(Told(answer, self.sim.clock.now, history))
        facts = {"thing": ("vms", (request.vm,)), "request": request}
        if answer.outcome in FINAL and not self.sim.promises.owed.is_outside(facts["thing"]):
            getattr(self, f"_check_{answer.outcome}")(request, answer, facts)
        return True

    def _check_refused(self, request, answer, facts):
        attempts = self.attempts(request.name)
        unexplained = any(
            all("refused" in self.outcomes(sent.request.request) for sent in attempts if sent.at <= made.at)
            for made in self.made.get(request.name, ())
        )
        if unexplained or "created" in self.outcomes(request.request):
            detail = f"{request.request} has made {request.vm}, and is refused: {answer.problem}"
            self.sim.breach("refusal", detail, was_made=True, **facts)

    def _check_created(self, request, answer, facts):
        places = [(made.box.host, made.rows["ips"][0][1]) for made in self.made.get(request.name, ())]
        for made in self.made.get(request.name, ()):
            if made.issue.history is not self.sim.promises.history:  # It may have moved, and that host is as true.
                places += [(stay.row[1], made.rows["ips"][0][1]) for stay in self.sim.truth.known[facts["thing"]]]
        if (answer.host, answer.ip) not in places:
            self.sim.breach("created", f"{request.request} is told {answer}, but has made {places}", **facts)
        elif request.ip not in ("", answer.ip) or request.host not in ("", answer.host):
            raise Violation("created", f"{answer} is not what was asked for: {request}")
        if "refused" in self.outcomes(request.request):
            self.sim.breach("refusal", f"{request.request} was refused, and is now told {answer}", **facts)
