"""The work of one report, read, provision or plan is bounded, and does not grow with the cloud.

A failure names the counts. Raise a budget only for a rule that needs the work, and say so in journal/gate-on-work.md.
"""

from statistics import median

import pytest

from tests.work.cloud import HOSTS, SHAPES, STORMS, Cloud
from tests.work.meter import Work, measure

SMALL, LARGE = 4, 32  # Racks.
WARMING, COUNTED = 2, 3  # The first requests fill caches, and any one may find a table to grow.
SLACK = Work(lines=40, cells=0, kib=16)

# The most work in the small cloud.
BUDGETS = {
    "first_report": Work(1200, 20, 50),
    "later_report": Work(2300, 20, 50),
    "read_vm": Work(450, 20, 25),
    "read_missing_vm": Work(450, 20, 25),
    "read_address": Work(1100, 20, 25),
    "read_free_address": Work(1300, 20, 25),
    "read_subnet": Work(100, 20, 25),
    "read_host": Work(300, 20, 25),
    "status": Work(1800, 20, 25),
    "answer": Work(700, 20, 25),
    "waiting": Work(300, 20, 25),
    "provision": Work(13_000, 20, 80),
    "plan": Work(550, 20, 25),
}
# These look at each host once, so each further host may add so much. No request may look at each row.
FOR_EACH_HOST = {"provision": Work(2, 0, 0.1), "plan": Work(5, 0, 0), "status": Work(1, 0, 0)}
# A subnet whose ports show no network may overlap any, so a grant needs the proof of each.
FOR_EACH_HOST["undescribed", "provision"] = Work(7, 0, 0.1)


def cases():
    for shape in SHAPES:
        for request in BUDGETS:
            if request not in ("first_report", "waiting") or shape in STORMS:
                yield shape, request


def work_of(request, shape, racks):
    cloud, counts = Cloud(shape, racks), []
    for number in range(WARMING + COUNTED):
        cloud.move_on()
        counts.append(measure(lambda number=number: getattr(cloud, request)(number)))
    return Work(*map(median, zip(*counts[WARMING:], strict=True)))


@pytest.mark.parametrize(("shape", "asked"), list(cases()))
def test_a_request_keeps_to_its_budget_in_a_cloud_of_any_size(shape, asked):
    budget, each = BUDGETS[asked], FOR_EACH_HOST.get((shape, asked)) or FOR_EACH_HOST.get(asked, Work(0, 0, 0))
    small, large = work_of(asked, shape, SMALL), work_of(asked, shape, LARGE)
    growth = Work(*(slack + more * (LARGE - SMALL) * (HOSTS + 1) for slack, more in zip(SLACK, each, strict=True)))
    for count in Work._fields:
        assert getattr(small, count) <= getattr(budget, count), f"{small} is over {budget}"
        assert getattr(large, count) - getattr(small, count) <= getattr(growth, count), f"{small} grows to {large}"


@pytest.mark.parametrize(
    ("count", "waste"),
    [
        ("lines", lambda world: [world.topology.agent(host) for host in world.topology.hosts]),
        ("cells", lambda world: world.claims.columns.rows("ips", slice(None))),
        ("kib", lambda world: world.claims.columns.hashes("ips", 1)),
    ],
)
def test_each_count_sees_its_kind_of_pass_over_the_cloud(count, waste):
    worlds = [Cloud("settled", racks).desk.world for racks in (SMALL, LARGE)]
    small, large = (getattr(measure(lambda world=world: waste(world)), count) for world in worlds)
    assert large - small > getattr(SLACK, count)
