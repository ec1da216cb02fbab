"""What callers asked and were told, against the VMs that were really made. No restore clears any of it.

Every id is held to every answer that any history gave it.
"""

from itertools import filterfalse
from typing import NamedTuple

from msgspec.structs import replace

from rollcall.model.request_ids import era_name, era_of, port_for
from tests.sim.histories import Issue
from tests.sim.owed import Violation

REUSED = "request-reused"
NO_VM = ("refused", "lapsed")


class Sent(NamedTuple):
    """A request's first attempt."""

    request: object
    at: float


class Made(NamedTuple):
    rows: dict
    box: object
    at: float
    issue: Issue


class Told(NamedTuple):
    answer: object
    at: float
    history: object


def _as_told(answer):
    """A binding that it said it may leave can be made since."""
    if not (problem := answer.problem):
        return answer
    evidence = sorted(line.replace("It may leave", "It leaves") for line in problem.evidence)
    return replace(answer, problem=replace(problem, evidence=evidence))


class Receipts:
    def __init__(self, sim):
        self.sim = sim
        self.sent, self.told, self.made = {}, {}, {}  # By request id.
        self._by_port = {}

    def sending(self, request):
        self._by_port[port_for(request)] = self.sent.setdefault(request.request, Sent(request, self.sim.clock.now))

    def _binding(self, request, *outcomes):
        """Its answers of these kinds."""
        return [each for each in self.told.get(request.request, ()) if each.answer.outcome in outcomes]

    def makings_of(self, vm):
        return [made for listed in self.made.values() for made in listed if made.rows["vms"][0][0] == vm]

    def has_a_vm(self, request):
        port = port_for(request)
        return any(("ports", (each,)) in self.sim.truth.lives for each in (port, f"after-{port}"))

    def check_other_terms(self, reader):
        """While its VM lives, an id with another VM id may neither lapse nor begin."""
        for request in filterfalse(reader.has_in_hand, (self.sent[id].request for id in self.made)):
            is_owed = self.has_a_vm(request) and self.sim.promises.owed.is_owed(("vms", (request.vm,)))
            if is_owed and reader.objection_to(replace(request, vm="another")) not in (REUSED, "vm-may-exist"):
                raise Violation("double", f"{request.request} has made {request.vm}, but passes for unused")

    def check_errors_stay(self, reader):
        """At each state. An id of an ended era may lapse instead, since it then runs no more."""
        history = self.sim.promises.history
        for id, sent in self.sent.items():
            if (code := reader.objection_to(replace(sent.request, vm="another"))) == REUSED:
                history.reused.add(id)
            elif id in history.reused and era_of(id) == era_name(history.era):
                raise Violation("refusal", f"other terms under {id} were an error, and now get {code}")

    def making(self, box, tables, issue):
        """A hypervisor creates a VM. Returns its request's first attempt."""
        vm, _, name, *_ = tables["vms"][0]
        if not (sent := self._by_port.get(tables["ports"][0][0])) or (vm, name) != (sent.request.vm, sent.request.name):
            raise Violation("refusal", f"{vm} is created, and nobody has asked for {name}")
        request, id = sent.request, sent.request.request
        facts = {"thing": ("vms", (vm,)), "request": request, "issue": issue}
        if told := self._binding(request, *NO_VM):
            self.sim.breach("refusal", f"{vm} is created after {id} was told {told[0].answer}", **facts)
        if id in self.made and not self.sim.promises.owed.is_outside(facts["thing"]):
            self.sim.breach("double", f"{vm} is created a second time for {id}", **facts)
        if era_of(id) != era_name(issue.era):
            self.sim.breach("era", f"{vm} is created in another era than that of {id}", **facts)
        self.made.setdefault(id, []).append(Made(tables, box, self.sim.clock.now, issue))
        return sent

    def telling(self, request, answer):
        """A caller gets an answer that ends its wait. Returns whether it is the first of this history."""
        history, earlier = self.sim.promises.history, self.told.setdefault(request.request, [])
        last = earlier[-1].answer if earlier and earlier[-1].history is history else None
        if last and _as_told(last) == _as_told(answer):
            return False
        if last:
            raise Violation("refusal", f"one request got two answers: {last} and {answer}")
        facts = {"thing": ("vms", (request.vm,)), "request": request}
        if answer.outcome != "uncertain" and not self.sim.promises.owed.is_outside(facts["thing"]):
            getattr(self, f"_check_{answer.outcome}")(request, answer, history, facts)
        earlier.append(Told(answer, self.sim.clock.now, history))
        return True

    def _check_refused(self, request, answer, history, facts):
        if request.request in self.made:
            self.sim.breach("refusal", f"{request.request} has made {request.vm}, and is told {answer}", **facts)

    def _check_lapsed(self, request, answer, history, facts):
        if era_of(request.request) == era_name(history.era):
            raise Violation("era", f"{request.request} has lapsed in its own era")
        if self.has_a_vm(request):
            port = "ports", (port_for(request),)
            self.sim.breach(
                "denial", f"{request.request} has lapsed, but {request.vm} lives", **facts | {"thing": port}
            )

    def _check_created(self, request, answer, history, facts):
        places = []
        for made in self.made.get(request.request, ()):
            # One of an earlier era may have moved, and that host is as true.
            since = self.sim.truth.known[facts["thing"]] if made.issue.era != history.era else ()
            places += [(host, made.rows["ips"][0][1]) for host in (made.box.host, *(stay.row[1] for stay in since))]
        if (answer.host, answer.ip) not in places or answer.port != port_for(request):
            self.sim.breach("created", f"{request.request} is told {answer}, but has made {places}", **facts)
        elif request.ip not in ("", answer.ip) or request.host not in ("", answer.host):
            raise Violation("created", f"{answer} is not what was asked for: {request}")
        if told := self._binding(request, *NO_VM):
            detail = f"{request.request} was told {told[0].answer.outcome}, and is now told {answer}"
            self.sim.breach("refusal", detail, **facts)
