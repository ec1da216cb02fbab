"""The seeded faults, while plans remove leftover bindings from two registrars side by side."""

from functools import partial
from types import SimpleNamespace

import pytest

from rollcall.model import requests
from rollcall.replica.decide.plans import runs
from tests.sim import chaos, estates, people
from tests.sim.stage import acts
from tests.sim.truth import merged, rows

REGISTRARS = {"left1": "sw1", "left2": "sw2"}
LEFTOVERS = rows(
    subnets=[{"subnet": s, "network": s, "cidr": "10.0.0.0/28", "registrar": host} for s, host in REGISTRARS.items()],
    ips=[
        {"subnet": subnet, "ip": f"10.0.0.{number}", "port": f"gone{number}", "host": host}
        for subnet, host in REGISTRARS.items()
        for number in range(1, 15)
    ],
)


class Tidying(chaos.Chaos):
    def _decide(self):
        super()._decide()
        for _ in range(3):
            self._sometime(lambda: self.calm or self.sim.operator.plan(requests.Goal(goal="leftovers")))


class Eager(Tidying):
    def run(self):
        """Leftovers are offered only while every host answers, which a few tries at random seldom meet."""
        for tenths in range(5, 10 * self.profile.seconds, 5):
            self.clock.after(tenths / 10, lambda: self.calm or self.sim.operator.plan(requests.Goal(goal="leftovers")))
        return super().run()


def check_plans(sim):
    def plans():
        return sim.reader().plans()

    sim.wait("every plan to end", lambda: all(plan.state != "running" for plan in plans()))
    assert sum(plan.done for plan in plans()) <= sum(acts(sim).values())


@pytest.mark.parametrize("workload", [Tidying, Eager])
@pytest.mark.parametrize("batch", range(2))
def test_every_promise_holds_and_every_plan_ends(monkeypatch, batch, workload):
    busy, advance, drawn = [0], runs.advance, estates.drawn

    def with_leftovers(*shape):
        live, *rest = drawn(*shape)
        return merged(live, LEFTOVERS), *rest

    overlapping = vars(requests) | {"Apply": partial(requests.Apply, side_by_side=True)}
    monkeypatch.setattr(people, "requests", SimpleNamespace(**overlapping))
    monkeypatch.setattr(estates, "drawn", with_leftovers)
    monkeypatch.setattr(
        runs,
        "advance",
        lambda world, run, call: busy.append(len({*run.under_way.values()})) or advance(world, run, call),
    )
    for seed in range(batch * 12, (batch + 1) * 12):
        check_plans(workload(seed, chaos.PROFILES["medium"]).run())
    assert max(busy) > 1
