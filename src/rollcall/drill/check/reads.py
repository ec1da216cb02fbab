"""Judges each read on its own, and then the order of the reads of each resource."""

import heapq
import math
from collections import defaultdict
from collections.abc import Callable

from rollcall.drill.check.files import Record, canonical, well_formed
from rollcall.drill.check.fleet import NEVER
from rollcall.drill.check.rules import Rules
from rollcall.drill.check.scopes import Scopes
from rollcall.drill.check.spread import judge_each
from rollcall.drill.check.truth import Life, Resource, first_gap
from rollcall.drill.check.verdicts import Finding, Promise, Tally
from rollcall.drill.check.view import View

_CHECKED_BY_STATE = {"live": Promise.TRUE, "unknown": Promise.DECIDED, "complete": Promise.COMPLETE}


def _resource(read: Record) -> Resource:
    if "ip" in read:
        return "ips", (read["subnet"], canonical("ip", read["ip"]))
    (kind, name), *_ = read.items()
    return f"{kind}s", (name,)


def _said(request: Record) -> str:
    asked = " ".join(f"{name} {value}" for name, value in request["read"].items())
    answer = " ".join(filter(None, (request["state"], request.get("reason"), request.get("host"))))
    return f"{request['id']} ({request['sent']:.2f} to {request['done']:.2f} s) read {asked} as {answer}"


def _in_order(requests: list[Record], step: Callable[[Record, float, Record], float]) -> None:
    """Give `step` each request with the highest mark that an earlier, finished one left, and who left it."""
    running: list[tuple[float, int, float, Record]] = []
    mark, earlier = -NEVER, requests[0]
    for number, request in enumerate(sorted(requests, key=lambda each: each["sent"])):
        while running and running[0][0] < request["sent"]:
            _, _, left, by = heapq.heappop(running)
            if left > mark:
                mark, earlier = left, by
        heapq.heappush(running, (request["done"], number, step(request, mark, earlier), request))


class Reads:
    def __init__(self, rules: Rules, scopes: Scopes, tally: Tally) -> None:
        self.rules, self.scopes, self.tally, self.fleet = rules, scopes, tally, rules.fleet
        self._scope_findings: dict[tuple[str, str, int, int], Finding | None] = {}

    def check(self) -> None:
        requests = self.rules.truth.files.requests
        seen: dict[Resource, list[Record]] = defaultdict(list)
        judge_each(reads := [request for request in requests if "read" in request], self._check_one, self.tally)
        for request in reads:
            if request["state"] and "scope" not in request["read"]:
                seen[_resource(request["read"])].append(request)
        for request in requests:
            if request.get("outcome") == "created":
                wish = request["provision"]
                for read in (
                    {"vm": wish["vm"]},
                    {"port": request["port"]},
                    {"subnet": wish["subnet"], "ip": request["ip"]},
                ):
                    if (resource := _resource(read)) in seen:
                        seen[resource].append(request | {"read": read, "state": "live"})
        for resource, answers in seen.items():
            for history in self._histories(answers):
                self._check_order(resource, history)
                if resource[0] == "vms":
                    self._check_hosts(resource, history)
        for history in self._histories([each for each in requests if each.get("state") and each.get("index")]):
            _in_order(history, self._check_index)

    def _histories(self, answers: list[Record]) -> list[list[Record]]:
        """A store that was rolled back whole begins again. Answers on their way at the kill are the old one's."""
        parts: dict[int, list[Record]] = defaultdict(list)
        for answer in answers:
            parts[sum(start <= answer["done"] for start in self.fleet.restarts)].append(answer)
        return list(parts.values())

    def _check_one(self, request: Record) -> None:
        read, state, view = request["read"], request["state"], View(self.fleet, request["sent"], request["done"])
        self.tally.count(_CHECKED_BY_STATE.get(state, Promise.PROOF if state else Promise.DECIDED))
        if not state:
            owed = view.calm and well_formed(read)
            finding = (Promise.DECIDED, "the store had a quorum and gave no answer") if owed else None
        elif "scope" in read:
            finding = self._judge_scope(read["scope"], state, view)
        else:
            holder = {"host": request["host"]} if request.get("host") else {}
            finding = self.rules.judge(*_resource(read), view, state, request.get("reason") or "", holder)
        if finding:
            self.tally.fail(finding[0], f"{_said(request)}, but {finding[1]}")

    def _judge_scope(self, scope: str, state: str, view: View) -> Finding | None:
        """A scope holds much, so reads within the same quarter of a second share a judgement."""
        window = (scope, state, math.floor(view.sent * 4), math.ceil(view.done * 4))
        if window not in self._scope_findings:
            widened = View(self.fleet, window[2] / 4, window[3] / 4)
            self._scope_findings[window] = self.scopes.judge_read(scope, state, widened)
        return self._scope_findings[window]

    def _check_index(self, request: Record, mark: float, earlier: Record) -> float:
        message = f"{request['id']} was read at log position {request['index']}, after {earlier['id']} at {mark}"
        self.tally.require(Promise.MONOTONIC, request["index"] >= mark, message)
        return float(request["index"])

    def _check_order(self, resource: Resource, answers: list[Record]) -> None:
        """Each answer shows the data plane at some moment. The marks are the earliest that this moment can be."""
        registrar = self.rules.subnets.get(resource[1][0]).registrar if resource[0] == "ips" else None
        lives = [life for life in self.rules.truth.lives(*resource) if life.host is not registrar]
        if any(life.host.vouched for life in lives):
            return

        def step(request: Record, mark: float, earlier: Record) -> float:
            moment = _earliest_moment(lives, request, mark)
            promise = Promise.DURABLE if "provision" in earlier else Promise.MONOTONIC
            self.tally.count(promise)
            if moment <= request["done"]:
                return moment
            if mark > -NEVER:
                self.tally.fail(promise, f"{_said(request)}, although earlier {_said(earlier)}")
            return mark

        _in_order(answers, step)

    def _check_hosts(self, resource: Resource, answers: list[Record]) -> None:
        """Rule 6: once a read has shown a VM on some host, even as unknown, none shows one that it had left by then."""
        lives = self.rules.truth.lives(*resource)
        if any(life.host.vouched for life in lives):
            return
        believed = {row["host"] for row in self.rules.truth.files.backup["vms"].find(resource[1])}

        def step(request: Record, mark: float, earlier: Record) -> float:
            there = [life for life in lives if life.host.name == request.get("host")]
            if request["state"] == "absent" or not there:
                return mark
            later = [life.born for life in there if life.left >= mark]
            self.tally.require(Promise.MONOTONIC, later, f"{_said(request)}, although earlier {_said(earlier)}")
            reported = request["state"] == "live" or request["host"] not in believed
            return max(mark, min(later)) if later and reported else mark

        _in_order(answers, step)


def _earliest_moment(lives: list[Life], answer: Record, mark: float) -> float:
    """The first moment from `mark` on that the answer could show."""
    if answer["state"] == "live":
        there = [life for life in lives if answer.get("host") in (life.host.name, "", None) and life.gone >= mark]
        return min((max(life.born, mark, 0) for life in there), default=NEVER)
    if mark == -NEVER:
        return mark
    # A provision's rows are there from some moment after `born`, and an answer has shown that this moment is past.
    shown = [life for life in lives if life.born <= mark < life.sure and life.provisioned]
    if answer["state"] != "unknown":
        return min((life.died for life in shown), default=first_gap(lives, mark))
    unchanged = all(life.died > answer["done"] for life in lives)
    return NEVER if answer.get("reason") == "unconfirmed" and unchanged and lives else mark
